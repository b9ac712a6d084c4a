#!/usr/bin/env bash
# Made the files beside it, with release 0.6.0's program as $1, and that release's blackbox/standin as $2. They are never made again.
set -euo pipefail
plimsoll=$1 standin=$2 store=127.0.0.1:14930 work=$(mktemp -d)
export PLIMSOLL_INSECURE_LOOPBACK=true
declare -A pid
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$work"' EXIT
start() { "$plimsoll" "${@:2}" & pid[$1]=$!; }
stop() { for each; do kill "${pid[$each]}"; wait "${pid[$each]}"; done; }
agent() { start "$1" agent --host "$1" --dir "$work/$1" --listen "$work/$1.sock" --witness-dir "$work/witness" --store c=$store; sleep 1; }
use() { "$plimsoll" append --agent "$work/$1.sock" >/dev/null <<<"{\"type\":\"usage\",\"tenant\":\"$2\",\"values\":$3${4:-}}"; } # host, tenant, values
deliver() { start "$1" deliver --db "$work/bills.db" --state "$work/$1.db" "${@:2}"; }

cat >stripe.yaml <<'YAML'
customers: {t: cus_t, big: cus_big, wait: cus_wait}
meters:
  - {event_name: ktok, amount: values.tokens, unit: 1000, decimals: 0}
  - {event_name: images, amount: values.images, unit: 1}
YAML
"$standin" kafka 127.0.0.1:19092 "$work/broker" &
"$standin" stripe 127.0.0.1:12111 stripe.sent.jsonl ktok cus_t,cus_big 2000-01-01T00:00:00Z &
python3 - >webhook.sent.jsonl <<'PYTHON' &
import http.server, json
class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        sent = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        events = sent if isinstance(sent, list) else [sent]
        refused = any(e.get("subject") == "new" for e in events)
        for e in [] if refused else events:
            print(json.dumps(e), flush=True)
        self.send_response(422 if refused else 204)
        self.end_headers()
http.server.HTTPServer(("127.0.0.1", 12112), Receiver).serve_forever()
PYTHON
start store store --dir "$work/replica" --listen $store --witness-dir "$work/witness"
"$plimsoll" cell init --store $store --name c --window 2s
agent here; agent away
start tally tally --store c=$store --db "$work/bills.db" --close-at cutoff
sleep 2
echo sk_live_standin0secret >"$work/key"
echo whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY= >"$work/secret"
deliver stripe --to 'stripe:http://127.0.0.1:12111' --mapping stripe.yaml --secret-file "$work/key"
deliver kafka --to kafka://127.0.0.1:19092/bills --insecure
deliver webhook --to http://127.0.0.1:12112/ --secret-file "$work/secret"
use here t '{"tokens":1600,"images":3}'; use here big '{"tokens":6000}'; use here new '{"tokens":7000}'; use here wait '{"tokens":4000}'
stop away
sleep 4
use here t '{"tokens":2100}'
sleep 5
stop stripe kafka webhook # while a host is passed
agent away
use away t '{"tokens":3000}' ",\"time\":\"$(date -u -d '-5 sec' +%FT%TZ)\""
use here t '{"tokens":300}'; use here wait '{"tokens":3000}'
sleep 8
stop tally here away store

consume() { kcat -C -b 127.0.0.1:19092 -eq -X isolation.level=read_committed "$@"; }
consume -t bills >kafka.sent.jsonl
consume -t bills.plimsoll-place | grep '^{' | tail -1 | tr -d '\n' >kafka.place.json
for kind in stripe kafka webhook; do "$plimsoll" deliver list --state "$work/$kind.db" --json >$kind.listed.jsonl; done
for file in bills.db bills.db.deliveries stripe.db kafka.db webhook.db; do
  python3 -c "import sqlite3; sqlite3.connect('$work/$file').execute('pragma wal_checkpoint(truncate)')"
  gzip -n <"$work/$file" >$file.gz
done
