# Flags of `plimsoll tally`, which `plimsoll bills --config` also reads. Give one store line for each cell, as NAME=ADDRS.
db: /var/lib/plimsoll/tally/bills.db
store:
  - local=/run/plimsoll-store/store.sock
# add-cell: [NAME]
# drop-cell: [NAME]
# lost-cell: [NAME]
# close-at: cutoff
# metrics-listen: 127.0.0.1:7402
# db: postgres://plimsoll:PASSWORD@db.example/billing
# tls-dir: /etc/plimsoll/tls/billing
