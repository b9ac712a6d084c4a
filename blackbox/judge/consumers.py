"""What the followers and receivers of the bills were given, against the bills as printed at the end."""

import collections
import decimal
import json

from blackbox import account
from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.judge.check import Check
from blackbox.judge.closing import lasting
from blackbox.judge.lines import amounts, differences
from blackbox.records import Record, clock, micros, rfc3339


class Consumer:
    """Does as the manual says: it charges each id once, and invoices a window when told that the window is whole."""

    def __init__(self, check: Check, line: str) -> None:
        self.check, self.line = check, line
        self.charged: dict[str, Record] = {}
        self.invoiced: dict[int, set[int]] = collections.defaultdict(set)  # windows' starts, by partition
        self.newest: dict[str, str] = {}  # each tenant's newest window
        self.final = {micros(w["window_start"]): w for w in check.printed("biller-a", "window")}

    def complain(self, complaint: str, *evidence: object) -> None:
        self.check.bad[f"{self.line}: {complaint}"].append(evidence)

    def row(self, row: Record, partition: int = 0, in_order: bool = True) -> bool:
        """Takes a row, and says whether it is a repeat."""
        if row["id"] in self.charged:
            self.check.count[self.line + " repeats"] += 1
            if lasting(row) != lasting(self.charged[row["id"]]):
                self.complain("an id came again with other amounts", self.charged[row["id"]], row)
            return True
        self.check.count[self.line + " rows"] += 1
        self.charged[row["id"]] = row
        if micros(row["window_start"]) in self.invoiced[partition]:
            self.complain("a row came after its window", row)
        if in_order:
            if row["window_start"] < self.newest.get(row["tenant"], ""):
                self.complain("a tenant's rows are out of order", row)
            self.newest[row["tenant"]] = row["window_start"]
        return False

    def window(self, window: Record, partition: int = 0) -> None:
        start = micros(window["window_start"])
        self.check.count[self.line + " windows"] += 1
        if not window.get("refused"):
            self.invoiced[partition].add(start)
        if start in self.final and not lasting(self.final[start]).items() <= window.items():
            self.complain("a window differs from the printed one", window, self.final[start])

    def settle(self, partitions: int = 1) -> None:
        """Requires every window of the load, and for each invoiced window exactly the printed rows and lines."""
        whole = set(self.final).intersection(*(self.invoiced[p] for p in range(partitions)))
        due_through = max([self.check.last_time * 1e6, *whole])
        for start in sorted(self.final.keys() - whole):
            if start <= due_through:
                self.complain("a window never came", rfc3339(start))

        def invoiced(rows: list[Record]) -> list[Record]:
            return [r for r in rows if micros(r["window_start"]) in whole]

        def counts(rows: list[Record]) -> list[tuple[str, str, int]]:
            return sorted((r["window_start"], r["tenant"], r["events"]) for r in rows if not r.get("part"))

        rows, printed = invoiced(list(self.charged.values())), invoiced(self.check.printed("biller-a", "row"))
        if counts(rows) != counts(printed):
            self.complain("the rows are not the printed rows", sorted(set(counts(rows)) ^ set(counts(printed)))[:5])
        lines = [line | {k: r[k] for k in ("tenant", "window_start")} for r in rows for line in r["lines"]]
        wrong = differences(amounts(rows, False), amounts(printed, False))
        wrong += differences(amounts(lines, True), amounts(invoiced(self.check.printed("biller-a", "line")), True))
        for difference in wrong:
            self.complain("an amount differs from the printed one", difference)


def judge_stream(check: Check, name: str) -> None:
    """`GET /v1/bills` or `bills --follow`."""
    consumer, last_end = Consumer(check, name), None
    for r in check.gathered(name):
        if r["k"] == "err" and r["s"] not in (NOT_SENT, NO_REPLY, 503):
            consumer.complain("a good cursor was refused", clock(r["t0"]), r)
        elif r["k"] == "ended" and (r["printed"] or "dial error" not in r["said"]):
            consumer.complain("the command ended by itself", clock(r["t1"]), r["said"])
        elif r["k"] == "page":
            check.count[name + " pages that said behind"] += bool(r.get("behind"))
            if "limit" in r and max(len(r["rows"]), len(r["windows"])) > r["limit"] * (not r["behind"]):
                consumer.complain("a page is too long", clock(r["t0"]), r["limit"], r["behind"])
            for row in r["rows"]:
                start = micros(row["window_start"])
                if consumer.row(row) and (
                    start in consumer.invoiced[0] or not any(t < r["t1"] for t in check.failovers)
                ):
                    consumer.complain("a row came again needlessly", clock(r["t1"]), row)
            for window in r["windows"]:
                if last_end not in (None, window["window_start"]):
                    consumer.complain("a window was repeated or skipped", last_end, window)
                last_end = window["window_end"]
                consumer.window(window)
    consumer.settle()


def take_event(consumer: Consumer, event: Record, partition: int = 0, in_order: bool = True) -> bool:
    """Takes a CloudEvent, and says whether it repeats a row."""
    data = event["data"]
    if event["type"] == "plimsoll.window.closed":
        consumer.window(data, partition)
        return False
    if (event["type"], event["id"], event["subject"], event["time"][:19]) != (
        "plimsoll.bill",
        data["id"],
        data["tenant"],
        data["window_start"][:19],
    ):
        consumer.complain("an event's envelope is not that of its row", event)
    return consumer.row(data, partition, in_order)


def judge_webhook(check: Check) -> None:
    consumer = Consumer(check, "webhook")
    kept = set()  # the ids of rows that were refused alone, which may come after newer rows
    for r in check.gathered("webhook"):
        check.count[f"webhook requests that got {r['s']}"] += 1
        if not r["signed"]:
            consumer.complain("a request is not signed", clock(r["t"]))
        if r["bytes"] > 96 * 1024 and len(r["events"]) > 1:
            consumer.complain("a request is too large", clock(r["t"]), r["bytes"])
        if r["s"] == 422 and len(r["events"]) == 1:
            kept.add(r["events"][0]["id"])
        elif r["s"] == 200:
            for event in r["events"]:
                take_event(consumer, event, in_order=event["id"] not in kept)
    consumer.settle()


def judge_kafka(check: Check) -> None:
    """The place commits with the rows, so only a failover of the database may repeat a row."""
    consumer = Consumer(check, "kafka")
    partitions: dict[str, int] = {}
    for r in check.gathered("kafka"):
        event, partition = json.loads(r["payload"]), r["partition"]
        if (
            r["key"] != event["data"].get("tenant")
            or r["key"]
            and partitions.setdefault(r["key"], partition) != partition
        ):
            consumer.complain("a record has the wrong key or partition", r)
        if take_event(consumer, event, partition):
            if not check.failovers or micros(event["data"]["window_start"]) in consumer.invoiced[partition]:
                consumer.complain("a row came again needlessly", r)
    consumer.settle(partitions=3)


def judge_stripe(check: Check) -> None:
    """Each customer's meters have exactly its tenants' lines, dated in the last second of each window of the load."""
    due: collections.Counter[tuple[str, str, int]] = collections.Counter()
    sent = due.copy()
    for line in check.printed("biller-a", "line"):
        for meter, amount in account.millionths(line).items():
            due[account.customer(line["tenant"]), meter, micros(line["window_end"]) // 10**6 - 1] += amount
    for r in check.gathered("stripe"):
        check.count["stripe meter events"] += 1
        form = {k: values[0] for k, values in r["Form"].items()}
        sent[form["payload[stripe_customer_id]"], form["event_name"], int(form["timestamp"])] += int(
            decimal.Decimal(form["payload[value]"]) * 10**6
        )
    for at, got, billed in sorted(differences(sent, due)):
        if at[2] < check.last_time + check.width / 1e6:
            check.bad["stripe: a meter differs from the bills"].append((*at[:2], clock(at[2]), got, billed))


def judge_consumers(check: Check) -> None:
    judge_stream(check, "stream")
    judge_stream(check, "follow")
    judge_webhook(check)
    judge_kafka(check)
    judge_stripe(check)
