# big-cell's hosts and rate with no journals, for tuning a cell on one machine.
name: light-cell
seed: 24
hosts: 15000
light: true
duration: 30s
window: 5s
rate: 1000000
tenants: 200000
sandboxes_per_host: 200
biller_gib: 8
lifetime: 17m
ids: uuid
labels: 3
dimensions: 2
sizes: 1
usage: 0.2
batch: 250ms
host_zipf: 0.4
tenant_zipf: 1.0
clock_skew: 200ms
stamp_first: {share: 0.01, max: 200ms}
ack_landed: 0.5
