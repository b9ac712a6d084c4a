"""Good and bad input to an agent, and requests and settings that must be refused."""

import json
import time

from blackbox.connection import LEVEL
from blackbox.probes.probe import Probe, event, new_sandbox
from blackbox.records import PROBE_TENANT, Record, rfc3339

DAY = 86400  # the default --max-late
MISTAKES: list[Record] = [
    {"type": "bogus"},
    {"tenant": ""},
    {"colour": "red"},
    {"time": "2027-01-04T10:00:00"},
    {"values": {"vcpu_milli": -1}},
    {"values": {"n": 1.5}},
    {"values": {"n": str(2**63)}},
    {"type": "claim", "sizes": {"gpu": -1}},
    {"type": "claim", "sizes": {"lease_ms": 1}},
]
EXCESSES: list[Record] = [
    {"labels": {"big": "x" * 2**16}},
    {"values": {f"v{i}": 1 for i in range(257)}},
    {"labels": {f"l{i}": "x" for i in range(257)}},
]


class Inputs(Probe):
    faults = [
        "old_times",
        "fresh_times",
        "cloud_events",
        "files",
        "bad_events",
        "other_cell",
        "roles",
        "pages",
        "settings",
    ]

    def old_times(self) -> None:
        self.epoch(self.host())
        for case, age in ("a time within --max-late", DAY - 60), ("a time past --max-late", DAY + 60):
            sandbox, at = new_sandbox(), rfc3339(int((time.time() - age) * 1e6))
            self.saw(case, self.append(event(sandbox, time=at, values={"n": 1})), sandbox=sandbox, at=at)

    def fresh_times(self) -> None:
        self.epoch(self.host())
        for _ in range(10):
            at = time.time() - self.rng.uniform(0, 0.2)
            reply = self.append(event(new_sandbox(), time=rfc3339(int(at * 1e6))))
            if time.time() - at < 0.25:  # the default --grace
                self.saw("a time within --grace", reply, at=rfc3339(int(at * 1e6)))

    def cloud_events(self) -> None:
        self.epoch(self.host())
        for mode in "structured", "batch", "binary":
            sandbox = new_sandbox()
            data = {"sandbox": sandbox, "values": {"n": 7}}
            head = {"specversion": "1.0", "id": sandbox, "source": "/d", "type": "x.y.reap", "subject": PROBE_TENANT}
            body, headers = {
                "structured": (head | {"data": data}, {"Content_Type": "application/cloudevents+json"}),
                "batch": ([head | {"data": data}], {"Content_Type": "application/cloudevents-batch+json"}),
                "binary": (data, {"Content_Type": "application/json"} | {"ce_" + k: v for k, v in head.items()}),
            }[mode]
            replies = [self.append(body, **headers) for _ in range(2)]
            replies.append(self.append(event(sandbox, id="/d " + sandbox, values={"n": 7})))
            self.saw("a CloudEvent, sent three times", sandbox=sandbox, mode=mode, replies=replies)

    def files(self) -> None:
        self.epoch(self.host())
        append = ["append", "--agent=" + self.n.path(self.h + ".sock"), f"--resume-dir={self.n.data}/resume"]
        flaws: dict[str, Record] = {"a good file": {}, "a file with a mistake": self.rng.choice(MISTAKES)}
        for case, last in flaws.items():
            sandbox = new_sandbox()
            events = [event(sandbox, i) for i in range(299)] + [event(sandbox, 299) | last]
            self.saw(case, self.command(*append, stdin="\n".join(map(json.dumps, events))), sandbox=sandbox)

    def bad_events(self) -> None:
        self.epoch(self.host())
        for case, flaws in ("an invalid event", MISTAKES), ("an oversized event", EXCESSES):
            for flaw in flaws:
                sandbox = new_sandbox()
                self.saw(case, self.append([event(sandbox), event(sandbox, 1) | flaw]), sandbox=sandbox)
        sandbox, values = new_sandbox(), {"a": 2**63 - 1, "b": -(2**63), "c": 2**53 + 1, "d": str(2**53)}
        self.saw("64-bit values", self.append(event(sandbox, values=values)), sandbox=sandbox, values=values)

    def other_cell(self) -> None:
        theirs = Inputs(self.fleet, 1 - self.cell).ask("GET", "/v1/watermark")["cursor"]
        self.saw("another cell's cursor", self.ask("GET", f"/v1/events?level={LEVEL}&limit=1&cursor={theirs}"))

    def roles(self) -> None:
        position = {"cursor": self.ask("GET", "/v1/watermark")["cursor"]}
        changes: list[tuple[str, str, object]] = [
            ("POST", "/v1/hosts/h2/1/fence", {}),
            ("POST", "/v1/hosts/h2/1/lost", {"reason": "a test"}),
            ("POST", "/v1/cell/upgrade", None),
            ("PUT", "/v1/readers/biller-a", position),
            ("DELETE", "/v1/readers/biller-a", None),
        ]
        reads = [("GET", path, None) for path in ("/v1/events?limit=1", "/v1/watermark", "/v1/windows", "/v1/readers")]
        for name, requests in ("watcher", changes), ("h1", [*changes, *reads]):
            for method, path, body in requests:
                self.saw("a request beyond a role", self.ask(method, path, body, name), name=name, path=path)

    def pages(self) -> None:
        page = {"Origin": "https://other.invalid", "Sec_Fetch_Site": "cross-site"}
        self.saw("another site's request", self.ask("POST", "/v1/cell/upgrade", None, "ops", **page))

    def settings(self) -> None:
        """With --check-config, nothing listens or connects."""
        folder, port = f"{self.fleet.root}/data/unused", self.fleet.args.port + 40
        agent = ["agent", "--host=h1", "--dir=" + folder, self.store(), "--check-config"]
        store = ["store", "--dir=" + folder, f"--advertise=127.0.0.1:{port}", "--check-config"]
        for service in agent, store:
            self.saw("no TLS off loopback", self.command(*service, f"--listen=0.0.0.0:{port}"))
            self.saw("no TLS, with --insecure", self.command(*service, f"--listen=0.0.0.0:{port}", "--insecure"))
        url = f"--db=postgres://me:s3cret%zz@127.0.0.1:{port}/x"
        self.saw("a bad URL with a password", self.command("tally", url, self.store(), "--check-config"))
        for mistake in "--tenant=", "--from=", "--no-such-flag":
            self.saw("wrong usage", self.command("bills", "--db=" + self.fleet.nodes["lite"].db, mistake))
        self.saw("a command that fails", self.command("bills", f"--db={folder}.db"))
