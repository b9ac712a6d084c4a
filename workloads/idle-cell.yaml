# The brief's whole fleet in one cell, with nothing to report.
name: idle-cell
hosts: 4000
duration: 1m
window: 1h
rate: 0
idle_hosts: 1
clock_skew: 200ms
