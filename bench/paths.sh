#!/bin/bash
# Times a mass return between eleven network namespaces, as root, on one machine. Each pair has
# 20 MB/s and each takes in 60, which is a fifth of what we measured between real machines.
#
#   bench/paths.sh PLIMSOLL SCENARIO [SEED]
#
# Scenarios: plain, leader-killed, follower-dead, follower-slow, hosts-thin, disks-slow, five.
# With the scenario postgres, PLIMSOLL only makes the certificates, and BENCH names this module's program.
# TIMES=5 multiplies the caps and the load, to those of the real machines, and needs about 24 cores.
# WORKLOAD names a file to run in place of the scenario's, and LEAD_SECONDS is the time for writing its backlog.
set -eu
plimsoll=$(realpath "$1") scenario=$2 seed=${3:-$RANDOM} times=${TIMES:-1}
net=plimsoll$$ dir=$(mktemp -d -p /dev/shm) nodes=$(seq 0 10) replicas=3 faults='[]'
case $scenario in
plain | follower-slow | hosts-thin | postgres) ;;
leader-killed) faults='[{at: 7s, for: 20s, do: kill, target: leader}]' ;;
follower-dead) faults='[{at: 1s, for: 20s, do: kill, target: follower}]' ;;
disks-slow) faults='[{at: 1s, for: 20s, do: slow_disk, target: replicas, by: 100ms}]' ;;
five) replicas=5 ;;
*) echo "unknown scenario $scenario" >&2 && exit 2 ;;
esac

clean_up() {
	for name in $nodes switch; do
		ip netns pids "$net-$name" | xargs -r kill -9
		ip netns del "$net-$name"
	done
	rm -rf "$dir"
}
trap clean_up EXIT

address() { echo "10.99.0.$(($1 + 1))"; }
cap_intake() { tc -n "$net-switch" qdisc replace dev "v$1" root tbf rate "$2" burst 1mb latency 30ms; }

connect() {
	local node=$1 own=$net-$1
	ip netns add "$own"
	ip -n "$net-switch" link add "v$node" mtu 60000 type veth peer name wire mtu 60000 netns "$own"
	ip -n "$net-switch" link set "v$node" master switch up
	ip -n "$own" addr add "$(address "$node")/24" dev wire
	ip -n "$own" link set wire up
	ip -n "$own" link set lo up
	cap_intake "$node" $((480 * times))mbit
	if [ "$scenario" = hosts-thin ] && ((node == 10)); then # a sixth of the hosts share 5 MB/s
		tc -n "$own" qdisc add dev wire root tbf rate $((40 * times))mbit burst 256k latency 50ms
		return
	fi
	tc -n "$own" qdisc add dev wire root handle 1: htb
	for to in $(seq 0 $((replicas + 1))); do # the replicas, the biller and the checker
		tc -n "$own" class add dev wire parent 1: classid "1:$((to + 1))" htb rate $((160 * times))mbit burst 512k cburst 512k quantum 60000
		tc -n "$own" filter add dev wire parent 1: protocol ip u32 match ip dst "$(address "$to")" flowid "1:$((to + 1))"
	done
}

slow_a_follower() {
	"$plimsoll" certs issue --ca-dir "$dir/ca" --out "$dir/operator" operator bench >/dev/null
	for node in 0 1 2; do
		if ip netns exec "$net-3" curl -s --cacert "$dir/operator/ca.pem" --cert "$dir/operator/cert.pem" --key "$dir/operator/key.pem" \
			"https://$(address "$node"):$((7400 + node))/metrics" | grep -q '^plimsoll_store_leader 0'; then
			cap_intake "$node" $((60 * times))mbit
			return
		fi
	done
	echo "found no follower" >&2 && exit 1
}

ip netns add "$net-switch"
ip -n "$net-switch" link add name switch type bridge
ip -n "$net-switch" link set switch up
for node in $nodes; do connect "$node"; done

cat >"$dir/workload.yaml" <<END
name: paths
replicas: $replicas
hosts: 160
duration: 12s
window: 1h
rate: $((5000 * times))
lifetime: 90s
ids: uuid
labels: 4
backlog: {hosts: 100, span: 1h, rate_per_host: $((70 * times)), return_at: 2s}
host_zipf: 0.6
tenants: 5000
tenant_zipf: 1.1
sandboxes_per_host: 200
faults: $faults
END
"$plimsoll" certs ca --ca-dir "$dir/ca" >/dev/null
lead=${LEAD_SECONDS:-20} # in which the hosts write their backlogs
start=$(date -u -d "+$lead sec" +%FT%TZ)
shared=("${WORKLOAD:-$dir/workload.yaml}" --machines "$(seq -s, -f 10.99.0.%g 1 11)" --start "$start" --seed "$seed" --ca-dir "$dir/ca")
if [ "$scenario" = postgres ]; then
	chmod a+x "$dir" # the servers run as nobody
	for node in $nodes; do
		ip netns exec "$net-$node" "$BENCH" "${shared[@]}" --index "$node" --dir "$dir" --timeout "${TIMEOUT_SECONDS:-300}s" &
	done
	wait
	exit
fi
for node in $nodes; do
	GOMAXPROCS=$((times > 1 ? 8 : 4)) ip netns exec "$net-$node" timeout "${TIMEOUT_SECONDS:-300}" \
		"$plimsoll" sim "${shared[@]}" --index "$node" --tls --dir "$dir/$node" --record "$dir/$node.record" >/dev/null 2>&1 &
done
if [ "$scenario" = follower-slow ]; then
	sleep "$((lead - 1))"
	slow_a_follower
fi
wait
"$plimsoll" sim-merge "$dir"/*.record
