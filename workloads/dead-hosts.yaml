# 40 hosts of a cell at its peak die at once, and the rescuer adopts them. See `adopted_ms`.
name: dead-hosts
seed: 13
hosts: 333
duration: 45s
window: 5s
rate: 50000
idle_hosts: 0.1
lifetime: 17m
ids: uuid
labels: 3
host_zipf: 0.6
tenants: 5000
tenant_zipf: 1.1
sandboxes_per_host: 200
clock_skew: 200ms
stamp_first: {share: 0.01, max: 200ms}
faults:
  - {at: 15s, for: 15s, do: adopt, count: 40}
