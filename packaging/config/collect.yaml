# Flags of `plimsoll collect cgroup`. Check with: plimsoll collect cgroup --config /etc/plimsoll/collect.yaml --check-config
# Where the sandboxes' cgroups are. Any name in braces but these two is a dimension.
# path: /sys/fs/cgroup/sandboxes/{tenant}/{sandbox}
# The agent's directory, or its socket if agent.yaml sets `listen`.
agent: /var/lib/plimsoll/agent
state: /var/lib/plimsoll/collect
