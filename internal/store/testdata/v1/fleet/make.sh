#!/usr/bin/env bash
# Made the files beside it, with release 0.1.0 as $1. They are never made again.
set -euo pipefail
plimsoll=$1 store=127.77.0.1:7400 nowhere=127.77.0.1:1
declare -A pid
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
up() { "$plimsoll" agent --host "${1%%-*}" --dir "$1" --store "$2" "${@:3}" & pid[$1]=$!; sleep 2; }
down() { kill "${pid[$1]}"; wait "${pid[$1]}"; }
save() { for n in "${@:2}"; do echo "{\"type\":\"renew\",\"tenant\":\"t\",\"sandbox\":\"$1-$n\"}"; done | "$plimsoll" append --agent "$1"; sleep 1.5; }
away() { up "$1" $nowhere; save "$@"; down "$1"; }

"$plimsoll" store --dir replica --listen $store --max-bytes 1MiB --retain 1000000h & pid[store]=$!
"$plimsoll" cell init --store $store --name old --window 1s
for host in waiting lost forked rejoined diverged; do up $host $store; save $host 1 2; down $host; done

away waiting 3 4

away lost 3 4
"$plimsoll" host declare-lost lost --epoch 1 --reason test --yes --store $store

# A copy has gone on as epoch 2, and the original has gone past the branch.
cp -r forked forked-copy
for copy in forked-copy forked; do up $copy $store; save $copy 3; down $copy; away $copy 4; done

up rejoined $store
"$plimsoll" host retire rejoined --store $store
down rejoined
up rejoined $store --rejoin; save rejoined 3; down rejoined
away rejoined 4

# A backup is restored in place, and has saved other events under the same seqs. It has not reached the store since.
cp -r diverged backup
up diverged $store; save diverged 3; down diverged
rm diverged/*.seg; cp backup/* diverged; rm -r backup
away diverged 4 5

down store
