# An hour that needs no command and loses no saved event: `unattended` with disposable hosts, churn and a spare,
# and with `destroy` in place of `lose`. It has twice the hosts, since only half of them can be destroyed.
name: disposable
seed: 22
hosts: 200
duration: 1h
window: 5s
retain: 10m
rate: 2000
idle_hosts: 0.1
host_zipf: 0.6
tenants: 500
tenant_zipf: 1.1
sandboxes_per_host: 20
lifetime: 2m
ids: uuid
labels: 2
dimensions: 2
sizes: 1
usage: 0.2
clock_skew: 200ms
stamp_first: {share: 0.01, max: 200ms}
ack_landed: 0.5
churn: {life: 10m, die: 0.1}
spares: 1
faults:
  - {at: 20m, do: destroy, target: leader}
  - {at: 22m, for: 30s, do: reboot, target: follower}
random_faults:
  every: 8s
  of:
    - {do: adopt, for: 12s}
    - {do: destroy, target: host}
    - {do: reboot, target: host, for: 10s, count: 3}
    - {do: kill, target: host, for: 2s, count: 2}
    - {do: cut, target: host, for: 15s, count: 5}
    - {do: pause, target: host, for: 6s}
    - {do: slow_disk, target: host, for: 20s, by: 2s}
    - {do: reboot, target: leader, for: 15s}
    - {do: reboot, target: follower, for: 15s}
    - {do: wipe, target: follower, for: 5s}
    - {do: cut, target: leader, for: 10s}
    - {do: slow_disk, target: leader, for: 20s, by: 1s}
    - {do: slow_disk, target: follower, for: 20s, by: 2s}
    - {do: slow_disk, target: replicas, for: 20s, by: 400ms}
    - {do: kill, target: biller, for: 10s}
