# Flags of `plimsoll agent`. Check with: plimsoll agent --config /etc/plimsoll/agent.yaml --check-config
# The name must be unique in the cell, and the one in the certificate.
# host: host-0001
# Or, with neither host nor tls-dir, get a name and a certificate from a signer:
# join: https://signer.example:7410
# join-token-file: /etc/plimsoll/join-token
dir: /var/lib/plimsoll/agent
# The cell's name, as `plimsoll cell init` was given it, and its replicas.
store: local=/run/plimsoll-store/store.sock
# store: eu-1=store-a.example:7401,store-b.example:7401,store-c.example:7401
# For a daemon that runs as another user, who must be in the group:
# listen: /run/plimsoll-agent/agent.sock
# socket-group: plimsoll-append
# For a machine that is thrown away once it has shut down:
# retire-on-exit: true
# tls-dir: /etc/plimsoll/tls/host
