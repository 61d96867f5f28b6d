# A gateway refused queries for services

**Found by** an independent tester, a model: `gateway-refuses-service-records`.

**How it showed.** A device's resolver answered "not implemented" for SRV, TXT and MX, so chat, call and game programs could not find their servers.

**Cause.** The gateway named no resolver for those, and has no `--dns`.

**Fix.** They go through the tunnel to the open resolver that the Android app uses, which so learns those names but not who asked.

**Test.** `TestADevicesQueriesForServicesAreAnsweredThroughTheTunnel`.
