# mass-return-full with the ids kept on the hosts: about 4 GB on each replica.
name: mass-return-local
seed: 5
hosts: 633
duration: 75s
window: 1h
rate: 95000
lifetime: 90s
ids: uuid
local_ids: true
labels: 4
backlog: {hosts: 300, span: 6h, rate_per_host: 150, return_at: 5s, check_afterwards: true}
host_zipf: 0.6
tenants: 5000
tenant_zipf: 1.1
sandboxes_per_host: 200
clock_skew: 200ms
stamp_first: {share: 0.01, max: 200ms}
