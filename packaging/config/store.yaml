# Flags of `plimsoll store`. Check with: plimsoll store --config /etc/plimsoll/store.yaml --check-config
dir: /var/lib/plimsoll/store
witness-dir: /run/plimsoll-store
# A cell on this machine alone. A replica cannot change its address once it is in a cell.
listen: /run/plimsoll-store/store.sock
# listen: 0.0.0.0:7401
# advertise: store-a.example:7401
# tls-dir: /etc/plimsoll/tls/replica
