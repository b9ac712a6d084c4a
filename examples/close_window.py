#!/usr/bin/env python3
"""Saves three events, pages until their window is complete, and checks it against its manifest.

    plimsoll up &
    python3 examples/close_window.py --agent 127.0.0.1:7400 --store 127.0.0.1:7401,127.0.0.1:7402
"""

import argparse
import collections
import datetime
import hashlib
import http.client
import json
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from typing import Any

EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc)
MICROSECOND = datetime.timedelta(microseconds=1)


def call(addrs: list[str], path: str, body: object = None) -> Any:
    """Tries each address in turn, for a minute, while they are down or answer 503."""
    data = None if body is None else json.dumps(body).encode()
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        for addr in addrs:
            try:
                with urllib.request.urlopen(f"http://{addr}{path}", data, timeout=10) as reply:
                    return json.load(reply)
            except urllib.error.HTTPError as refusal:
                problem = json.load(refusal)["error"]["message"]
                if refusal.code != 503:
                    sys.exit(problem)
            except (OSError, http.client.HTTPException) as failure:
                problem = f"{addr}: {failure}"
        time.sleep(0.2)
    sys.exit(problem)


def micros(text: str) -> int:
    return (datetime.datetime.fromisoformat(text.replace("Z", "+00:00")) - EPOCH) // MICROSECOND


def term(event: dict[str, Any]) -> int:
    """What one event adds to its window's digest."""
    key = int.from_bytes(hashlib.sha256(f"{event['host']}/{event['epoch']}".encode()).digest()[:8], "big")
    x: int = (key + int(event["seq"]) * 0x9E3779B97F4A7C15) % 2**64 ^ micros(event["time"])
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--agent", default="127.0.0.1:7400")
    parser.add_argument("--store", default="127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403")
    args = parser.parse_args()
    store = args.store.split(",")

    # The ids make it safe for call to send the request again.
    sandbox = str(uuid.uuid4())
    events = [{"id": f"{sandbox}-{kind}", "type": kind, "tenant": "acme", "sandbox": sandbox} for kind in ("claim", "renew", "reap")]
    saved = micros(call([args.agent], "/v1/events", events)["saved"][0]["time"])

    length = call(store, "/v1/status")["window_seconds"] * 1_000_000
    start = saved - saved % length
    window = "/v1/windows/" + (EPOCH + start * MICROSECOND).strftime("%Y-%m-%dT%H:%M:%SZ")

    by_tenant: collections.Counter[str] = collections.Counter()
    digest = 0
    moved: list[dict[str, Any]] = []
    cursor, watermark = call(store, window)["from_cursor"], 0
    while watermark < start + length:
        page = call(store, "/v1/events?" + urllib.parse.urlencode({"cursor": cursor, "limit": 10000, "wait": "5s", "level": 4}))
        for event in page["events"]:
            if start <= micros(event["time"]) < start + length:
                by_tenant[event["tenant"]] += 1
                digest = (digest + term(event)) % 2**64
                if event.get("reported_time"):
                    moved.append({name: event[name] for name in ("tenant", "sandbox", "type", "time", "reported_time")})
        cursor, watermark = page["cursor"], micros(page["watermark"])

    manifest = call(store, window)
    if not manifest["sealed"] or (int(manifest["events"]), manifest["digest"]) != (sum(by_tenant.values()), f"{digest:016x}"):
        sys.exit(f"read {by_tenant} with digest {digest:016x}, but the manifest is {manifest}")
    if len(moved) != int(manifest["moved"]):
        sys.exit(f"read {len(moved)} moved events, but the manifest is {manifest}")
    # A moved event happened at its reported_time, so a real biller may owe an adjustment for a closed window.
    print(json.dumps({"closed": manifest["start"], "events": by_tenant, "digest": manifest["digest"], "losses": manifest["losses"], "moved": moved}))


if __name__ == "__main__":
    main()
