/** The parts that need no Plimsoll process. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import os from "node:os";
import { type TestContext, test } from "node:test";
import {
  Agent,
  Appender,
  Cell,
  type Change,
  checkChange,
  digest,
  fromJSON,
  fromMicros,
  micros,
  now,
  type Step,
  Tracker,
  toJSON,
} from "../src/index.js";
import { type Key, keyOf, Outbox, type Round } from "../src/outbox.js";

const quiet = { warn() {}, error() {} };
const changeAt = (sandbox: string, step: Step, time: bigint): Change => ({
  tenant: "t",
  sandbox,
  step,
  at: fromMicros(time),
  vcpu_milli: 1,
});

/** Starts a server that gives every request the same answer, and returns its address. */
async function answering(t: TestContext, status: number, reply: unknown, cell = "7"): Promise<string> {
  const server = createServer((_, response) => response.writeHead(status, { "Plimsoll-Cell": cell }).end(JSON.stringify(reply)));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const refusing = (t: TestContext, status: number, code: string) => answering(t, status, { error: { code, message: `because of ${code}` } });

test("integers stay exact in JSON, and text stays text", () => {
  const label = 'a": 12345678901234567890, \\';
  const text = toJSON({ big: [2n ** 63n - 1n, -(2n ** 100n)], safe: 2 ** 53 - 1, fraction: 0.12345678901234568, label, no: undefined });
  assert.deepEqual(fromJSON(text), {
    big: [`${2n ** 63n - 1n}`, `${-(2n ** 100n)}`],
    safe: 2 ** 53 - 1,
    fraction: 0.12345678901234568,
    label,
  });
});

test("the digest is that of the manual's example", () => {
  const events = [
    { host: "h1", epoch: 1, seq: 2n, time: "2027-01-04T11:00:00.9+01:00" },
    { host: "rack-7.example", epoch: 12, seq: 5_000_000_000n, time: "2027-01-04T10:59:59.999999999Z" },
  ];
  assert.equal(digest(events, "44d3188927e9350d"), "1b35b931c8a4db2e");
});

test("a change's mistakes are named", () => {
  const mistakes: [object, RegExp][] = [
    [{ at: "2027-01-04T10:00:00" }, /time zone/],
    [{ at: "2027-02-30T10:00:00Z" }, /RFC 3339/],
    [{ step: "pause" }, /not a step/],
    [{ vcpu_milli: undefined }, /size/],
    [{ vcpu_milli: -1 }, /negative/],
    [{ memoryMib: 512 }, /no field "memoryMib"/],
    [{ meters: { egress: 2 ** 53 } }, /bigint/],
    [{ meters: { egress: 2n ** 63n } }, /64 bits/],
    [{ meters: { egress: 0.5 } }, /whole number/],
    [{ meters: new Map([["egress", 1]]) }, /plain object/],
    [{ labels: { attempt: 1 } }, /must be text/],
    [{ sandbox: "caf\udce9" }, /Unicode/],
    [{ labels: { long: "я".repeat(33_000) } }, /64 KiB/],
  ];
  for (const [mistake, message] of mistakes) assert.throws(() => checkChange({ ...changeAt("sb", "start", 1n), ...mistake }), message);
});

test("now never gives one time twice, and follows a step of the clock", (t) => {
  const times = Array.from({ length: 20_000 }, () => now().at);
  assert.deepEqual([...new Set(times)].sort(), times);
  const stepped = Date.now() - 3_600_000;
  t.mock.method(Date, "now", () => stepped);
  assert.equal(micros(now().at) / 1000n, BigInt(stepped));
});

test("the uptime is the kernel's boot-time clock", () => {
  const script = "import time; print(time.clock_gettime_ns(time.CLOCK_BOOTTIME))";
  const kernels = () => BigInt(execFileSync("python3", ["-c", script], { encoding: "utf8" }));
  const before = kernels();
  const elapsed = BigInt(now().uptime?.elapsed_ns ?? 0);
  assert(before - 10_000_000n <= elapsed && elapsed <= kernels());
});

test("there is no uptime where a container shows its own age, and the uptime counts a suspension", (t) => {
  const real = os.uptime;
  const uptime = t.mock.method(os, "uptime", () => 0.5);
  assert.equal(now().uptime, undefined);
  uptime.mock.mockImplementation(() => real() + 3600);
  const before = os.uptime();
  const seconds = Number(now().uptime?.elapsed_ns) / 1e9;
  assert(before - 0.001 <= seconds && seconds <= os.uptime() + 0.011);
});

test("a reader passes over replicas that are empty, or have deleted what another retains", async (t) => {
  const empty = await answering(t, 200, { cursor: "of no cell" }, "0");
  const expired = await refusing(t, 410, "cursor_expired");
  const proxy = await answering(t, 502, "bad gateway");
  const serving = await answering(t, 200, { cursor: "served" });
  assert.equal((await new Cell([empty, expired, proxy, serving]).watermark()).cursor, "served");
  await assert.rejects(new Cell([expired, proxy], { patienceMs: 200 }).watermark(), { code: "cursor_expired" });
  await assert.rejects(new Cell([empty, proxy], { patienceMs: 200 }).watermark(), { code: "unavailable" });
  await assert.rejects(new Cell([proxy]).watermark({ signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
  assert.throws(() => new Cell([`http://${serving}`]), /not a host:port/);
});

test("a window that does not match its manifest is refused", async (t) => {
  const everyReply = { window_seconds: 1, events: [], notices: [], done: true, sealed: true, digest: "0000000000000001", losses: [] };
  await assert.rejects(new Cell([await answering(t, 200, everyReply)]).window(new Date()), { code: "conflict" });
});

test("a tracker refuses an older agent, and at level 1 queues and names the cause", async (t) => {
  await assert.rejects(Tracker.start(new Agent(await refusing(t, 404, "not_found")), { logger: quiet }), /upgrade the agent/);
  const tracker = await Tracker.start(new Agent(await refusing(t, 409, "level")), { logger: quiet });
  await assert.rejects(tracker.record(changeAt("sb", "start", 1n), { timeoutMs: 10 }), { code: "timeout", message: /because of level/ });
  await assert.rejects(tracker.close({ timeoutMs: 0 }), { code: "timeout" });
  await assert.rejects(tracker.record(changeAt("sb", "end", 2n)), { code: "closed" });
});

test("an appender refuses what it could not repeat exactly", async (t) => {
  const appender = new Appender(new Agent(await answering(t, 200, { saved: [] })));
  // @ts-expect-error The types refuse it too.
  await assert.rejects(appender.append([{ id: "mine", type: "usage", tenant: "t" }]), /needs a time/);
  await assert.rejects(appender.append([{ type: "usage", tenant: "t", values: { tokens: 2 ** 60 } }]), /bigint/);
});

/** Plays a seeded story to an Outbox, with a model in place of the agent. */
function play(seed: number, outbox: Outbox): void {
  let state = seed;
  const pick = <Item>(items: Item[]) => {
    state = (state * 48271) % 2147483647;
    return items[state % items.length] as Item;
  };
  const running = new Set<Key>(); // in truth
  const saved = new Map<Key, Change>(); // the last change that the agent has
  for (let tick = 1; tick < 200; tick++) {
    const time = BigInt(tick);
    const action = pick(["change", "ask", "ask", "send", "restart"]);
    if (action === "change") {
      const sandbox = pick(["a", "b", "c", "d"]);
      const key = keyOf({ tenant: "t", sandbox });
      const step = pick<Step>(running.has(key) ? ["resize", "end"] : ["start"]);
      running[step === "end" ? "delete" : "add"](key);
      outbox.record(changeAt(sandbox, step, time), tick, time);
    } else if (action === "ask") {
      const { round, keys } = outbox.beginRound(tick, time, 10);
      assert.deepEqual(new Set(keys), running, "alive is asked about the running sandboxes");
      outbox.endRound(round, new Map(keys.map((key) => [key, true])));
      const waiting = [...outbox.rounds].flatMap((each) => Outbox.prototype.answers.call(outbox, each));
      assert.deepEqual(waiting.map(([key]) => key).sort(), [...running].sort(), "each has its last yes waiting, and no other");
    } else if (action === "restart") {
      const last = new Map(outbox.history().map((entry) => [entry.key, entry.change.step]));
      assert.deepEqual(new Set([...last.keys()].filter((key) => last.get(key) !== "end")), running, "the history has what runs");
    } else {
      const entries = [...outbox.queue];
      for (const entry of entries) saved.set(entry.key, entry.change);
      const stopped = entries.map((entry) => entry.key).filter((key) => saved.get(key)?.step === "end");
      outbox.settle(entries, stopped, tick);
      for (const round of outbox.rounds) {
        for (const [key] of outbox.answers(round)) assert(micros(saved.get(key)?.at ?? "") < round.time, "no answer is stale");
      }
      outbox.rounds.clear();
    }
  }
}

function playAll(kind: typeof Outbox): void {
  for (let seed = 1; seed <= 200; seed++) play(seed, new kind(1, [], 0n));
}

test("an outbox keeps only what the agent needs, and a planted bug is caught", () => {
  class SendsStaleAnswers extends Outbox {
    override answers(round: Round): [Key, boolean][] {
      return [...round.answers];
    }
  }
  playAll(Outbox);
  assert.throws(() => playAll(SendsStaleAnswers), /stale/);
});

test("an outage keeps the last yes before the first no", () => {
  const start = changeAt("sb", "start", 0n);
  const outbox = new Outbox(1, [start], 0n);
  outbox.started([]);
  for (const [tick, alive] of [true, true, false, false, true, true].entries()) {
    outbox.endRound(outbox.beginRound(tick, BigInt(tick), 10).round, [[keyOf(start), alive]]);
  }
  const waiting = [...outbox.rounds].map((round) => `${round.time} ${outbox.answers(round)[0]?.[1]}`);
  assert.deepEqual(waiting, ["1 true", "2 false", "5 true"]);
});
