# A real hour's end of big-bill. The hosts write the first 54 minutes as a backlog, at a twentieth of the rate.
# About 30 million sandboxes run in the hour, and a million more start in its last minute.
name: big-hour
seed: 25
cells: 2
hosts: 2000
duration: 380s
window: 1h
rate: 1000000
backlog: {hosts: 2000, span: 54m, rate_per_host: 50, level_by: 280s}
tenants: 1000000
sandboxes_per_host: 5000
rush: {at: 300s, for: 50s, sandboxes_per_host: 500}
biller_gib: 8
standby: true
lifetime: 17m
lease: 10m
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
