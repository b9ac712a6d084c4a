#!/usr/bin/env bash
# Builds the .deb, checks its units, and bills an event with its binary and with one from `go install`
# of this repository's last commit. It installs nothing. Needs Go, git, dpkg-deb and systemd-analyze.
# It listens on four ports from $PORT, which is 17400 by default.
set -euo pipefail
repo=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
up=
finish() {
	if [ -n "$up" ]; then kill "$up" && wait "$up"; fi || true
	rm -rf "$work"
}
trap finish EXIT
fail() { echo "packaging: $*" >&2 && exit 1; }
cd "$work"

# await FILE TEXT COMMAND... repeats the command until its output, kept in the file, has the text.
await() {
	local out=$1 text=$2
	shift 2
	for _ in $(seq 300); do
		if "$@" >"$out" 2>&1 && grep -q "$text" "$out"; then return; fi
		sleep 0.2
	done
	fail "$* never printed $text: $(cat "$out")"
}

bill_an_event() {
	local plimsoll=$1 data port=${PORT:-17400}
	data=$(mktemp -d -p "$work")
	"$plimsoll" --version
	"$plimsoll" up --dir "$data" --port "$port" --window 1s --allow-volatile >"$data/guide" 2>&1 &
	up=$!
	await out "Plimsoll is up" cat "$data/guide"
	echo '{"type":"claim","tenant":"acme","sandbox":"sb-1","values":{"vcpu_milli":2000}}' | "$plimsoll" append --agent "127.0.0.1:$port" --insecure
	await out "acme,0,1000000,2000000000," "$plimsoll" bills --db "$data/bills.db" --format csv
	await out '"plimsoll.bill"' "$plimsoll" deliver --db "$data/bills.db" --to "http://127.0.0.1:$port/" --dry-run
	kill "$up" && wait "$up"
	up=
}

echo "== the .deb"
DIST=$work "$repo/packaging/build-deb.sh"
dpkg-deb --extract plimsoll_*.deb root
if dpkg-deb --contents plimsoll_*.deb | grep -Ev '^(drwxr-xr-x|-rwxr-xr-x|-rw-r--r--|-rw-r-----) root/root'; then
	fail "those files have the wrong mode or owner"
fi
# Units depend on systemd's own targets.
cp /lib/systemd/system/*.target root/lib/systemd/system/
root/usr/bin/plimsoll certs ca --ca-dir signer-ca
root/usr/bin/plimsoll certs signer --ca-dir signer-ca --out root/etc/plimsoll/tls/signer
sed -i 's|: /etc|: root/etc|' root/etc/plimsoll/signer.yaml
for role in signer agent store tally rescue archive deliver; do
	unit=plimsoll-$role.service
	# An unknown key is only a warning, so any output counts as a failure.
	if ! said=$(systemd-analyze verify --root=root --man=no --recursive-errors=no "$unit" 2>&1) || [ -n "$said" ]; then
		fail "$unit: $said"
	fi
	if [ "$role" != rescue ]; then # whose program needs root
		systemd-analyze security --root=root --offline=true --threshold=20 "$unit" | tail -n 1
	fi
	read -ra words < <(sed -n 's|^ExecStart=||; T; s|/[ue]|root&|; s| /| root/|; p' "root/lib/systemd/system/$unit")
	to=file:///var/lib/plimsoll/archive
	if [ "$role" = deliver ]; then to=kafka://127.0.0.1:9092/bills; fi # the check connects to nothing
	PLIMSOLL_HOST=host-0001 PLIMSOLL_TO=$to PLIMSOLL_RUN=root/usr/share/plimsoll/rescue.sh "${words[@]}" --check-config
done
agent_unit=root/lib/systemd/system/plimsoll-agent.service
grep -q '^After=.*time-sync.target' "$agent_unit" || fail "the agent would start before the clock is set"
grep -qx 'RuntimeDirectoryPreserve=yes' "$agent_unit" || fail "a restart would break bind mounts of the agent's socket directory"
systemctl --root=root --quiet enable plimsoll-archive.service
[ -L root/etc/systemd/system/var-lib-plimsoll-archive.mount.wants/plimsoll-archive.service ] || fail "the archiver would stay down when its mount returned"
bill_an_event "$work/root/usr/bin/plimsoll"

echo "== go install"
# The module's address is pointed at this repository. Other modules come from the usual cache, which go.sum has vouched for.
module=$(go -C "$repo" list -m)
go -C "$repo" mod download
proxy=file://$(go env GOMODCACHE)/cache/download
GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$repo.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
	GOPRIVATE=$module GOPROXY=$proxy GOSUMDB=off GOMODCACHE=$work/modules GOBIN=$work/bin CGO_ENABLED=0 \
	go install -modcacherw -trimpath "$module/cmd/plimsoll@$(git -C "$repo" rev-parse HEAD)" 2> >(grep -v '^go: downloading' >&2)
bill_an_event "$work/bin/plimsoll"
echo "packaging: ok"
