# The third hour of a database's life ends, with a million sandboxes running. The hosts write all but
# its last two minutes as a backlog, which the biller must have caught up with 20 s before the end.
name: real-hour
seed: 13
hosts: 333
duration: 140s
window: 1h
rate: 50000
lifetime: 17m
lease: 10m
backlog: {hosts: 333, span: 2h58m, rate_per_host: 60, level_by: 100s}
tenants: 20000
tenant_zipf: 0.9
sandboxes_per_host: 3200
clock_skew: 200ms
