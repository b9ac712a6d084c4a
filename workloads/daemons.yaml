# What real daemons do: migrations, also aborted and between cells, failovers, claims with no lease,
# reused names, crashes, and retries with true times. Agents die, fill up and are cut off meanwhile.
name: daemons
seed: 14
traffic: daemons
cells: 2
hosts: 24
duration: 40s
window: 2s
rate: 1000
tenants: 200
clock_skew: 200ms
faults:
  - {at: 3s, for: 3s, do: kill, target: host, count: 4}
  - {at: 8s, for: 3s, do: disk_full, target: host, count: 2}
  - {at: 12s, for: 2s, do: kill, target: biller}
  - {at: 15s, for: 4s, do: cut, target: host, count: 2}
  - {at: 17s, for: 2s, do: kill, target: leader}
  - {at: 22s, for: 3s, do: pause, target: host, count: 2}
  - {at: 26s, for: 500ms, do: kill, target: host, count: 4}
  - {at: 30s, for: 1s, do: rollback, target: biller, by: 5s}
  - {at: 33s, for: 2s, do: lose}
