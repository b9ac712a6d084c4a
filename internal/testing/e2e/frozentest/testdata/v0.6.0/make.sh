#!/usr/bin/env bash
# Made the files beside it, with release 0.6.0's program as $1, its source as $2, and the URLs of two empty PostgreSQL
# databases as $3 and $4. They are never made again.
#
# The billers and the archiver stop halfway, with sandboxes running, asleep and closed by tenant. The cell goes on,
# and stops. The hosts then save events that have not landed. answers/ has what the release printed at the end.
# The billers of cutoff.* close at the cutoff. They are killed while two hosts are passed, and so leave a transcript.
# One host's late events were billed before that, and others' come after.
# The cell is of level 3. volumes/ is the replica of a second cell, whose traffic is packed into volumes.
set -euo pipefail
plimsoll=$1 postgres=$3 postgres2=$4 store=127.0.0.1:14930 work=$(mktemp -d)
export PLIMSOLL_INSECURE_LOOPBACK=true PYTHONPATH=$2/clients/python
declare -A pid
trap 'kill $(jobs -p) 2>/dev/null || true; rm -r "$work"' EXIT
start() { "$plimsoll" "${@:2}" & pid[$1]=$!; }
stop() { for each; do kill "${pid[$each]}"; wait "${pid[$each]}"; done; }
replica() { start store store --dir "$1" --listen $store --witness-dir "$work/witness" --max-bytes 1MiB --retain 1000000h; }
agent() { start "$1" agent --host "$1" --dir "hosts/$1" --listen "$work/$1.sock" --witness-dir "$work/witness" --store ${name:-sixth}=$store "${@:2}"; sleep 1.5; }
save() { # host, id, type, tenant, sandbox
  "$plimsoll" append --agent "$work/$1.sock" >/dev/null <<<"{\"id\":\"$1-$2\",\"type\":\"$3\",\"tenant\":\"$4\",\"sandbox\":\"$5\",
    \"values\":{\"egress\":7,\"lease_ms\":60000,\"memory_mib\":512,\"vcpu_milli\":2000},\"labels\":{\"template\":\"py\"}}"
}
traffic() { for i in $(seq "$1" "$2"); do save plain "$i" renew acme "a-$((i % 3))"; save local "$i" renew 'bölt' b-0; done; }
late() { # id: the host returns with what happened while it was passed
  agent late
  "$plimsoll" append --agent "$work/late.sock" >/dev/null <<<"{\"id\":\"$1\",\"type\":\"usage\",\"tenant\":\"acme\",
    \"time\":\"$(date -u -d '-14 sec' +%FT%TZ)\",\"values\":{\"tokens\":40}}"
}
billers() { # the folder of the SQLite files
  start sqlite tally --store sixth=$store --db "$1/bills.db" --by-tenant --second-db
  start postgres tally --store sixth=$store --db "$postgres" --by-tenant --second-db
  start sqlite2 tally --store sixth=$store --db "$1/cutoff.db" --close-at cutoff --second-db
  start postgres2 tally --store sixth=$store --db "$postgres2" --close-at cutoff --second-db
}
freeze() { # name, PostgreSQL's URL
  pg_dump --no-owner --inserts "$2" | sed -E '/^(\\|SET [^c]|SELECT pg_catalog.set_config)/d; s/public\.//g' | gzip -n >"$1.sql.gz"
  python3 -c "import sqlite3; sqlite3.connect('$work/$1.db').execute('pragma wal_checkpoint(truncate)')"
  gzip -n <"$work/$1.db" >"$1.db.gz"
}
sql() { python3 -c 'import sqlite3, sys; sqlite3.connect(sys.argv[1]).execute(sys.argv[2])' "$work/cutoff.db" "$1"; psql -qc "$2" "$postgres2"; }
listings() { for listing in --json --windows --adjustments; do "$plimsoll" bills --db "$1" --json $listing "${@:2}"; done; }

replica replica
"$plimsoll" cell init --store $store --name sixth --window 5s
curl -fsS -X PUT -d '{}' http://$store/v1/readers/keeper
billers "$work"
start archiver archive --store $store --to "file://$PWD/archive" --every 5s
agent plain; agent local --local-ids; agent granted --grants; agent tracked; agent retired; agent replaced
agent spot --ack landed; agent late
save late claim claim acme l-0
stop late
for i in 0 1 2; do save plain "claim-$i" claim acme "a-$i"; done
save plain nap claim acme napper; save plain nap-2 hibernate acme napper
save local claim claim 'bölt' b-0; save granted claim claim away g-0
save retired claim claim acme mover; save retired reap reap acme mover; save plain adopt adopt acme mover
save replaced claim claim acme r-0
"$plimsoll" append --agent "$work/spot.sock" >/dev/null <<'EVENTS'
{"id":"gpu","type":"claim","tenant":"spot","sandbox":"s-0","values":{"vcpu_milli":1000,"lease_ms":60000},"sizes":{"gpu":2},"dimensions":{"gpu_type":"h100"}}
{"id":"tokens","type":"usage","tenant":"spot","values":{"tokens":700},"dimensions":{"plan":"paid"}}
EVENTS
kill -STOP "${pid[spot]}"; sleep 9; kill -CONT "${pid[spot]}"; sleep 3 # the cell drops it, and it returns
save spot renew renew spot s-0
sleep 4
late first
"$plimsoll" host retire retired --store $store
stop retired replaced
rm -r hosts/replaced hosts/retired
"$plimsoll" host declare-lost replaced --epoch 1 --reason fire --yes --store $store
agent replaced
save replaced reap reap acme r-0
python3 - "$work/tracked.sock" <<'PYTHON' &
import sys, time
from datetime import UTC, datetime, timedelta
from plimsoll import Agent, Change, Name, Size, Tracker, now
tracker = Tracker(Agent(sys.argv[1]), [], running=[], name="pods", lease=timedelta(seconds=6))
def record(sandbox, step, ago=0, **more):
    tracker.record(Change(Name("core", sandbox), step, datetime.now(UTC) - timedelta(seconds=ago), **more))
for sandbox in ("t-0", "t-1", "t-2"):
    record(sandbox, "start", size=Size(vcpu_milli=1000, memory_mib=256))
record("t-3", "start", size=Size(vcpu_milli=1000), sizes={"gpu": 8}, dimensions={"region": "eu"})
at, uptime = now()
for tokens in (1, 10):
    tracker.record(Change(Name("core", "t-3"), "meter", at, meters={"tokens": tokens}, uptime=uptime, id=str(tokens), dimensions={}))
record("t-3", "meter", meters={"tokens": 100}, id="named", dimensions={"region": "eu"})
time.sleep(4)
record("t-3", "hibernate")
time.sleep(22)
record("t-3", "wake", size=Size(vcpu_milli=1000))
record("t-3", "meter", meters={"tokens": 1000}, id="after the wake", dimensions={})
record("t-1", "end", ago=18)
record("t-2", "resize", ago=17, size=Size(vcpu_milli=4000, memory_mib=256))
time.sleep(4)
tracker.close()
PYTHON
daemon=$!
traffic 1 50
stop granted late
sleep 14
until (($(date +%s) % 5 == 1)); do sleep 0.1; done
# A small state is saved at once after each close, and takes the transcript's place. So that save is refused.
sql "CREATE TRIGGER unsaved BEFORE INSERT ON checkpoints WHEN new.state NOT LIKE '%transcript%' BEGIN SELECT raise(ABORT, 'unsaved'); END" \
  "ALTER TABLE checkpoints ADD CONSTRAINT unsaved CHECK (state LIKE '%transcript%') NOT VALID"
traffic 51 60
sleep 5
kill -KILL "${pid[sqlite2]}" "${pid[postgres2]}"
sql "DROP TRIGGER unsaved" "ALTER TABLE checkpoints DROP CONSTRAINT unsaved"
stop sqlite postgres archiver
freeze bills "$postgres"
freeze cutoff "$postgres2"

late second
agent granted --grants
save plain wake wake acme napper; save plain reap reap acme a-2; save granted renew renew away g-0
traffic 61 80
wait $daemon
sleep 11
stop plain local granted tracked replaced spot late
rm -r hosts/late
sleep 12 # for packing, catalogs and a checkpoint
mkdir answers
"$plimsoll" read --store $store >answers/events.jsonl
"$plimsoll" windows --store $store --format jsonl | jq -c 'select(.sealed)' >answers/windows.jsonl
"$plimsoll" archive verify --to "file://$PWD/archive" --json >answers/archive.json
end=$(jq -rs '.[-1].end' answers/windows.jsonl)
stop store

cp -a replica "$work/replica"
replica "$work/replica"
billers "$work"
sleep 8
stop sqlite postgres sqlite2 postgres2 store
listings "$work/bills.db" >answers/bills.db.jsonl
listings "$postgres" >answers/bills.sql.jsonl
listings "$work/cutoff.db" --to "$end" >answers/cutoff.db.jsonl
listings "$postgres2" --to "$end" >answers/cutoff.sql.jsonl

agent plain; agent local --local-ids; agent granted --grants
traffic 201 203
save granted unlanded renew away g-0
stop plain local granted
for host in plain local granted tracked replaced spot; do "$plimsoll" journal dump --dir hosts/$host >answers/$host.jsonl; done

replica volumes
"$plimsoll" cell init --store $store --name wide --window 5s
name=wide agent wide
python3 - "$work/wide.sock" <<'PYTHON'
import hashlib, json, subprocess, sys, time
for seq in range(0, 2400, 20):
    names = [hashlib.sha512(b"%d" % ((seq + i) % 400)).hexdigest() for i in range(20)]
    events = [{"type": "renew", "tenant": "wide", "sandbox": name} for name in names]
    subprocess.run(["curl", "-fsSo/dev/null", "--unix-socket", sys.argv[1], "localhost/v1/events", "-d", json.dumps(events)], check=True)
    time.sleep(0.05)
PYTHON
sleep 2
stop wide
rm -r hosts/wide
sleep 12
"$plimsoll" read --store $store | jq -c '{seq, time, sandbox}' >answers/volumes.jsonl
stop store
