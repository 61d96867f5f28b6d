# No critical alert, though nobody had service

Found by an independent tester, a model (`no-critical-alert-without-service`).

**How it showed.** The only relay's certificate expired, so nobody could connect. Prometheus raised only a warning.

**Cause.** `LarchwayNoRelayWorks` counted a relay that is `behind` as working, and so it did a gate, an inner relay and a name server.

**Fix.** The first counts as failing. The others are exported as `fleet_relay_indirect`, and count only in a network that has no other relay.

**Cost.** Operators must copy the rules again.

**Test.** "the only relay's certificate expires, while a name server runs" in packaging/prometheus/alerts_test.yml.
