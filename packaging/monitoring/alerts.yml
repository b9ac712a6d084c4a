# Prometheus rules. Give every target a `cell` label in the scrape configuration.
# What a cell has agreed is taken from its leader alone, as a replica that is cut off goes on giving what it last knew.
groups:
  - name: plimsoll-store
    rules:
      - alert: PlimsollWatermarkStalled
        expr: min by (cell) (plimsoll_store_watermark_lag_seconds and plimsoll_store_ready == 1) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The watermark of {{ $labels.cell }} is more than 5 minutes behind.
          action: Run `plimsoll status`, which names the hosts and the remedy.
      - alert: PlimsollWatermarkAhead
        expr: max by (cell) (plimsoll_store_watermark_ahead_seconds) > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The watermark of {{ $labels.cell }} is ahead of its clocks.
          action: Run `plimsoll status`. Windows may have closed early.
      - alert: PlimsollCellClockDisputed
        expr: max by (cell) (plimsoll_store_clock_disputed) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The replicas of {{ $labels.cell }} cannot tell what time it is.
          action: Correct their clocks. If those are right, run `plimsoll cell accept-clocks`.
      - alert: PlimsollReplicaClockWrong
        expr: abs(plimsoll_store_clock_offset_seconds) > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The clock of {{ $labels.instance }} disagrees with its cell's.
          action: Correct the replica's clock.
      # Billing is taken to need each window within 6 hours of its end. This fires after 4.
      # It does not while every biller goes on at the cutoff. PlimsollBillsUnproven then covers the stall.
      - alert: PlimsollBillingDeadlineNear
        expr: |
          time() - max by (cell) (
            (floor(plimsoll_store_watermark_timestamp_seconds / plimsoll_store_window_seconds) + 1) * plimsoll_store_window_seconds
            and plimsoll_store_watermark_timestamp_seconds > 0
          ) > 4 * 3600
          unless on (cell) time() - min by (cell) (
            plimsoll_store_reader_closed_through_timestamp_seconds{reader!~"archive.*"} + on (cell, instance) group_left plimsoll_store_window_seconds
            unless on (cell, instance) plimsoll_store_leader == 0
          ) <= 4 * 3600
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A window of {{ $labels.cell }} ended more than 4 hours ago and is not sealed.
          action: Run `plimsoll status`. Bring the hosts back or adopt their journals.
      # A replica that is down has no series at all.
      - alert: PlimsollCellNotServing
        expr: |
          max by (cell) (max_over_time(plimsoll_store_ready[1d])) unless max by (cell) (plimsoll_store_ready) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No replica of {{ $labels.cell }} is ready.
          action: Run `plimsoll status`; each replica says what it waits for.
      - alert: PlimsollReplicaNotReady
        expr: |
          max_over_time(plimsoll_store_ready[1d]) unless plimsoll_store_ready == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} is down or not ready.
          action: Restart it, or replace it with an empty one.
      - alert: PlimsollTooFewVoters
        expr: min by (cell) (plimsoll_store_voters unless on (cell, instance) plimsoll_store_leader == 0) < 3
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cell }} has {{ $value }} voting replicas, so the loss of any one stops it."
          action: Add a replica with `plimsoll cell add`.
      - alert: PlimsollSpareStandsIn
        expr: max by (cell) (plimsoll_store_spares_voting unless on (cell, instance) plimsoll_store_leader == 0) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A spare of {{ $labels.cell }} votes in place of a dead replica.
          action: Run `plimsoll status`, which names that replica. Restart it, or replace it with an empty one.
      - alert: PlimsollLinkLossy
        expr: avg_over_time(plimsoll_store_lossy_links[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} keeps losing packets to another replica.
          action: Run `plimsoll status`, which names the link.
      - alert: PlimsollStoreFull
        expr: max by (cell) (plimsoll_store_pushing_back) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cell }} is holding back events for lack of space."
          action: Add disk, lower --retain, or delete a registered reader that has stopped.
      - alert: PlimsollStoreFilling
        expr: predict_linear(max by (cell) (plimsoll_store_room_bytes)[1h:1m], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: At its present rate, {{ $labels.cell }} will be into its reserve within 6 hours.
          action: Run `plimsoll status`, which names any reader that pins retention. Otherwise add disk or lower --retain.
      - alert: PlimsollRetainWillNotFit
        expr: plimsoll_store_shortfall_bytes > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: At the last day's traffic, replica {{ $labels.instance }} needs {{ $value | humanize1024 }}B more for its --retain.
          action: Run `plimsoll status`, which says when the disk may be full. Add disk, lower --retain, or set --retain-min.
      - alert: PlimsollReaderBehind
        # An archiver takes minutes over a busy hour.
        expr: >-
          max by (cell, reader) (plimsoll_store_reader_behind_seconds{reader!~"archive.*"} unless on (cell, instance) plimsoll_store_leader == 0) > 20
          or max by (cell, reader) (plimsoll_store_reader_behind_seconds unless on (cell, instance) plimsoll_store_leader == 0) > 1800
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Reader {{ $labels.reader }} of {{ $labels.cell }} is {{ $value | humanizeDuration }} behind the sealed windows.
          action: Restart it, or see its log. A biller also waits for its slowest cell.
      - alert: PlimsollReaderDeadlineNear
        expr: max by (cell, reader) (plimsoll_store_reader_behind_seconds unless on (cell, instance) plimsoll_store_leader == 0) > 4 * 3600
        for: 5m
        labels: {severity: page}
        annotations:
          summary: A window of {{ $labels.cell }} ended more than 4 hours ago and is sealed, and {{ $labels.reader }} has not closed it.
          action: Restart it, or see its log.
      - alert: PlimsollReaderPinsRetention
        expr: max by (cell, reader) (plimsoll_store_reader_pins_retention unless on (cell, instance) plimsoll_store_leader == 0) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cell }} is growing, as it keeps entries past --retain for reader {{ $labels.reader }}."
          action: Run `plimsoll status`. If the reader has stopped, restart it or, if it is gone for good, DELETE /v1/readers/{{ $labels.reader }}.
      # This is the only sign of a cell that no biller names, as one that was dropped or never added.
      - alert: PlimsollCellUnread
        expr: >-
          sum by (cell) (plimsoll_store_producers) > 0
          unless on (cell) (plimsoll_store_reader_behind_seconds{reader!~"archive.*"} unless on (cell, instance) plimsoll_store_leader == 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cell }} has hosts and no registered reader, so nothing may be billing them."
          action: Add the cell to a biller, or have its reader register. If the cell was dropped, move its hosts.
      - alert: PlimsollFrequentElections
        expr: max by (cell) (changes(plimsoll_store_term[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cell }} keeps changing its leader."
          action: Check the replicas' disks, CPU and links.
      - alert: PlimsollJournalNeedsOperator
        expr: max by (cell, reason) (plimsoll_store_producers{reason=~"forked|damaged"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A journal in {{ $labels.cell }} is {{ $labels.reason }}, and will hold the watermark until someone acts.
          action: Run `plimsoll status`, which gives the commands.
      - alert: PlimsollHostsRefused
        expr: sum by (cell, kind) (increase(plimsoll_store_refusals_total{kind=~"denied|bad_batch"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cell }} is refusing a host ({{ $labels.kind }})."
          action: The replicas' logs name the host and the cause.
      - alert: PlimsollHostsDropped
        expr: max by (cell) (increase(plimsoll_store_drops_total[10m])) > sum by (cell) (plimsoll_store_producers) / 100
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cell }} has dropped over 1% of its hosts, so its bills lack any usage that those had not confirmed."
          action: Run `plimsoll host list --state dropped`. If those hosts are alive, mend their links or raise --fence-after.
      - alert: PlimsollCertificateExpiring
        expr: plimsoll_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
          action: Renew it with plimsoll certs issue, and replace the files. For an agent with --join, see its log and the signer.
      - alert: PlimsollTLSDirectoryNotLoaded
        expr: plimsoll_tls_directory_loaded == 0
        labels: {severity: warning}
        annotations:
          summary: The TLS directory of {{ $labels.instance }} does not load, so a revocation or renewal is not in force.
          action: Its /readyz names the file. Copy that again, and let the service's user read it.
  - name: plimsoll-joining
    rules:
      # Hosts outlast an outage of up to 30 days, so this alert must not end before then.
      - alert: PlimsollSignerDown
        expr: count(max_over_time(plimsoll_signer_ready[30d])) unless count(plimsoll_signer_ready == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No signer is ready, so no host can join or renew its certificate.
          action: Start plimsoll-signer, and see its /readyz.
      - alert: PlimsollJoinTokenExpiring
        # A token that lasts only a day, or is replaced daily, sets off no alert.
        expr: >-
          max by (prefix) (plimsoll_join_token_expiry_timestamp_seconds) - time() > 0 < 7 * 86400
          and max by (prefix) (plimsoll_join_token_expiry_timestamp_seconds)
          == max by (prefix) (plimsoll_join_token_expiry_timestamp_seconds offset 25h)
        labels: {severity: warning}
        annotations:
          summary: The newest join token for {{ $labels.prefix }} expires in {{ $value | humanizeDuration }}.
          action: Make another with `plimsoll certs token`, and give it to new hosts.
      - alert: PlimsollJoinTokenExpired
        expr: sum(increase(plimsoll_signer_requests_total{outcome="expired_token"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: New hosts are refused, because their join token has expired.
          action: Make another with `plimsoll certs token`, and give it to new hosts.
      - alert: PlimsollRenewalFailing
        expr: count by (cell) (plimsoll_certificate_renewal_failing_seconds > 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} agents of {{ $labels.cell }} have been unable to renew their certificates for over an hour."
          action: See the log of such an agent, which gives the cause.
      - alert: PlimsollJoiningCAExpiring
        expr: min(plimsoll_signer_ca_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: The joining CA, and with it every joined host's certificate, expires in {{ $value | humanizeDuration }}.
          action: Replace the joining CA, and give every host a new token.
  - name: plimsoll-agent
    rules:
      - alert: PlimsollAgentRefusingAppends
        # A sealed journal is at rest, unless its daemon still has events for it.
        expr: |
          plimsoll_agent_accepting == 0 and ignoring (code) (
            plimsoll_agent_sealed == 0
            or ignoring (code) increase(plimsoll_agent_refusals_total{code="sealed"}[15m]) > 0
          )
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The agent on {{ $labels.instance }} is not saving events.
          action: Its /v1/status says why.
      - alert: PlimsollAgentSealed
        expr: plimsoll_agent_sealed == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The agent on {{ $labels.instance }} runs on a sealed journal, and would refuse every event.
          action: Stop it or, if the host is back in service, restart it with --rejoin.
      # An epoch that has left holds no watermark, so no alert of the cell covers its events.
      - alert: PlimsollAgentNotLanding
        expr: plimsoll_agent_unlanded_events > 0 and time() - plimsoll_agent_bound_timestamp_seconds > 900
        for: 15m
        labels: {severity: page}
        annotations:
          summary: The agent on {{ $labels.instance }} has saved events that are not landing.
          action: Its /v1/status says why.
      - alert: PlimsollAgentClockFault
        expr: plimsoll_agent_clock_fault == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The clock of {{ $labels.instance }} disagrees with its cell's.
          action: Correct the host's clock.
  - name: plimsoll-biller
    rules:
      - alert: PlimsollBillerDown
        expr: max_over_time(plimsoll_biller_ready[1d]) unless plimsoll_biller_ready
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The biller on {{ $labels.instance }} is not running, or cannot be scraped.
          action: Start plimsoll-tally, and see its log.
      - alert: PlimsollBillerNotClosing
        expr: plimsoll_biller_waiting_seconds > 300
        labels: {severity: page}
        annotations:
          summary: The biller on {{ $labels.instance }} has had a window due for {{ $value | humanizeDuration }}, and has not closed it.
          action: See its log, and its database.
      # Under --close-at cutoff, bills are made while hosts are away, and their proof waits.
      - alert: PlimsollBillsUnproven
        expr: plimsoll_biller_closed_through_timestamp_seconds - plimsoll_biller_complete_through_timestamp_seconds > 4 * 3600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The last {{ $value | humanizeDuration }} of the bills on {{ $labels.instance }} are not proven, and may be too high or too low.
          action: Bills are still being made. Run `plimsoll status`, and bring the passed hosts back or adopt their journals.
      - alert: PlimsollProofDeadlineNear
        expr: plimsoll_biller_closed_through_timestamp_seconds - plimsoll_biller_complete_through_timestamp_seconds > 24 * 3600
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The last {{ $value | humanizeDuration }} of the bills on {{ $labels.instance }} are not proven, and the cells can delete none of that time.
          action: Run `plimsoll status`, and bring the passed hosts back or adopt their journals.
      - alert: PlimsollBillUnresolved
        expr: increase(plimsoll_biller_unresolved_total[2h]) > 0 or time() - (plimsoll_biller_unresolved_timestamp_seconds > 0) < 7200
        labels: {severity: warning}
        annotations:
          summary: The biller on {{ $labels.instance }} closed a window with an adjustment that it could not work out.
          action: Run `plimsoll bills --unresolved`, and correct those tenants' bills by hand.
      - alert: PlimsollBillHasLoss
        expr: increase(plimsoll_biller_losses_total[2h]) > 0 or time() - (plimsoll_biller_loss_timestamp_seconds > 0) < 7200
        labels: {severity: warning}
        annotations:
          summary: The biller on {{ $labels.instance }} closed a window with a declared loss, so its bills may lack usage.
          action: Run `plimsoll bills --windows` for each loss's host, cell and reason, before that period is invoiced.
      - alert: PlimsollHostsUnbilled
        expr: plimsoll_biller_unbilled_hosts > 0
        labels: {severity: page}
        annotations:
          summary: The biller on {{ $labels.instance }} has dropped a cell that hosts use again, and does not bill them.
          action: Its log names the cell. Move the hosts to another, and bill what they left with a database of its own.
      - alert: PlimsollBillerNotReady
        expr: plimsoll_biller_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The biller on {{ $labels.instance }} is making no bills.
          action: Its /readyz says why.
  - name: plimsoll-rescue
    rules:
      - alert: PlimsollRescueFailing
        expr: plimsoll_rescue_unresolved_producers > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The rescuer on {{ $labels.instance }} has tried, and {{ $value }} producers are still away.
          action: Its log gives each host and what went wrong.
      - alert: PlimsollRescueRestrained
        expr: plimsoll_rescue_restrained == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The rescuer on {{ $labels.instance }} starts no program ({{ $labels.cause }}).
          action: Its /readyz says why.
      - alert: PlimsollRescuerDown
        expr: count(max_over_time(plimsoll_rescue_running[1d])) unless count(plimsoll_rescue_running)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No rescuer is running, so a dead host will wait for a person.
          action: Start plimsoll-rescue.
  - name: plimsoll-archive
    rules:
      - alert: PlimsollArchiveStale
        expr: plimsoll_archive_checkpoint_age_seconds > 600
        labels: {severity: page}
        annotations:
          summary: The archiver on {{ $labels.instance }} has written no checkpoint for {{ $value | humanizeDuration }}.
          action: Its /readyz and its log say why. Meanwhile, wipe no host.
      - alert: PlimsollArchiverNotStarting
        # One that restarts while its bucket is out of reach cannot know its checkpoint's age.
        expr: max_over_time(plimsoll_archive_checkpoints_total[5m]) == 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The archiver on {{ $labels.instance }} has written no checkpoint in any start for 10 minutes.
          action: Its /readyz and its log say why. Meanwhile, wipe no host.
      - alert: PlimsollArchiveFailing
        expr: increase(plimsoll_archive_failures_total{task="windows"}[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The archiver on {{ $labels.instance }} keeps failing to write a window.
          action: Its /readyz and its log say why.
      - alert: PlimsollArchiverDown
        expr: max_over_time(plimsoll_archive_checkpoint_age_seconds[1d]) unless plimsoll_archive_checkpoint_age_seconds
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The archiver on {{ $labels.instance }} is not running, or cannot be scraped.
          action: Start plimsoll-archive, and see its log.
  - name: plimsoll-deliver
    rules:
      - alert: PlimsollDeliveryHalted
        expr: plimsoll_deliver_halted == 1
        labels: {severity: page}
        annotations:
          summary: The delivery on {{ $labels.instance }} has stopped until a person acts.
          action: Its /readyz says why. After cursor_diverged, compare the receiver with `plimsoll bills` before invoicing.
      - alert: PlimsollDeliveryBehind
        expr: plimsoll_deliver_behind_seconds > 900 unless plimsoll_deliver_halted == 1
        labels: {severity: page}
        annotations:
          summary: The delivery on {{ $labels.instance }} has not caught up with the bills for {{ $value | humanizeDuration }}.
          action: Its /readyz and its log say why. Nothing is lost meanwhile.
      - alert: PlimsollDeliveryDown
        expr: max_over_time(plimsoll_deliver_behind_seconds[1d]) unless plimsoll_deliver_behind_seconds
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The delivery on {{ $labels.instance }} is not running, or cannot be scraped.
          action: Start plimsoll-deliver, and see its log.
      - alert: PlimsollRowsRefused
        expr: plimsoll_deliver_refused_rows > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The receiver of {{ $labels.instance }} has refused {{ $value }} rows, which are not invoiced.
          action: Run `plimsoll deliver list`, and mend the cause. The rows are offered again each minute.
      - alert: PlimsollDeliveryHasFindings
        expr: plimsoll_deliver_findings{kind!="trial_window"} > 0
        labels: {severity: warning}
        annotations:
          summary: The delivery on {{ $labels.instance }} has {{ $value }} findings of the kind {{ $labels.kind }}.
          action: Run `plimsoll deliver list` before that period is invoiced.
  - name: plimsoll-process
    rules:
      - alert: PlimsollLogLinesDropped
        expr: increase(plimsoll_log_lines_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is dropping log lines."
          action: Restart whatever reads its standard error.
