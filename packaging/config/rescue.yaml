# Flags of `plimsoll rescue`. Give one store line for each cell, as NAME=ADDRS.
store:
  - local=/run/plimsoll-store/store.sock
# Your program. /usr/share/plimsoll/rescue.sh is an example to start from.
# run: /etc/plimsoll/rescue
after: 2m
# metrics-listen: 127.0.0.1:7403
# tls-dir: /etc/plimsoll/tls/rescue
