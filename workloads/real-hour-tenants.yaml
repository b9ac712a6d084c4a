# real-hour with a million tenants, nearly all of which have a row in each hour. Catching up takes longer.
name: real-hour-tenants
seed: 13
hosts: 333
duration: 260s
window: 1h
rate: 50000
lifetime: 17m
lease: 10m
backlog: {hosts: 333, span: 2h56m, rate_per_host: 60, level_by: 220s}
tenants: 1000000
sandboxes_per_host: 3200
clock_skew: 200ms
