# Clocks step by milliseconds, minutes and years, each way, on hosts and on replicas.
# Machines reboot with wrong clocks, and are paused.
name: clock-faults
seed: 11
hosts: 8
duration: 80s
window: 1s
rate: 2000
host_zipf: 0.6
tenants: 200
tenant_zipf: 1.1
sandboxes_per_host: 10
lifetime: 5s
ids: uuid
labels: 2
clock_skew: 200ms
stamp_first: {share: 0.05, max: 300ms}
faults:
  - {at: 1s, for: 3s, do: clock_step, target: host, by: 50ms}
  - {at: 1s, for: 3s, do: clock_step, target: host, by: -800ms}
  - {at: 5s, for: 4s, do: clock_step, target: host, by: 10m}
  - {at: 5s, for: 4s, do: clock_step, target: host, by: -10m}
  - {at: 10s, for: 4s, do: clock_step, target: host, by: 87600h}
  - {at: 10s, for: 4s, do: clock_step, target: host, by: -87600h}
  # Every host at once: cut off, then stepped, then restarted before it is back.
  - {at: 16s, for: 5s, do: cut, target: host, count: 8}
  - {at: 17s, for: 6s, do: clock_step, target: host, by: 8760h, count: 4}
  - {at: 17s, for: 6s, do: clock_step, target: host, by: -1h, count: 4}
  - {at: 18s, for: 1s, do: kill, target: host, count: 8}
  - {at: 25s, for: 3s, do: clock_step, target: leader, by: 8760h}
  - {at: 29s, for: 3s, do: clock_step, target: follower, by: -1h}
  - {at: 33s, for: 3s, do: clock_step, target: replicas, by: -10m}
  # Most replicas are an hour ahead while every host reboots.
  - {at: 38s, for: 6s, do: clock_step, target: follower, count: 2, by: 1h}
  - {at: 39s, for: 1s, do: reboot, target: host, count: 8}
  # Every clock steps ahead and back.
  - {at: 46s, for: 3s, do: clock_step, target: replicas, by: 25s}
  - {at: 46s, for: 3s, do: clock_step, target: host, count: 8, by: 25s}
  # Every host reboots with a wrong clock while it is cut off.
  - {at: 52s, for: 6s, do: cut, target: host, count: 8}
  - {at: 52s, for: 8s, do: clock_step, target: host, by: 1h, count: 4}
  - {at: 52s, for: 8s, do: clock_step, target: host, by: -1h, count: 4}
  - {at: 53s, for: 1s, do: reboot, target: host, count: 8}
  - {at: 61s, for: 7s, do: freeze, target: host, count: 2}
  - {at: 70s, for: 7s, do: freeze, target: replicas}
