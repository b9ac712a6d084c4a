# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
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
    input_series: # c1 is billed at the cutoff. So are the others, but c2 has a second biller that waits, and c3's stops at 02:00.
      - {series: 'plimsoll_store_watermark_timestamp_seconds{cell="c1",instance="a"}', values: 1800x450}
      - {series: 'plimsoll_store_window_seconds{cell="c1",instance="a"}', values: 3600x450}
      - {series: 'plimsoll_store_watermark_timestamp_seconds{cell="c2",instance="a"}', values: 1800x450}
      - {series: 'plimsoll_store_window_seconds{cell="c2",instance="a"}', values: 3600x450}
      - {series: 'plimsoll_store_watermark_timestamp_seconds{cell="c3",instance="a"}', values: 1800x450}
      - {series: 'plimsoll_store_window_seconds{cell="c3",instance="a"}', values: 3600x450}
      - {series: 'plimsoll_store_reader_closed_through_timestamp_seconds{cell="c1",instance="a",reader="tally"}', values: 0+60x450}
      - {series: 'plimsoll_store_reader_closed_through_timestamp_seconds{cell="c1",instance="a",reader="archive"}', values: 0x450}
      - {series: 'plimsoll_store_reader_closed_through_timestamp_seconds{cell="c1",instance="stale",reader="tally"}', values: 0x450}
      - {series: 'plimsoll_store_window_seconds{cell="c1",instance="stale"}', values: 3600x450}
      - {series: 'plimsoll_store_leader{cell="c1",instance="stale"}', values: 0x450}
      - {series: 'plimsoll_store_reader_closed_through_timestamp_seconds{cell="c2",instance="a",reader="tally"}', values: 0+60x450}
      - {series: 'plimsoll_store_reader_closed_through_timestamp_seconds{cell="c2",instance="a",reader="waits"}', values: 0x450}
      - {series: 'plimsoll_store_reader_closed_through_timestamp_seconds{cell="c3",instance="a",reader="tally"}', values: 7200x450}
    promql_expr_test:
      - expr: count by (cell) (ALERTS{alertname="PlimsollBillingDeadlineNear"})
        eval_time: 6h55m
        exp_samples: [{labels: '{cell="c2"}', value: 1}]
      - expr: count by (cell) (ALERTS{alertname="PlimsollBillingDeadlineNear"})
        eval_time: 7h5m
        exp_samples: [{labels: '{cell="c2"}', value: 1}, {labels: '{cell="c3"}', value: 1}]
  - interval: 1m
    input_series: # the proof stands while an hour is billed each minute, and then catches up
      - {series: 'plimsoll_biller_closed_through_timestamp_seconds{instance="b"}', values: 3600+3600x30}
      - {series: 'plimsoll_biller_complete_through_timestamp_seconds{instance="b"}', values: 3600x26 100800+3600x3}
    alert_rule_test:
      - {eval_time: 5m, alertname: PlimsollBillsUnproven}
      - eval_time: 6m
        alertname: PlimsollBillsUnproven
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations:
              summary: The last 6h 0m 0s of the bills on b are not proven, and may be too high or too low.
              action: Bills are still being made. Run `plimsoll status`, and bring the passed hosts back or adopt their journals.
      - {eval_time: 25m, alertname: PlimsollProofDeadlineNear}
      - eval_time: 26m
        alertname: PlimsollProofDeadlineNear
        exp_alerts:
          - exp_labels: {instance: b, severity: page}
            exp_annotations:
              summary: The last 1d 2h 0m 0s of the bills on b are not proven, and the cells can delete none of that time.
              action: Run `plimsoll status`, and bring the passed hosts back or adopt their journals.
      - {eval_time: 27m, alertname: PlimsollBillsUnproven}
      - {eval_time: 27m, alertname: PlimsollProofDeadlineNear}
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
  - interval: 15s
    input_series: # a biller that stops at 0, seen by a replica that is up to date and one that is not; and one that catches up after a stall
      - {series: 'plimsoll_store_reader_behind_seconds{cell="c1",instance="a",reader="stopped"}', values: 0 5+15x1100}
      - {series: 'plimsoll_store_reader_behind_seconds{cell="c1",instance="a",reader="busy"}', values: 0x4 20000 0x1100}
      - {series: 'plimsoll_store_reader_behind_seconds{cell="c1",instance="b",reader="busy"}', values: 0x4 20000x1100}
      - {series: 'plimsoll_store_reader_behind_seconds{cell="c1",instance="b",reader="stopped"}', values: 0x1100}
      - {series: 'plimsoll_store_reader_pins_retention{cell="c1",instance="b",reader="stopped"}', values: 0x80}
      - {series: 'plimsoll_store_leader{cell="c1",instance="a"}', values: 1x1100}
      - {series: 'plimsoll_store_leader{cell="c1",instance="b"}', values: 0x1100}
      - {series: 'plimsoll_store_reader_pins_retention{cell="c1",instance="a",reader="stopped"}', values: 0x40 1x40}
      - {series: 'plimsoll_store_reader_pins_retention{cell="c1",instance="a",reader="busy"}', values: 0x80}
    alert_rule_test:
      - eval_time: 90s
        alertname: PlimsollReaderBehind
        exp_alerts:
          - exp_labels: {cell: c1, reader: stopped, severity: warning}
            exp_annotations:
              summary: Reader stopped of c1 is 1m 20s behind the sealed windows.
              action: Restart it, or see its log. A biller also waits for its slowest cell.
      - {eval_time: 10m, alertname: PlimsollReaderPinsRetention}
      - eval_time: 12m
        alertname: PlimsollReaderPinsRetention
        exp_alerts:
          - exp_labels: {cell: c1, reader: stopped, severity: page}
            exp_annotations:
              summary: c1 is growing, as it keeps entries past --retain for reader stopped.
              action: Run `plimsoll status`. If the reader has stopped, restart it or, if it is gone for good, DELETE /v1/readers/stopped.
      - {eval_time: 4h, alertname: PlimsollReaderDeadlineNear}
      - eval_time: 4h10m
        alertname: PlimsollReaderDeadlineNear
        exp_alerts:
          - exp_labels: {cell: c1, reader: stopped, severity: page}
            exp_annotations:
              summary: A window of c1 ended more than 4 hours ago and is sealed, and stopped has not closed it.
              action: Restart it, or see its log.
  - interval: 1m
    input_series:
      - {series: 'plimsoll_store_shortfall_bytes{cell="c1",instance="a"}', values: 2147483648x70}
      - {series: 'plimsoll_store_shortfall_bytes{cell="c1",instance="b"}', values: 0x50 1000x20}
    alert_rule_test:
      - eval_time: 65m
        alertname: PlimsollRetainWillNotFit
        exp_alerts:
          - exp_labels: {cell: c1, instance: a, severity: warning}
            exp_annotations:
              summary: At the last day's traffic, replica a needs 2GiB more for its --retain.
              action: Run `plimsoll status`, which says when the disk may be full. Add disk, lower --retain, or set --retain-min.
  - interval: 1m
    input_series: # room for five hours, and for five days
      - {series: 'plimsoll_store_room_bytes{cell="c1",instance="a"}', values: 300000-1000x60}
      - {series: 'plimsoll_store_room_bytes{cell="c2",instance="b"}', values: 7200000-1000x60}
      - {series: 'plimsoll_store_voters{cell="c1",instance="a"}', values: 2x60}
      - {series: 'plimsoll_store_voters{cell="c1",instance="removed"}', values: 3x60}
      - {series: 'plimsoll_store_leader{cell="c1",instance="removed"}', values: 0x60}
      - {series: 'plimsoll_store_voters{cell="c2",instance="b"}', values: 3x60}
    alert_rule_test:
      - eval_time: 40m
        alertname: PlimsollStoreFilling
        exp_alerts:
          - exp_labels: {cell: c1, severity: warning}
            exp_annotations:
              summary: At its present rate, c1 will be into its reserve within 6 hours.
              action: Run `plimsoll status`, which names any reader that pins retention. Otherwise add disk or lower --retain.
      - eval_time: 40m
        alertname: PlimsollTooFewVoters
        exp_alerts:
          - exp_labels: {cell: c1, severity: warning}
            exp_annotations:
              summary: c1 has 2 voting replicas, so the loss of any one stops it.
              action: Add a replica with `plimsoll cell add`.
  - interval: 1m
    input_series: # a retired host that is back in service, and one that is switched off ten minutes later
      - {series: 'plimsoll_agent_accepting{instance="back"}', values: 0x30}
      - {series: 'plimsoll_agent_sealed{instance="back"}', values: 1x30}
      - {series: 'plimsoll_agent_refusals_total{instance="back",code="sealed"}', values: 0 1x30}
      - {series: 'plimsoll_agent_accepting{instance="resting"}', values: 0x10 stale}
      - {series: 'plimsoll_agent_sealed{instance="resting"}', values: 1x10 stale}
      - {series: 'plimsoll_agent_refusals_total{instance="resting",code="sealed"}', values: 0x10 stale}
    alert_rule_test:
      - eval_time: 5m
        alertname: PlimsollAgentRefusingAppends
        exp_alerts:
          - exp_labels: {instance: back, severity: page}
            exp_annotations:
              summary: The agent on back is not saving events.
              action: Its /v1/status says why.
      - eval_time: 20m
        alertname: PlimsollAgentSealed
        exp_alerts:
          - exp_labels: {instance: back, severity: warning}
            exp_annotations:
              summary: The agent on back runs on a sealed journal, and would refuse every event.
              action: Stop it or, if the host is back in service, restart it with --rejoin.
  - interval: 1m
    input_series: # a cell that is billed, one that is idle, and one that was dropped and gets a host after 5 minutes
      - {series: 'plimsoll_store_producers{cell="billed",instance="a",reason="healthy"}', values: 3x30}
      - {series: 'plimsoll_store_reader_behind_seconds{cell="billed",instance="a",reader="tally"}', values: 0x30}
      - {series: 'plimsoll_store_producers{cell="idle",instance="b",reason="healthy"}', values: 0x30}
      - {series: 'plimsoll_store_producers{cell="dropped",instance="c",reason="healthy"}', values: 0x4 1x25}
      - {series: 'plimsoll_store_reader_behind_seconds{cell="dropped",instance="c",reader="archive"}', values: 0x30}
      - {series: 'plimsoll_store_reader_behind_seconds{cell="dropped",instance="cut-off",reader="tally"}', values: 0x30}
      - {series: 'plimsoll_store_leader{cell="dropped",instance="cut-off"}', values: 0x30}
      - {series: 'plimsoll_biller_unbilled_hosts{instance="billing"}', values: 0x4 1x25}
    alert_rule_test:
      - {eval_time: 4m, alertname: PlimsollHostsUnbilled}
      - eval_time: 6m
        alertname: PlimsollHostsUnbilled
        exp_alerts:
          - exp_labels: {instance: billing, severity: page}
            exp_annotations:
              summary: The biller on billing has dropped a cell that hosts use again, and does not bill them.
              action: Its log names the cell. Move the hosts to another, and bill what they left with a database of its own.
      - {eval_time: 14m, alertname: PlimsollCellUnread}
      - eval_time: 16m
        alertname: PlimsollCellUnread
        exp_alerts:
          - exp_labels: {cell: dropped, severity: warning}
            exp_annotations:
              summary: dropped has hosts and no registered reader, so nothing may be billing them.
              action: Add the cell to a biller, or have its reader register. If the cell was dropped, move its hosts.
  - interval: 1m
    input_series: # a biller that is stopped, one whose database is gone, and one that is well
      - {series: 'plimsoll_biller_ready{instance="stopped"}', values: 1 stale}
      - {series: 'plimsoll_biller_ready{instance="stuck"}', values: 1 0x20}
      - {series: 'plimsoll_biller_waiting_seconds{instance="stuck"}', values: 0+60x20}
      - {series: 'plimsoll_biller_ready{instance="well"}', values: 1x20}
      - {series: 'plimsoll_biller_waiting_seconds{instance="well"}', values: 2x20}
      - {series: 'plimsoll_biller_unresolved_total{instance="well"}', values: 0x10 1x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: PlimsollBillUnresolved}
      - eval_time: 12m
        alertname: PlimsollBillUnresolved
        exp_alerts:
          - exp_labels: {instance: well, severity: warning}
            exp_annotations:
              summary: The biller on well closed a window with an adjustment that it could not work out.
              action: Run `plimsoll bills --unresolved`, and correct those tenants' bills by hand.
      - eval_time: 2m30s
        alertname: PlimsollBillerDown
        exp_alerts:
          - exp_labels: {instance: stopped, severity: warning}
            exp_annotations:
              summary: The biller on stopped is not running, or cannot be scraped.
              action: Start plimsoll-tally, and see its log.
      - eval_time: 6m
        alertname: PlimsollBillerNotClosing
        exp_alerts:
          - exp_labels: {instance: stuck, severity: page}
            exp_annotations:
              summary: The biller on stuck has had a window due for 6m 0s, and has not closed it.
              action: See its log, and its database.
      - eval_time: 15m
        alertname: PlimsollBillerNotReady
        exp_alerts:
          - exp_labels: {instance: stuck, severity: warning}
            exp_annotations:
              summary: The biller on stuck is making no bills.
              action: Its /readyz says why.
  - interval: 1m
    input_series: # a leader that finds the watermark an hour ahead, and a follower
      - {series: 'plimsoll_store_watermark_ahead_seconds{cell="c1",instance="a"}', values: 0x4 3600x10}
      - {series: 'plimsoll_store_watermark_ahead_seconds{cell="c1",instance="b"}', values: 0x15}
    alert_rule_test:
      - {eval_time: 4m, alertname: PlimsollWatermarkAhead}
      - eval_time: 8m
        alertname: PlimsollWatermarkAhead
        exp_alerts:
          - exp_labels: {cell: c1, severity: page}
            exp_annotations:
              summary: The watermark of c1 is ahead of its clocks.
              action: Run `plimsoll status`. Windows may have closed early.
  - interval: 1m
    input_series: # a biller's certificate with two days left, and a replica's with a year
      - {series: 'plimsoll_certificate_expiry_timestamp_seconds{instance="biller"}', values: 172800x5}
      - {series: 'plimsoll_certificate_expiry_timestamp_seconds{instance="a"}', values: 31536000x5}
    alert_rule_test:
      - eval_time: 0m
        alertname: PlimsollCertificateExpiring
        exp_alerts:
          - exp_labels: {instance: biller, severity: warning}
            exp_annotations:
              summary: The certificate of biller expires in 2d 0h 0m 0s.
              action: Renew it with plimsoll certs issue, and replace the files. For an agent with --join, see its log and the signer.
  - interval: 1m
    input_series: # signer a stops at 00:10, and b cannot sign from 00:30; one agent then fails to renew, with 30 days left
      - {series: 'plimsoll_signer_ready{instance="a"}', values: 1x9 stale}
      - {series: 'plimsoll_signer_ready{instance="b"}', values: 1x29 0x70}
      - {series: 'plimsoll_certificate_renewal_failing_seconds{cell="c1",instance="h1"}', values: 0x29 0+60x70}
      - {series: 'plimsoll_certificate_renewal_failing_seconds{cell="c1",instance="h2"}', values: 0x100}
      - {series: 'plimsoll_signer_requests_total{instance="b",outcome="joined"}', values: 0+5x29}
      - {series: 'plimsoll_signer_requests_total{instance="b",outcome="expired_token"}', values: 0x19 3x80}
      - {series: 'plimsoll_signer_ca_expiry_timestamp_seconds{instance="b"}', values: 7776000x100}
    alert_rule_test:
      - {eval_time: 29m, alertname: PlimsollSignerDown}
      - eval_time: 36m
        alertname: PlimsollSignerDown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: No signer is ready, so no host can join or renew its certificate.
              action: Start plimsoll-signer, and see its /readyz.
      - {eval_time: 19m, alertname: PlimsollJoinTokenExpired}
      - eval_time: 21m
        alertname: PlimsollJoinTokenExpired
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: New hosts are refused, because their join token has expired.
              action: Make another with `plimsoll certs token`, and give it to new hosts.
      - {eval_time: 89m, alertname: PlimsollRenewalFailing}
      - eval_time: 92m
        alertname: PlimsollRenewalFailing
        exp_alerts:
          - exp_labels: {cell: c1, severity: warning}
            exp_annotations:
              summary: 1 agents of c1 have been unable to renew their certificates for over an hour.
              action: See the log of such an agent, which gives the cause.
      - {eval_time: 0m, alertname: PlimsollJoiningCAExpiring}
      - eval_time: 60m
        alertname: PlimsollJoiningCAExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The joining CA, and with it every joined host's certificate, expires in 89d 23h 0m 0s.
              action: Replace the joining CA, and give every host a new token.
  - interval: 1m
    input_series: # a restarts every four minutes from 00:10 and writes nothing; b restarts once
      - {series: 'plimsoll_archive_checkpoints_total{instance="a"}', values: 1+6x9 0 0 0 stale 0 0 0 stale 0 0 0 stale 0 0 0 stale 0 0 0}
      - {series: 'plimsoll_archive_checkpoints_total{instance="b"}', values: 1+6x9 0+6x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: PlimsollArchiverNotStarting}
      - eval_time: 26m
        alertname: PlimsollArchiverNotStarting
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: The archiver on a has written no checkpoint in any start for 10 minutes.
              action: Its /readyz and its log say why. Meanwhile, wipe no host.
  - interval: 1m
    input_series: # an archiver that writes nothing from 00:10 and is gone at 00:40
      - {series: 'plimsoll_archive_checkpoint_age_seconds{instance="a"}', values: 5x9 0+60x29 stale}
      - {series: 'plimsoll_archive_failures_total{instance="a",task="windows"}', values: 0x9 0+1x29 stale}
      - {series: 'plimsoll_store_reader_behind_seconds{cell="c1",reader="archive"}', values: 0x9 0+60x40}
    alert_rule_test:
      - {eval_time: 19m, alertname: PlimsollArchiveStale}
      - {eval_time: 19m, alertname: PlimsollArchiveFailing}
      - {eval_time: 39m, alertname: PlimsollArchiverDown}
      - {eval_time: 39m, alertname: PlimsollReaderBehind}
      - eval_time: 21m
        alertname: PlimsollArchiveStale
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: The archiver on a has written no checkpoint for 11m 0s.
              action: Its /readyz and its log say why. Meanwhile, wipe no host.
      - eval_time: 30m
        alertname: PlimsollArchiveFailing
        exp_alerts:
          - exp_labels: {instance: a, task: windows, severity: warning}
            exp_annotations:
              summary: The archiver on a keeps failing to write a window.
              action: Its /readyz and its log say why.
      - eval_time: 46m
        alertname: PlimsollArchiverDown
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations:
              summary: The archiver on a is not running, or cannot be scraped.
              action: Start plimsoll-archive, and see its log.
      - eval_time: 45m
        alertname: PlimsollReaderBehind
        exp_alerts:
          - exp_labels: {cell: c1, reader: archive, severity: warning}
            exp_annotations:
              summary: Reader archive of c1 is 35m 0s behind the sealed windows.
              action: Restart it, or see its log. A biller also waits for its slowest cell.

  - interval: 1m
    input_series: # a window closed at 150m, just before the first scrape, and a biller that has had none
      - {series: 'plimsoll_biller_unresolved_total{instance="quick"}', values: _x151 1x130}
      - {series: 'plimsoll_biller_unresolved_timestamp_seconds{instance="quick"}', values: _x151 9000x130}
      - {series: 'plimsoll_biller_unresolved_total{instance="none"}', values: 0x281}
      - {series: 'plimsoll_biller_unresolved_timestamp_seconds{instance="none"}', values: 0x281}
    alert_rule_test:
      - {eval_time: 2m, alertname: PlimsollBillUnresolved}
      - eval_time: 152m
        alertname: PlimsollBillUnresolved
        exp_alerts: &unresolved
          - exp_labels: {instance: quick, severity: warning}
            exp_annotations:
              summary: The biller on quick closed a window with an adjustment that it could not work out.
              action: Run `plimsoll bills --unresolved`, and correct those tenants' bills by hand.
      - {eval_time: 269m, alertname: PlimsollBillUnresolved, exp_alerts: *unresolved}
      - {eval_time: 271m, alertname: PlimsollBillUnresolved}

  - interval: 1m
    input_series: # one cell loses a host now and then, and another a rack at once
      - {series: 'plimsoll_store_drops_total{cell="c1",instance="a"}', values: 0+1x40}
      - {series: 'plimsoll_store_producers{cell="c1",instance="a"}', values: 5000x40}
      - {series: 'plimsoll_store_drops_total{cell="c2",instance="b"}', values: 0x19 80x20}
      - {series: 'plimsoll_store_producers{cell="c2",instance="b"}', values: 5000x40}
    alert_rule_test:
      - eval_time: 22m
        alertname: PlimsollHostsDropped
        exp_alerts:
          - exp_labels: {cell: c2, severity: warning}
            exp_annotations:
              summary: c2 has dropped over 1% of its hosts, so its bills lack any usage that those had not confirmed.
              action: Run `plimsoll host list --state dropped`. If those hosts are alive, mend their links or raise --fence-after.
      - {eval_time: 35m, alertname: PlimsollHostsDropped}
  - interval: 1m
    input_series: # a window with a loss closes at 150m: under one biller that is watched, and just before another restarts
      - {series: 'plimsoll_biller_losses_total{instance="watched"}', values: 0x149 1x131}
      - {series: 'plimsoll_biller_loss_timestamp_seconds{instance="watched"}', values: 0x149 9000x131}
      - {series: 'plimsoll_biller_losses_total{instance="restarted"}', values: 0x281}
      - {series: 'plimsoll_biller_loss_timestamp_seconds{instance="restarted"}', values: 0x150 9000x130}
    alert_rule_test:
      - {eval_time: 149m, alertname: PlimsollBillHasLoss}
      - eval_time: 152m
        alertname: PlimsollBillHasLoss
        exp_alerts: &loss
          - exp_labels: {instance: watched, severity: warning}
            exp_annotations:
              summary: The biller on watched closed a window with a declared loss, so its bills may lack usage.
              action: Run `plimsoll bills --windows` for each loss's host, cell and reason, before that period is invoiced.
          - exp_labels: {instance: restarted, severity: warning}
            exp_annotations:
              summary: The biller on restarted closed a window with a declared loss, so its bills may lack usage.
              action: Run `plimsoll bills --windows` for each loss's host, cell and reason, before that period is invoiced.
      - {eval_time: 268m, alertname: PlimsollBillHasLoss, exp_alerts: *loss}
      - {eval_time: 271m, alertname: PlimsollBillHasLoss}
  - interval: 1m
    input_series: # a spare that votes, and one that only a replica which is cut off takes for a voter
      - {series: 'plimsoll_store_spares_voting{cell="c1",instance="a"}', values: 1x20}
      - {series: 'plimsoll_store_spares_voting{cell="c2",instance="a"}', values: 0x20}
      - {series: 'plimsoll_store_spares_voting{cell="c2",instance="b"}', values: 1x20}
      - {series: 'plimsoll_store_leader{cell="c2",instance="b"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: PlimsollSpareStandsIn}
      - eval_time: 15m
        alertname: PlimsollSpareStandsIn
        exp_alerts:
          - exp_labels: {cell: c1, severity: warning}
            exp_annotations:
              summary: A spare of c1 votes in place of a dead replica.
              action: Run `plimsoll status`, which names that replica. Restart it, or replace it with an empty one.
  - interval: 1m
    input_series: # a link that stays lossy, and links that were for a minute
      - {series: 'plimsoll_store_lossy_links{cell="c1",instance="a"}', values: 1x20}
      - {series: 'plimsoll_store_lossy_links{cell="c1",instance="b"}', values: 0x8 2 0x10}
    alert_rule_test:
      - eval_time: 15m
        alertname: PlimsollLinkLossy
        exp_alerts:
          - exp_labels: {cell: c1, instance: a, severity: warning}
            exp_annotations:
              summary: Replica a keeps losing packets to another replica.
              action: Run `plimsoll status`, which names the link.
  - interval: 1m
    input_series: # deliveries: a is healthy, b's receiver is down, c has halted, d has set things aside, e has gone
      - {series: 'plimsoll_deliver_behind_seconds{instance="a"}', values: 1x10 100 1x10}
      - {series: 'plimsoll_deliver_refused_rows{instance="a"}', values: 0x18 3 0x2}
      - {series: 'plimsoll_deliver_halted{instance="a"}', values: 0x22}
      - {series: 'plimsoll_deliver_behind_seconds{instance="b"}', values: 0+60x22}
      - {series: 'plimsoll_deliver_halted{instance="b"}', values: 0x22}
      - {series: 'plimsoll_deliver_behind_seconds{instance="c"}', values: 0+60x22}
      - {series: 'plimsoll_deliver_halted{instance="c"}', values: 1x22}
      - {series: 'plimsoll_deliver_refused_rows{instance="d"}', values: 2x22}
      - {series: 'plimsoll_deliver_findings{instance="d",kind="late"}', values: 4x22}
      - {series: 'plimsoll_deliver_behind_seconds{instance="e"}', values: 1x5 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: PlimsollDeliveryBehind}
      - eval_time: 20m
        alertname: PlimsollDeliveryBehind
        exp_alerts:
          - exp_labels: {instance: b, severity: page}
            exp_annotations:
              summary: The delivery on b has not caught up with the bills for 20m 0s.
              action: Its /readyz and its log say why. Nothing is lost meanwhile.
      - eval_time: 20m
        alertname: PlimsollDeliveryHalted
        exp_alerts:
          - exp_labels: {instance: c, severity: page}
            exp_annotations:
              summary: The delivery on c has stopped until a person acts.
              action: Its /readyz says why. After cursor_diverged, compare the receiver with `plimsoll bills` before invoicing.
      - eval_time: 19m
        alertname: PlimsollRowsRefused
        exp_alerts:
          - exp_labels: {instance: d, severity: warning}
            exp_annotations:
              summary: The receiver of d has refused 2 rows, which are not invoiced.
              action: Run `plimsoll deliver list`, and mend the cause. The rows are offered again each minute.
      - eval_time: 20m
        alertname: PlimsollDeliveryHasFindings
        exp_alerts:
          - exp_labels: {instance: d, kind: late, severity: warning}
            exp_annotations:
              summary: The delivery on d has 4 findings of the kind late.
              action: Run `plimsoll deliver list` before that period is invoiced.
      - eval_time: 20m
        alertname: PlimsollDeliveryDown
        exp_alerts:
          - exp_labels: {instance: e, severity: page}
            exp_annotations:
              summary: The delivery on e is not running, or cannot be scraped.
              action: Start plimsoll-deliver, and see its log.
  - interval: 1m
    input_series:
      - {series: 'plimsoll_tls_directory_loaded{instance="a"}', values: "1"}
      - {series: 'plimsoll_tls_directory_loaded{instance="b"}', values: "0"}
    alert_rule_test:
      - eval_time: 0m
        alertname: PlimsollTLSDirectoryNotLoaded
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations:
              summary: The TLS directory of b does not load, so a revocation or renewal is not in force.
              action: Its /readyz names the file. Copy that again, and let the service's user read it.
