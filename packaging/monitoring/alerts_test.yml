# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series: # stuck at 00:30, so the oldest unsealed window ends at 01:00
      - {series: 'plimsoll_store_watermark_timestamp_seconds{cell="c1",instance="a"}', values: 1800x400}
      - {series: 'plimsoll_store_window_seconds{cell="c1",instance="a"}', values: 3600x400}
    alert_rule_test:
      - {eval_time: 4h55m, alertname: PlimsollBillingDeadlineNear}
      - eval_time: 5h5m
        alertname: PlimsollBillingDeadlineNear
        exp_alerts:
          - exp_labels: {cell: c1, severity: page}
            exp_annotations:
              summary: A window of c1 ended more than 4 hours ago and is not sealed.
              action: Run `plimsoll status`. Bring the hosts back or adopt their journals.
  - interval: 1m
    input_series: # a replica that vanishes
      - {series: 'plimsoll_store_ready{cell="c1",instance="a"}', values: 1x60}
      - {series: 'plimsoll_store_ready{cell="c1",instance="b"}', values: 1x5 stale}
    alert_rule_test:
      - eval_time: 30m
        alertname: PlimsollReplicaNotReady
        exp_alerts:
          - exp_labels: {cell: c1, instance: b, severity: warning}
            exp_annotations:
              summary: Replica b is down or not ready.
              action: Restart it, or replace it with an empty one.
  - interval: 1m
    input_series: # a cell whose replicas all vanish, and one that keeps a ready replica
      - {series: 'plimsoll_store_ready{cell="c1",instance="a"}', values: 1x5 stale}
      - {series: 'plimsoll_store_ready{cell="c2",instance="b"}', values: 1x60}
      - {series: 'plimsoll_store_ready{cell="c2",instance="c"}', values: 0x60}
    alert_rule_test:
      - eval_time: 10m
        alertname: PlimsollCellNotServing
        exp_alerts:
          - exp_labels: {cell: c1, severity: page}
            exp_annotations:
              summary: No replica of c1 is ready.
              action: Run `plimsoll status`; each replica says what it waits for.
  - interval: 1m
    input_series: # a busy host that lands, and one that does not
      - {series: 'plimsoll_agent_unlanded_events{instance="busy"}', values: 5x60}
      - {series: 'plimsoll_agent_bound_timestamp_seconds{instance="busy"}', values: 0+60x60}
      - {series: 'plimsoll_agent_unlanded_events{instance="stuck"}', values: 5x60}
      - {series: 'plimsoll_agent_bound_timestamp_seconds{instance="stuck"}', values: 0x60}
    alert_rule_test:
      - eval_time: 35m
        alertname: PlimsollAgentNotLanding
        exp_alerts:
          - exp_labels: {instance: stuck, severity: page}
            exp_annotations:
              summary: The agent on stuck has saved events that are not landing.
              action: Its /v1/status says why.
  - interval: 1m
    input_series: # a rescuer that gets nowhere, then meets a partition, and then vanishes
      - {series: 'plimsoll_rescue_running{instance="r"}', values: 0x40 stale}
      - {series: 'plimsoll_rescue_unresolved_producers{instance="r"}', values: 0 1 1 0 2x15 0x20 stale}
      - {series: 'plimsoll_rescue_restrained{instance="r",cause="too_many_away"}', values: 0x20 1x19 stale}
      - {series: 'plimsoll_log_lines_dropped_total{instance="r"}', values: 0x30 7x9 stale}
    alert_rule_test:
      - {eval_time: 12m, alertname: PlimsollRescueFailing}
      - eval_time: 16m
        alertname: PlimsollRescueFailing
        exp_alerts:
          - exp_labels: {instance: r, severity: page}
            exp_annotations:
              summary: The rescuer on r has tried, and 2 producers are still away.
              action: Its log gives each host and what went wrong.
      - eval_time: 30m
        alertname: PlimsollRescueRestrained
        exp_alerts:
          - exp_labels: {instance: r, cause: too_many_away, severity: warning}
            exp_annotations:
              summary: The rescuer on r starts no program (too_many_away).
              action: Its /readyz says why.
      - {eval_time: 30m, alertname: PlimsollLogLinesDropped}
      - eval_time: 35m
        alertname: PlimsollLogLinesDropped
        exp_alerts:
          - exp_labels: {instance: r, severity: warning}
            exp_annotations:
              summary: r is dropping log lines.
              action: Restart whatever reads its standard error.
      - {eval_time: 40m, alertname: PlimsollRescuerDown}
      - eval_time: 50m
        alertname: PlimsollRescuerDown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: No rescuer is running, so a dead host will wait for a person.
              action: Start plimsoll-rescue.
