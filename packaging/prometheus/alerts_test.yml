# Run these with "promtool test rules alerts_test.yml". Each value of a series is one minute.
rule_files: [alerts.yml]
tests:
  - name: one instance stops, and then the other
    interval: 1m
    input_series:
      - {series: 'up{job="larchway", instance="a"}', values: 1x4 0x20}
      - {series: 'up{job="larchway", instance="b"}', values: 1x14 0x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: LarchwayAccountsNotServing}
      - eval_time: 8m
        alertname: LarchwayAccountsNotServing
        exp_alerts:
          - exp_labels: {instance: a, job: larchway, severity: warning}
            exp_annotations:
              summary: The accounts service at a cannot change accounts. Its log says why.
      - {eval_time: 14m, alertname: LarchwayNotScraped}
      - eval_time: 18m
        alertname: LarchwayNotScraped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No accounts service answers Prometheus, so no other alert can fire.

  - name: the service loses its database, its key runs out and its surveys stop
    interval: 1m
    input_series:
      - {series: 'larchway_accounts_serving{instance="a"}', values: 1x4 0x20}
      - {series: 'larchway_accounts_key_expiry_timestamp_seconds{instance="a"}', values: 1210200x20}
      - {series: 'larchway_fleet_survey_timestamp_seconds{instance="a"}', values: 0+60x9 540x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: LarchwayAccountsNotServing
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: The accounts service at a cannot change accounts. Its log says why.
      - {eval_time: 9m, alertname: LarchwayKeyExpires}
      - eval_time: 11m
        alertname: LarchwayKeyExpires
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: The key of the accounts service at a has under 14 days left. Run setup for its server, or give it a new key.
      - {eval_time: 11m, alertname: LarchwaySurveyIsOld}
      - eval_time: 16m
        alertname: LarchwaySurveyIsOld
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: The figures from a are old, or its clock is wrong.

  - name: two exits die in turn, and one instance has never reached them
    interval: 1m
    input_series:
      - {series: 'larchway_fleet_exits_answering{instance="a"}', values: 2x4 1x9 0x9}
      - {series: 'larchway_fleet_exits_answering{instance="b"}', values: 0x24}
      - {series: 'larchway_fleet_node_up{instance="a", node="e1", role="exit"}', values: 1x4 0x19}
      - {series: 'larchway_fleet_node_up{instance="b", node="e1", role="exit"}', values: 0x24}
      - {series: 'larchway_fleet_node_up{instance="a", node="r1", role="relay"}', values: 1x14 0x9}
    alert_rule_test:
      - {eval_time: 6m, alertname: LarchwayNodeDown}
      - eval_time: 8m
        alertname: LarchwayNodeDown
        exp_alerts:
          - exp_labels: {node: e1, role: exit, severity: warning}
            exp_annotations:
              summary: The exit e1 is not heard.
      - {eval_time: 9m, alertname: LarchwayNoStandby}
      - eval_time: 11m
        alertname: LarchwayNoStandby
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Only one exit answers, so its crash would end every session.
      - {eval_time: 14m, alertname: LarchwayNoExitAnswers}
      - eval_time: 19m
        alertname: LarchwayNoExitAnswers
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No exit answers the accounts service.
      - {eval_time: 19m, alertname: LarchwayNodeDown}
      - {eval_time: 19m, alertname: LarchwayNoRelayWorks}

  - name: a relay is blocked on one network and then on most, and the last one dies
    interval: 1m
    input_series:
      - {series: 'larchway_fleet_exits_answering', values: 2x40}
      - {series: 'larchway_fleet_node_up{node="r1", role="relay", id="1"}', values: 1x40}
      - {series: 'larchway_fleet_node_up{node="r2", role="relay", id="2"}', values: 1x29 0x10}
      - {series: 'larchway_fleet_node_up{node="r3", role="relay", id="3"}', values: 1x40}
      - {series: 'larchway_fleet_node_health{node="r3", role="relay", id="3", health="cut-off"}', values: 1x40}
      - {series: 'larchway_fleet_relay_networks{node="r1", verdict="blocked"}', values: 1x40}
      - {series: 'larchway_fleet_relay_networks{node="r2", verdict="works"}', values: 5x40}
      - {series: 'larchway_fleet_relay_looks{node="r1", id="1", looks="ok"}', values: 1x19 stale}
      - {series: 'larchway_fleet_relay_looks{node="r1", id="1", looks="burned"}', values: _x20 1x20}
      - {series: 'larchway_fleet_relay_spares{node="r1"}', values: 1x9 0x30}
      - {series: 'larchway_fleet_relay_spares{node="r2"}', values: 0x40}
    alert_rule_test:
      - {eval_time: 9m, alertname: LarchwayLastSpareUsed}
      - eval_time: 11m
        alertname: LarchwayLastSpareUsed
        exp_alerts:
          - exp_labels: {node: r1, severity: info}
            exp_annotations:
              summary: The relay r1 has no spare address left.
      - eval_time: 16m
        alertname: LarchwayRelayBlockedSomewhere
        exp_alerts:
          - exp_labels: {node: r1, severity: info}
            exp_annotations:
              summary: The relay r1 fails on some networks, which the panel names.
      - {eval_time: 16m, alertname: LarchwayRelayBurned}
      - eval_time: 25m
        alertname: LarchwayRelayBurned
        exp_alerts:
          - exp_labels: {node: r1, severity: warning}
            exp_annotations:
              summary: The relay r1 fails most of its clients. Give it another address.
      - {eval_time: 25m, alertname: LarchwayRelayBlockedSomewhere}
      - {eval_time: 29m, alertname: LarchwayNoRelayWorks}
      - eval_time: 33m
        alertname: LarchwayNoRelayWorks
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Every relay is down, cut off, blocked or unable to serve.

  - name: the only relay's certificate expires, while a name server runs
    interval: 1m
    input_series:
      - {series: 'larchway_fleet_exits_answering', values: 2x20}
      - {series: 'larchway_fleet_node_up{node="r1", role="relay", id="1"}', values: 1x20}
      - {series: 'larchway_fleet_relay_indirect{node="r1", role="relay", id="1"}', values: 0x20}
      - {series: 'larchway_fleet_node_health{node="r1", role="relay", id="1", health="behind"}', values: _x10 1x10}
      - {series: 'larchway_fleet_node_up{node="ns", role="relay", id="2"}', values: 1x20}
      - {series: 'larchway_fleet_relay_indirect{node="ns", role="relay", id="2"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: LarchwayNoRelayWorks}
      - eval_time: 13m
        alertname: LarchwayNoRelayWorks
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Every relay is down, cut off, blocked or unable to serve.

  - name: exits fill up, restart and lose their disks and each other
    interval: 1m
    input_series:
      - {series: 'larchway_fleet_node_fullness{node="e1", role="exit"}', values: 0.9x30}
      - {series: 'larchway_fleet_node_fullness{node="e2", role="exit"}', values: 0.2x14 0.8x15}
      - {series: 'larchway_fleet_node_fullness{node="r1", role="relay"}', values: 0.1x30}
      - {series: 'larchway_fleet_node_health{node="e1", role="exit", health="disk-fault"}', values: 1x30}
      - {series: 'larchway_fleet_node_health{node="e2", role="exit", health="draining"}', values: 1x30}
      - {series: 'larchway_fleet_exit_uptime_seconds{node="e1"}', values: 900 10 70 10 70 10+60x9}
      - {series: 'larchway_fleet_exit_uptime_seconds{node="e2"}', values: 900 10+60x13}
      - {series: 'larchway_fleet_exit_unseen_peers{node="e1"}', values: 1x30}
      - {series: 'larchway_fleet_exit_unseen_peers{node="e2"}', values: 0x30}
      - {series: 'larchway_fleet_exit_mirror_fault{node="e1"}', values: 1x30}
      - {series: 'larchway_fleet_exit_mirror_fault{node="e2"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 4m, alertname: LarchwayNodeUnhealthy}
      - eval_time: 6m
        alertname: LarchwayNodeUnhealthy
        exp_alerts:
          - exp_labels: {node: e1, role: exit, health: disk-fault, severity: warning}
            exp_annotations:
              summary: The exit e1 is disk-fault.
      - {eval_time: 4m, alertname: LarchwayExitRestarts}
      - eval_time: 6m
        alertname: LarchwayExitRestarts
        exp_alerts:
          - exp_labels: {node: e1, severity: warning}
            exp_annotations:
              summary: The exit e1 has restarted three times in half an hour.
      - eval_time: 6m
        alertname: LarchwayExitsApart
        exp_alerts:
          - exp_labels: {node: e1, severity: warning}
            exp_annotations:
              summary: The exit e1 cannot reach another exit that runs.
      - eval_time: 11m
        alertname: LarchwayMirrorNotWritten
        exp_alerts:
          - exp_labels: {node: e1, severity: warning}
            exp_annotations:
              summary: The exit e1 cannot write the mirror's files.
      - {eval_time: 24m, alertname: LarchwayExitsNearlyFull}
      - eval_time: 26m
        alertname: LarchwayExitsNearlyFull
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Every exit is over 70% full. Add one, or raise their memory.
