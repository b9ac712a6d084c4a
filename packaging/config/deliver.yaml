# Flags of `plimsoll deliver`, which `plimsoll deliver list --config` also reads.
db: /var/lib/plimsoll/tally/bills.db
state: /var/lib/plimsoll/deliver/deliver.db
# Put the receiver's secret in /etc/plimsoll/deliver.env as PLIMSOLL_SECRET=…, with mode 600.
# to: https://billing.example.com/plimsoll
# to: kafka://plimsoll@kafka-a:9093,kafka-b:9093/bills?tls=true&sasl=scram-sha-512
# to: "stripe:"
# mapping: /etc/plimsoll/stripe.yaml
# metrics-listen: 127.0.0.1:7406
# tls-dir: /etc/plimsoll/tls/deliver
