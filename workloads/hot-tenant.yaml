# Traffic that is hard to bill: sandboxes live for seconds, nearly each has a line of its own, and one tenant has two fifths of the lines.
# One machine of 32 cores holds it.
name: hot-tenant
seed: 26
cells: 2
hosts: 200
duration: 150s
window: 30s
rate: 100000
tenants: 100000
sandboxes_per_host: 1000
biller_gib: 8
close_at: cutoff
lifetime: 5s
ids: uuid
labels: 3
dimensions: 8
sizes: 2
usage: 0.2
batch: 250ms
host_zipf: 0.4
tenant_zipf: 1.5
clock_skew: 200ms
stamp_first: {share: 0.01, max: 200ms}
