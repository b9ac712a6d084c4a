# promtool test rules alerts_days_test.yml
# These tests span days, which would take minutes at the interval of alerts_test.yml.
rule_files: [alerts.yml]
evaluation_interval: 1h
tests:
  - interval: 1h
    input_series: # the tokens expire on day 10, but one host with the prefix db has a newer token
      - {series: 'plimsoll_join_token_expiry_timestamp_seconds{instance="a",prefix="web"}', values: 864000x300}
      - {series: 'plimsoll_join_token_expiry_timestamp_seconds{instance="b",prefix="db"}', values: 864000x300}
      - {series: 'plimsoll_join_token_expiry_timestamp_seconds{instance="c",prefix="db"}', values: 8640000x300}
      - {series: 'plimsoll_join_token_expiry_timestamp_seconds{instance="d",prefix="hourly"}', values: 86400+3600x300}
    alert_rule_test:
      - {eval_time: 2d, alertname: PlimsollJoinTokenExpiring}
      - eval_time: 4d
        alertname: PlimsollJoinTokenExpiring
        exp_alerts:
          - exp_labels: {prefix: web, severity: warning}
            exp_annotations:
              summary: The newest join token for web expires in 6d 0h 0m 0s.
              action: Make another with `plimsoll certs token`, and give it to new hosts.
