#!/usr/bin/env bash
# Checks each model exhaustively, then removes one rule at a time and expects a violation.
# Needs spin and a C compiler.
#
#   model/check.sh               everything
#   model/check.sh trace RULE    a shortest run that breaks a promise once RULE is removed
#   model/check.sh size E L S    E events, times 0 to L, S batches in the network
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
sizes=("2 2 1" "3 1 1" "2 1 2")

# Each rule, the promise that must break without it, and the size if that is not the default.
rules=(
  "SYNC_BEFORE_HELLO P6"
  "ENROL_FIRST P5"
  "FLOOR_AT_W P4"
  "MOVE P5"
  "FLOOR_UNDER_HOLD UNMOVED"
  "BOUND_UNDER_BACKLOG P5"
  "BOUND_UNDER_UNSYNCED P5"
  "BOUND_UNDER_CEILING P5"
  "FLOOR_FROM_CEILING P5"
  "SYNC_BEFORE_REPLY P1"
  "SYNC_BEFORE_SHIP P1"
  "SYNC_AT_OPEN P1"
  "DEDUPE P1"
  "GAP_CHECK P1"
  "RISING_BOUND P4 -DSLOTS=2"
  "LANDING_WHILE_FENCED P1"
  "SEAL P5"
  "WAITING P5"
  "SYNC_BEFORE_SEAL P6"
  "SEAL_ACROSS_RESTART P6"
  "FILE_IDENTITY P1"
)

# The same for runs.pml.
runSizes=("-DFAULTS=2" "-DRECOVER=1 -DEVENTS=1" "-DRECOVER=1 -DFAULTS=0")
runRules=(
  "FRESH_RUN P1"
  "REFUSE_OVERLAP P1"
  "HAS_OWNERS_RUN P5"
  "HAS_ALL_LANDED P5"
  "CEILING_COVERS P5 -DLAST=2 -DFAULTS=0"
  "OWNER_IS_GONE P5"
  "CLOSED_EPOCH_OWES TOLD"
  "DEBT_EPOCH TOLD"
  "LEAVE_OUT_BILLED P7 -DRECOVER=1 -DFAULTS=1"
  "MOVE_UNBILLED P7 -DRECOVER=1 -DFAULTS=1"
)

# For clones.pml.
cloneRules=("COMPARE KEPT" "NAME_FROM_EVENT ONCE")

# For drops.pml.
dropRules=("WAIT_TO_LAND P11" "EPOCHS_MODE P11" "SAVED_LOCALLY P11" "CARRY_UNLIMITED P11" "ONE_LIFE P11" "ALL_LANDS_AGAIN OWED")

# And for grants.pml.
grantSizes=("-DEVENTS=2" "-DEVENTS=1 -DLAST=3")
grantRules=(
  "START_AT_FRONTIER P10 -DEVENTS=1"
  "ENROL_AT_FRONTIER P10 -DEVENTS=1"
  "WAIT_FOR_ALL P10 -DEVENTS=1"
  "MOVE_UP P10 -DEVENTS=1"
  "SYNC_START SAME -DEVENTS=1"
  "SYNC_RELEASE KEPT -DEVENTS=1"
  "RELEASE_AFTER_LANDING KEPT -DEVENTS=1"
  "BOUND_PAST_START KEPT -DEVENTS=1"
  "NEWEST_RELEASES KEPT -DEVENTS=1"
  "HIGHEST_PUBLISHED P10 -DEVENTS=1"
  "RESET_AT_RECOVERY KEPT -DEVENTS=1"
  "KEEP_START KEPT -DEVENTS=1"
  "TAKE_UP_AT_PUBLISHED P10 -DEVENTS=1"
  "SETTLED SAME -DEVENTS=1"
)

# And for cutoff.pml.
cutoffSizes=("-DEVENTS=2 -DLAST=3")
cutoffRules=(
  "DUE_AT_CUTOFF CUT"
  "DUE_FROM_LOG SAME"
  "KEEP_CUTOFF CUT"
  "REST ONCE"
  "TIME_COVERS_CLOSED ONCE"
  "NAME_RESENT ALL"
  "NAME_UNCONFIRMED ALL"
  "SKIP_RECORDED ONCE"
  "BY_NAME ONCE"
)

for tool in spin "${CC:=cc}"; do
  command -v "$tool" >/dev/null || { echo "$tool is missing; on Debian: apt-get install spin gcc" >&2; exit 1; }
done
order= # depth first
model=protocol.pml
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# search NAME CFLAGS SPINFLAGS... builds and runs a verifier, and stays in its directory.
search() {
  mkdir "$work/$1" && cd "$work/$1" && cp "$here/$model" . &&
    spin "${@:3}" -a "$model" >out 2>&1 &&
    $CC $2 -w -DSAFETY -DNOREDUCE -o pan pan.c >>out 2>&1 &&
    ./pan -m1000000 -w24 >>out 2>&1
}

holds() { exhaust "events=$1 times=$(($2 + 1)) batches=$3" -DEVENTS="$1" -DLAST="$2" -DSLOTS="$3"; }

# exhaust SIZE SPINFLAGS... expects every promise to hold.
exhaust() {
  local size=$1
  search "${size// /_}" "-O2 -DMEMLIM=16000" "${@:2}" || true
  # A search that was cut short, or a step that can never run, proves nothing.
  if grep -q 'errors: 0$' out && ! grep -E '\.pml:[0-9]+, state' out | grep -qv -- -end- && ! grep -qE 'too small|not completed' out; then
    printf 'ok    %-30s every promise holds in %s states\n' "$size" "$(awk '/states, stored/ {print $1}' out)"
  else
    echo "FAIL  $size" && cat out && return 1
  fi
}

breaks() {
  search "$1" "-O1 $order -DMEMLIM=4000" -DNO_"$1" -DONLY="$2" "${@:3}" || true
  if grep -q 'assertion violated' out && ! grep -q 'invalid array index' out; then
    printf 'ok    %-30s breaks %s\n' "without $1" "$2"
  else
    echo "FAIL  without $1, $2 still holds" && cat out && return 1
  fi
}

case "${1:-all} $#" in
"size 4") holds "${@:2}" ;;
"trace 2")
  for rule in "${rules[@]}" "${runRules[@]}" "${cloneRules[@]}" "${dropRules[@]}" "${grantRules[@]}" "${cutoffRules[@]}"; do
    read -r name promise size <<<"$rule"
    [ "$name" = "$2" ] || continue
    order=-DBFS
    [[ " ${rules[*]} " == *" $rule "* ]] || model=runs.pml
    [[ " ${grantRules[*]} " != *" $rule "* ]] || model=grants.pml
    [[ " ${cloneRules[*]} " != *" $rule "* ]] || model=clones.pml
    [[ " ${dropRules[*]} " != *" $rule "* ]] || model=drops.pml
    [[ " ${cutoffRules[*]} " != *" $rule "* ]] || model=cutoff.pml
    breaks $rule
    spin -DNO_"$name" -DONLY="$promise" $size -t -T "$model" | sed '/assertion violated/q'
    exit
  done
  echo "unknown rule $2; use one of: ${rules[*]%% *} ${runRules[*]%% *} ${cloneRules[*]%% *} ${dropRules[*]%% *} ${grantRules[*]%% *} ${cutoffRules[*]%% *}" >&2 && exit 2
  ;;
"all 0")
  start() {
    while [ "$(jobs -pr | wc -l)" -ge "$(nproc)" ]; do wait -n || true; done
    { "$@" || touch "$work/failed"; } &
  }
  for size in "${sizes[@]}"; do start holds $size; done
  for rule in "${rules[@]}"; do start breaks $rule; done
  model=runs.pml
  for size in "${runSizes[@]}"; do start exhaust "runs $size" $size; done
  for rule in "${runRules[@]}"; do start breaks $rule; done
  model=clones.pml
  start exhaust clones
  for rule in "${cloneRules[@]}"; do start breaks $rule; done
  model=drops.pml
  start exhaust drops
  for rule in "${dropRules[@]}"; do start breaks $rule; done
  model=grants.pml
  for size in "${grantSizes[@]}"; do start exhaust "grants $size" $size; done
  for rule in "${grantRules[@]}"; do start breaks $rule; done
  model=cutoff.pml
  for size in "${cutoffSizes[@]}"; do start exhaust "cutoff $size" $size; done
  for rule in "${cutoffRules[@]}"; do start breaks $rule; done
  wait
  [ ! -e "$work/failed" ]
  ;;
*) sed -n '2,7s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
