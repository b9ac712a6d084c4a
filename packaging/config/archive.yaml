# Flags of `plimsoll archive`, which `plimsoll archive verify --config` also reads.
store: local=/run/plimsoll-store/store.sock
# Somewhere that outlives the cell's disks. For S3, put the AWS variables in /etc/plimsoll/archive.env.
# to: s3://usage/fleet
# to: file:///var/lib/plimsoll/archive
# metrics-listen: 127.0.0.1:7404
# tls-dir: /etc/plimsoll/tls/archive
