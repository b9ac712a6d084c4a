# The hour of `disposable` in 40 s, small enough for two cores. The follower reboots after the swap.
name: disposable-short
seed: 22
hosts: 24
duration: 40s
window: 1s
rate: 500
idle_hosts: 0.1
host_zipf: 0.6
tenants: 500
tenant_zipf: 1.1
sandboxes_per_host: 20
lifetime: 20s
ids: uuid
labels: 2
dimensions: 2
sizes: 1
usage: 0.2
clock_skew: 200ms
stamp_first: {share: 0.01, max: 200ms}
ack_landed: 0.5
churn: {life: 20s, die: 0.2}
spares: 1
swap_after: 5s
faults:
  - {at: 2s, for: 3s, do: reboot, target: host, count: 2}
  - {at: 3s, for: 9s, do: cut, target: host, count: 4}
  - {at: 4s, for: 3s, do: adopt}
  - {at: 8s, do: destroy, target: leader}
  - {at: 8s, do: destroy, target: host, count: 3}
  - {at: 16s, for: 1s, do: kill, target: host, count: 3}
  - {at: 20s, for: 1s, do: kill, target: biller}
  - {at: 28s, for: 10s, do: reboot, target: follower}
