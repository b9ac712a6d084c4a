#!/usr/bin/env bash
# Made the files beside it, with release 0.2.0 as $1. They are never made again.
# The replica has packed segments with catalogs, wide events, a reader, and hosts with and without grants.
set -euo pipefail
plimsoll=$1 store=127.0.0.1:14900 work=$(mktemp -d)
declare -A pid
trap 'kill $(jobs -p) 2>/dev/null || true; rm -r "$work"' EXIT
up() { "$plimsoll" agent --host "$1" --dir "$work/$1" --store $store "${@:2}" & pid[$1]=$!; sleep 2; }
down() { kill "${pid[$1]}"; wait "${pid[$1]}"; }
save() { echo "{\"type\":\"$2\",\"tenant\":\"$3\",\"sandbox\":\"$4\",\"values\":{\"egress\":$5},\"labels\":{\"template\":\"py\"${6-}}}" | "$plimsoll" append --agent "$work/$1" >/dev/null; }
get() { curl -fsS "http://$store$1"; }

"$plimsoll" store --dir replica --listen $store --witness-dir "$work/witness" --max-bytes 1MiB --retain 1000000h & pid[store]=$!
"$plimsoll" cell init --store $store --name second --window 5s
curl -fsS -X PUT -d '{}' http://$store/v1/readers/biller
up granted --grants; up plain; up retired
wide=$(for i in $(seq 250); do printf ',"k%d":"v"' "$i"; done)
for tenant in acme bolt; do save granted claim $tenant "$tenant-0" 0; done
for i in $(seq 160); do
  save granted renew acme acme-0 "$i"; save plain renew core "core-$((i % 3))" "$i"; save retired renew core gone "$i"
  if ((i % 40 == 0)); then save plain renew core wide "$i" "$wide"; fi
done
"$plimsoll" host retire retired --force --store $store
down granted; sleep 8; down plain; down retired
sleep 12 # for packing, catalogs and a checkpoint

paths=(/v1/hosts /v1/readers "/v1/events?limit=1000" "/v1/events?limit=1000&tenant=bolt" "/v1/events?limit=1000&sandbox=wide")
paths+=(/v1/watermark "/v1/watermark?tenant=acme" "/v1/watermark?tenant=core")
for start in $(get /v1/windows | jq -r '.windows[] | select(.sealed) | .start'); do paths+=("/v1/windows/$start"); done
# What follows the end of the log, or the connections, is left out.
for path in "${paths[@]}"; do
  get "$path" | jq -c --arg path "$path" '{($path): (if .events | type == "array" then {events} elif .watermark then {watermark} else . end)}'
done | jq -cs add >answers.json
down store
