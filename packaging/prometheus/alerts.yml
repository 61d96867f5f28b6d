# "critical" means that users have no service or are about to lose it. Each instance of the accounts service
# exports the whole fleet, so the rules on nodes drop the label "instance", and raise one alert for a fault.
groups:
  - name: larchway-service
    rules:
      - alert: LarchwayNotScraped
        expr: absent(up{job="larchway"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No accounts service answers Prometheus, so no other alert can fire.
      - alert: LarchwayAccountsNotServing
        expr: larchway_accounts_serving == 0 or up{job="larchway"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The accounts service at {{ $labels.instance }} cannot change accounts. Its log says why.
      - alert: LarchwayKeyExpires
        expr: larchway_accounts_key_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The key of the accounts service at {{ $labels.instance }} has under 14 days left. Run setup for its server, or give it a new key.
      - alert: LarchwaySurveyIsOld
        expr: time() - larchway_fleet_survey_timestamp_seconds > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The figures from {{ $labels.instance }} are old, or its clock is wrong.

  - name: larchway-fleet
    rules:
      - alert: LarchwayNoExitAnswers
        expr: max(larchway_fleet_exits_answering) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No exit answers the accounts service.
      - alert: LarchwayNoStandby
        expr: max(larchway_fleet_exits_answering) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Only one exit answers, so its crash would end every session.
      # Gates, inner relays and name servers count only in a network that has no other relay.
      - alert: LarchwayNoRelayWorks
        expr: |
          max(
            (
              larchway_fleet_node_up{role="relay"}
              unless on (id) larchway_fleet_relay_looks{looks=~"burned|frozen"}
              unless on (id) larchway_fleet_node_health{health=~"cut-off|behind"}
              or 0 * larchway_fleet_node_up{role="relay"}
            )
            unless on (id) (larchway_fleet_relay_indirect == 1 and on () larchway_fleet_relay_indirect == 0)
          ) == 0
          and max(larchway_fleet_exits_answering) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Every relay is down, cut off, blocked or unable to serve.
      - alert: LarchwayExitsNearlyFull
        expr: min(larchway_fleet_node_fullness{role="exit"}) > 0.7
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Every exit is over 70% full. Add one, or raise their memory.

  - name: larchway-nodes
    rules:
      - alert: LarchwayNodeDown
        expr: max by (node, role) (larchway_fleet_node_up) == 0 and on () max(larchway_fleet_exits_answering) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.role }} {{ $labels.node }} is not heard.
      - alert: LarchwayNodeUnhealthy
        expr: max by (node, role, health) (larchway_fleet_node_health{health!~"ok|draining|down|unknown"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.role }} {{ $labels.node }} is {{ $labels.health }}.
      - alert: LarchwayExitRestarts
        expr: max by (node) (resets(larchway_fleet_exit_uptime_seconds[30m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: The exit {{ $labels.node }} has restarted three times in half an hour.
      - alert: LarchwayExitsApart
        expr: max by (node) (larchway_fleet_exit_unseen_peers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The exit {{ $labels.node }} cannot reach another exit that runs.
      - alert: LarchwayMirrorNotWritten
        expr: max by (node) (larchway_fleet_exit_mirror_fault) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The exit {{ $labels.node }} cannot write the mirror's files.
      - alert: LarchwayRelayBurned
        expr: max by (node) (larchway_fleet_relay_looks{looks=~"burned|frozen"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The relay {{ $labels.node }} fails most of its clients. Give it another address.
      - alert: LarchwayRelayBlockedSomewhere
        expr: |
          max by (node) (larchway_fleet_relay_networks{verdict=~"blocked|freezes"}) > 0
          unless on (node) larchway_fleet_relay_looks{looks=~"burned|frozen"}
        for: 15m
        labels: {severity: info}
        annotations:
          summary: The relay {{ $labels.node }} fails on some networks, which the panel names.
      - alert: LarchwayLastSpareUsed
        expr: max by (node) (larchway_fleet_relay_spares == 0 and max_over_time(larchway_fleet_relay_spares[1d]) > 0) == 0
        labels: {severity: info}
        annotations:
          summary: The relay {{ $labels.node }} has no spare address left.
