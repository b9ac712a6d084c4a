/** The parts that need no Plimsoll process. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { EventEmitter, once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import os from "node:os";
import { type TestContext, test } from "node:test";
import { checkedCopy } from "../src/change.js";
import { bootId } from "../src/clocks.js";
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
  PlimsollError,
  type Step,
  Tracker,
  toJSON,
} from "../src/index.js";
import { type Entry, type Key, keyOf, Outbox } from "../src/outbox.js";
import { Schedule } from "../src/schedule.js";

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
    [{ meters: { egress: 1 }, dimensions: {} }, /needs an id/],
    [{ meters: { egress: 1 }, id: "a" }, /and dimensions/],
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

test("bug 5035: the uptime leaves out the offsets of its time namespace", () => {
  const script = `
    const fs = require("node:fs");
    const [read, exists] = [fs.readFileSync, fs.existsSync];
    const isOffsets = (path) => String(path).endsWith("timens_offsets");
    fs.existsSync = (path) => isOffsets(path) || exists(path);
    fs.readFileSync = (path, ...rest) => (isOffsets(path) ? "monotonic  -60 0\\nboottime  -3601 500000000\\n" : read(path, ...rest));
    const { now } = require(${JSON.stringify(require.resolve("../src/clocks.js"))});
    console.log(String(now().uptime.elapsed_ns));`;
  const own = () => BigInt(now().uptime?.elapsed_ns ?? 0);
  const before = own();
  const elapsed = BigInt(execFileSync(process.execPath, ["-e", script], { encoding: "utf8" })) - 3_600_500_000_000n;
  assert(before - 20_000_000n <= elapsed && elapsed <= own() + 20_000_000n);
});

test("bug 2355: an appender gives its uptime only with its own time", async (t) => {
  const agent = new Agent("/no/agent");
  const append = t.mock.method(agent, "append", async () => []);
  const event = { type: "usage", tenant: "t" } as const;
  await new Appender(agent).append([event, { ...event, time: now().at }, { ...event, hold: "h" }]);
  const bootIds = append.mock.calls[0]?.arguments[0]?.map(({ uptime }) => uptime?.boot_id);
  assert.deepEqual(bootIds, [bootId, undefined, undefined]);
});

test("bug 3401: each answer has an uptime if the agent has this kernel", async (t) => {
  for (const bootId of [now().uptime?.boot_id, "another"]) {
    const requests = new EventEmitter();
    const noSent = once(requests, "2");
    const dated: boolean[] = [];
    const agent = fakeAgent(t, ({ time, uptime }) => time && requests.emit(`${dated.push(uptime !== undefined)}`), bootId);
    const tracker = await Tracker.start(agent, { running: [{ tenant: "t", sandbox: "sb" }], alive: () => false, leaseMs: 300 });
    await noSent;
    await tracker.close();
    assert.deepEqual(dated, [bootId !== "another", bootId !== "another"]);
  }
});

// The suspension that this test feigns leaves the later tests with no uptime.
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
  const serving = await answering(t, 200, { cursor: "served", cell: "c" });
  assert.equal((await new Cell([empty, expired, proxy, serving], { name: "c" }).watermark()).cursor, "served");
  await assert.rejects(new Cell([expired, proxy], { patienceMs: 200 }).watermark(), { code: "cursor_expired" });
  await assert.rejects(new Cell([empty, proxy], { patienceMs: 200 }).watermark(), { code: "unavailable" });
  await assert.rejects(new Cell([proxy]).watermark({ signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
  assert.throws(() => new Cell([`http://${serving}`]), /not a host:port/);
});

test("bug 2428: a stray that answers first is not read", async (t) => {
  const stray = await answering(t, 200, { cursor: "stray", cell: "other" }, "9");
  const own = await answering(t, 200, { cursor: "own", cell: "c", replicas: ["/no/such.sock"] });
  for (const cell of [new Cell([stray, "/no/such.sock", own]), new Cell([stray, own], { name: "c" })]) {
    assert.equal((await cell.watermark()).cursor, "own");
  }
  await assert.rejects(new Cell([stray, own], { patienceMs: 300 }).watermark(), /give Cell the cell's name/);
  await assert.rejects(new Cell([stray], { name: "c", patienceMs: 0 }).watermark(), /other, not to c/);
});

test("a window that does not match its manifest is refused", async (t) => {
  const everyReply = { window_seconds: 1, events: [], notices: [], done: true, sealed: true, digest: "0000000000000001", losses: [] };
  await assert.rejects(new Cell([await answering(t, 200, everyReply)]).window(new Date()), { code: "conflict" });
});

test("a tracker refuses an older agent, and at level 1 queues and names the cause", async (t) => {
  const options = { running: [], logger: quiet };
  const released = await answering(t, 400, { error: { code: "invalid", message: 'unknown field "running"' } });
  for (const older of [released, await refusing(t, 404, "not_found")]) {
    await assert.rejects(Tracker.start(new Agent(older), options), /upgrade the agent/);
  }
  const tracker = await Tracker.start(new Agent(await refusing(t, 409, "level")), options);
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
  const recorded = new Map<Key, bigint>(); // the time of its last change
  const adopts = (key: Key) => [...outbox.queue].filter((entry) => entry.key === key && entry.change.step === "adopt").length;
  for (let tick = 1; tick < 200; tick++) {
    const time = BigInt(tick);
    const action = pick(["change", "ask", "ask", "send", "restart"]);
    if (action === "change") {
      const sandbox = pick(["a", "b", "c", "d"]);
      const key = keyOf({ tenant: "t", sandbox });
      const step = pick<Step>(running.has(key) ? ["resize", "end", "adopt"] : ["start"]);
      running[step === "end" ? "delete" : "add"](key);
      outbox.record(changeAt(sandbox, step, time), tick, time);
      recorded.set(key, time);
    } else if (action === "ask") {
      const { round, keys } = outbox.beginRound(time, outbox.takeDue(tick, 10));
      assert.deepEqual(new Set(keys), running, "alive is asked about the running sandboxes");
      outbox.endRound(round, new Map(keys.map((key) => [key, true])));
      const waiting = [...outbox.rounds].flatMap((each) => [...each.answers].filter(([key]) => each.time > (recorded.get(key) ?? 0n)));
      assert.deepEqual(waiting.map(([key]) => key).sort(), [...running].sort(), "each has its last yes waiting, and no other");
      for (const [key, since] of recorded) {
        const earlier = [...outbox.rounds].filter((each) => each.time <= since && each.answers.has(key));
        assert(earlier.length <= adopts(key), "an earlier yes waits only before an adopt");
      }
    } else if (action === "restart") {
      const waiting = [...outbox.queue].filter((entry) => !outbox.ready().includes(entry));
      const last = new Map([...outbox.history(), ...waiting].map((entry) => [entry.key, entry.change.step]));
      assert.deepEqual(new Set([...last.keys()].filter((key) => last.get(key) !== "end")), running, "the history has what runs");
      for (const entry of outbox.queue) assert(outbox.history().includes(entry) || adopts(entry.key), "only an adopt holds any back");
      const given = new Map(outbox.history().map((entry) => [entry.key, entry.change.step]));
      for (const [key, step] of given) assert(step === "end" || outbox.running().includes(key), "a run of the history is unnamed");
      for (const key of outbox.running()) assert(given.has(key), "a name is unknown to the history");
      for (const key of outbox.running()) assert.notEqual(given.get(key), "end", "a sandbox that the history ends is named");
    } else {
      while (outbox.queue.size || outbox.rounds.size) {
        const entries = outbox.ready();
        for (const entry of entries) saved.set(entry.key, entry.change);
        const stopped = entries.map((entry) => entry.key).filter((key) => saved.get(key)?.step === "end");
        outbox.settle(entries, stopped, tick);
        const [round] = outbox.rounds;
        if (!round) continue;
        for (const key of round.answers.keys()) assert(micros(saved.get(key)?.at ?? "") < round.time, "no answer is stale");
        outbox.rounds.delete(round);
      }
    }
  }
}

function playAll(kind: typeof Outbox): void {
  for (let seed = 1; seed <= 200; seed++) play(seed, new kind(1, [], [], 0, 0n));
}

test("an outbox keeps only what the agent needs, and a planted bug is caught", () => {
  class SendsChangesFirst extends Outbox {
    override ready(): Entry[] {
      return [...this.queue];
    }
  }
  class NamesNone extends Outbox {
    override running(): Key[] {
      return [];
    }
  }
  playAll(Outbox);
  assert.throws(() => playAll(NamesNone), /unnamed/);
  assert.throws(() => playAll(SendsChangesFirst), /stale/);
});

/** Plays one word a tick to a running sandbox, and returns the order in which an agent that comes back hears of them. */
function sentAfterOutage(story: string): string {
  const start = changeAt("sb", "start", 0n);
  const outbox = new Outbox(1, [start], [keyOf(start)], 0, 0n);
  outbox.rounds.clear();
  outbox.started([]);
  for (const [tick, word] of story.split(" ").entries()) {
    if (word === "yes" || word === "no") outbox.endRound(outbox.beginRound(BigInt(tick), []).round, [[keyOf(start), word === "yes"]]);
    else outbox.record(changeAt("sb", word as Step, BigInt(tick)), tick, BigInt(tick));
  }
  const sent: string[] = [];
  while (outbox.queue.size || outbox.rounds.size) {
    sent.push(...outbox.ready().map(({ change, at }) => `${change.step} ${at}`));
    outbox.settle(outbox.ready(), [], 0);
    const [round] = outbox.rounds;
    if (!round) continue;
    sent.push(`${round.answers.get(keyOf(start)) ? "yes" : "no"} ${round.time}`);
    outbox.rounds.delete(round);
  }
  return sent.join(", ");
}

test("bug 2200: an outage keeps the yes on either side of the first no", () => {
  assert.equal(sentAfterOutage("yes yes no no yes yes yes"), "yes 1, no 2, yes 4, yes 6");
});

test("bug 2009: a change follows the answers before it", () => {
  assert.equal(sentAfterOutage("yes yes no start meter yes"), "meter 4, yes 1, no 2, start 3, yes 5");
  assert.equal(sentAfterOutage("yes yes start yes no end"), "yes 1, start 2, yes 3, no 4, end 5");
  assert.equal(sentAfterOutage("yes resize yes end"), "resize 1, end 3");
});

test("bug 2005: a history has nothing of an earlier life", () => {
  const outbox = new Outbox(1, [], [], 0, 0n);
  for (const [tick, step] of (["start", "hibernate", "start", "hibernate", "wake"] as const).entries()) {
    const change = { ...changeAt("sb", step, BigInt(tick)), ...(tick ? {} : { sizes: { gpu: 8 }, dimensions: { tier: "gpu" } }) };
    outbox.settle([outbox.record(change, tick, BigInt(tick))], step === "hibernate" ? [keyOf(change)] : [], tick);
  }
  assert.deepEqual(
    outbox.history().map(({ change }) => change.step),
    ["wake"],
  );
});

test("bug 2211: a change that was sent twice leaves no gap in the history", () => {
  const outbox = new Outbox(1, [], [], 0, 0n);
  const steps: Step[] = ["start", "resize", "hibernate", "wake", "hibernate"];
  const entries = steps.map((step) => outbox.record(changeAt("sb", step, 0n), 0, 0n));
  for (const [index, entry] of entries.entries()) entry.outdated = [1, 2, 4].includes(index); // only the last was given again by the daemon
  outbox.settle(entries, [], 0);
  assert.deepEqual(outbox.history(), entries.slice(0, 4));
});

test("bug 5542: a late end of an earlier run leaves the sandbox running", () => {
  const outbox = new Outbox(1, [], [], 0, 0n);
  for (const change of [changeAt("sb", "start", 0n), changeAt("sb", "start", 2n), changeAt("sb", "end", 1n)]) {
    outbox.settle([outbox.record(change, 3, 3n)], [], 3);
  }
  assert.equal(outbox.running().length, 1);
});

test("bug 5321: an end waits for the yes that overrules the list", () => {
  const start = changeAt("sb", "start", 0n);
  const outbox = new Outbox(1, [start], [], 0, 0n);
  outbox.started([]);
  const { round } = outbox.beginRound(1n, outbox.takeDue(1, 10));
  outbox.endRound(round, [[keyOf(start), true]]);
  outbox.record(changeAt("sb", "end", 2n), 2, 2n);
  assert.deepEqual([outbox.ready(), outbox.running()], [[], [keyOf(start)]]);
});

test("bug 5321: a stop is unnamed only if nothing has shown a run since the list", () => {
  const isUnnamed = (at: bigint, { history = true, named = false, alive = false, first = [] as Change[] } = {}) => {
    const start = changeAt("sb", "start", 2n);
    const outbox = new Outbox(1, history ? [start] : [], named ? [keyOf(start)] : [], 0, 10n);
    outbox.started([]);
    const { round } = outbox.beginRound(11n, outbox.takeDue(1, 10));
    outbox.endRound(round, [[keyOf(start), alive]]);
    for (const change of first) outbox.record(change, 2, 20n);
    return outbox.record(changeAt("sb", "end", at), 2, 20n).unnamed;
  };
  const after = (step: Change["step"], at: bigint) => isUnnamed(20n, { first: [changeAt("sb", step, at)] });
  assert.deepEqual([isUnnamed(20n), after("start", 1n), after("resize", 3n)], [true, true, true]);
  assert.deepEqual([isUnnamed(9n), after("start", 9n), after("resize", 12n)], [false, false, false]);
  for (const shown of [{ history: false }, { named: true }, { alive: true }]) assert.equal(isUnnamed(20n, shown), false);
});

test("bug 5925: a change of the past does not say that an unnamed sandbox runs", () => {
  for (const id of ["", "1"]) {
    const start = { ...changeAt("sb", "start", 1n), id };
    for (const given of [start, changeAt("sb", "resize", 2n)]) {
      const outbox = new Outbox(1, [start], [], 0, 10n);
      outbox.started([]);
      const entry = outbox.record(given, 0, 10n);
      assert.deepEqual([outbox.mayRun(entry.key), outbox.running()], [false, []]);
      outbox.settle([entry], [], 0);
      assert.deepEqual([outbox.mayRun(entry.key), outbox.running()], [false, []]);
    }
  }
});

test("bug 5965: a start is known by its id though the history rounded it", () => {
  const outbox = new Outbox(1, [{ ...changeAt("sb", "start", 1n), id: "1" }], [], 0, 10n);
  outbox.started([]);
  const { key } = outbox.record({ ...changeAt("sb", "start", 2n), id: "1" }, 0, 10n);
  assert.deepEqual([outbox.mayRun(key), outbox.running()], [false, []]);
});

test("bug 5928: an old start stays out of the history however often it is given", () => {
  const outbox = new Outbox(1, [], [], 0, 0n);
  const start = changeAt("sb", "start", 1n);
  outbox.settle([outbox.record(start, 0, 9n), outbox.record(changeAt("sb", "end", 2n), 0, 9n)], [keyOf(start)], 0);
  for (let times = 0; times < 3; times++) {
    const again = outbox.record(start, 0, 9n);
    assert.deepEqual([outbox.history(), outbox.running()], [[], []]);
    again.outdated = true;
    outbox.settle([again], [again.key], 0);
  }
});

test("bug 5321: uptimes say whether a stop follows the list", () => {
  const isUnnamed = (elapsed_ns: bigint, at: bigint) => {
    const outbox = new Outbox(1, [changeAt("sb", "start", 2n)], [], 0, 10n, { boot_id: "b", elapsed_ns: 10n });
    return outbox.record({ ...changeAt("sb", "end", at), uptime: { boot_id: "b", elapsed_ns } }, 0, at).unnamed;
  };
  assert.deepEqual([isUnnamed(9n, 11n), isUnnamed(11n, 9n)], [false, true]);
});

test("the start asks at once only about what the list leaves out", () => {
  const [named, leftOut] = [changeAt("named", "start", 0n), changeAt("left out", "start", 0n)];
  const outbox = new Outbox(10, [named, leftOut], [keyOf(named)], 0, 0n);
  outbox.started([]);
  assert.deepEqual([outbox.takeDue(5, 10), outbox.takeDue(10, 10)], [[keyOf(leftOut)], [keyOf(named), keyOf(leftOut)]]);
});

test("sandboxes are due in a few sweeps, each within a period of its last", () => {
  const schedule = new Schedule(100, () => 0.5);
  const last = new Map<string, number>();
  const sweepsIn = [0, 0, 0];
  for (let now = 0; now < 1500; now++) {
    for (let i = 0; now < 250 && i < 10; i++) {
      schedule.add(`${now}-${i}`, now);
      last.set(`${now}-${i}`, now);
    }
    for (const key of now === 500 ? [...last.keys()].filter((key) => !key.endsWith("-0")) : []) {
      schedule.delete(key);
      last.delete(key);
    }
    const keys = schedule.take(now, 1000);
    for (const key of keys) {
      assert.ok(last.has(key));
      last.set(key, now);
    }
    assert.ok(Math.min(...last.values()) > now - 100, `a sandbox is overdue at ${now}`);
    if (keys.length) sweepsIn[Math.floor(now / 500)] = (sweepsIn[Math.floor(now / 500)] ?? 0) + 1;
  }
  assert.ok((sweepsIn[0] ?? 0) <= 15);
  assert.equal(sweepsIn[2], 5);
});

test("bug 3000: ids tell a new change from an old one of the same time", () => {
  const outbox = new Outbox(1, [], [], 0, 0n);
  const record = (step: Step, id: string) => outbox.record({ ...changeAt("sb", step, 0n), id }, 0, 0n);
  const start = record("start", "1");
  outbox.settle([start, record("end", "2")], [start.key], 0);
  record("start", "1");
  assert.deepEqual([outbox.history(), outbox.running()], [[], []]);
  const restart = record("start", "3");
  assert.deepEqual([outbox.history(), outbox.running()], [[restart], [start.key]]);
});

interface Body {
  running?: unknown[];
  time?: string;
  uptime?: unknown;
  alive?: unknown[];
  missing?: unknown[];
  history?: Change[];
  changes?: Change[];
}

/** Returns an agent that accepts every request of a tracker. By default it is on another kernel. */
function fakeAgent(t: TestContext, onRequest: (body: Body) => void, bootId = "another"): Agent {
  const agent = new Agent("/no/agent");
  t.mock.method(agent, "trackerCall", async (_method: string, _path: string, body: Body) => {
    onRequest(body);
    return { stopped: [], boot_id: bootId, max_late_ms: 1e15 };
  });
  return agent;
}

test("bug 1215: a yes is dated before the asking, and a no after it", async (t) => {
  const sent = { alive: [] as bigint[], missing: [] as bigint[] };
  const requests = new EventEmitter();
  const noSent = once(requests, "no");
  const agent = fakeAgent(t, (body) => {
    for (const list of ["alive", "missing"] as const) if (body.time && body[list]?.length) sent[list].push(micros(body.time));
    if (sent.missing.length) requests.emit("no");
  });
  const asked: bigint[] = [];
  const tracker = await Tracker.start(agent, {
    history: [changeAt("listed", "start", 1n), changeAt("ended", "start", 1n)],
    running: [],
    alive({ sandbox }) {
      asked.push(micros(now().at));
      return sandbox === "listed";
    },
  });
  await noSent;
  await tracker.close();
  const [[yes = 0n], [first = 0n, last = 0n], [no = 0n]] = [sent.alive, asked, sent.missing];
  assert.ok(0n < yes && yes < first && last <= no, `asked at ${asked}, with a yes of ${yes} and a no of ${no}`);
});

test("bug 2016: an uptime of another kernel is not sent", async (t) => {
  const sent: Change[] = [];
  const start = (sandbox: string) => ({ ...changeAt(sandbox, "start", 1n), at: now().at, uptime: { boot_id: "own", elapsed_ns: 7n } });
  const agent = fakeAgent(t, (body) => sent.push(...(body.history ?? body.changes ?? [])));
  const tracker = await Tracker.start(agent, { history: [start("a")], running: [] });
  await tracker.record(start("b"));
  await tracker.close();
  assert.deepEqual(
    sent.map(({ uptime }) => uptime),
    [undefined, undefined],
  );
});

test("bugs 2201 and 2239: only the list says what runs at the start", async (t) => {
  const named: unknown[] = [];
  const agent = fakeAgent(t, ({ running = [], alive = [], missing = [] }) => named.push(...running, ...alive, ...missing));
  const logs = new EventEmitter();
  const logged = once(logs, "logged");
  const alive = () => assert.fail("no such sandbox");
  const logger = { ...quiet, error: () => logs.emit("logged") };
  const tracker = await Tracker.start(agent, { history: [changeAt("sb", "start", 1n)], running: [], alive, logger });
  await logged;
  await tracker.close();
  await (await Tracker.start(agent, { running: [], alive: () => true })).close();
  assert.deepEqual(named, []);
});

test("bug 2501: the start renews what runs although alive never answers", async (t) => {
  const renewed: unknown[] = [];
  const agent = fakeAgent(t, ({ alive = [] }) => renewed.push(...alive));
  const running = Array.from({ length: 2500 }, (_, i) => ({ tenant: "t", sandbox: `${i}` }));
  const tracker = await Tracker.start(agent, { running, alive: () => new Promise(() => {}) });
  t.after(() => tracker.close());
  assert.deepEqual(renewed, running);
});

test("with no alive, only a listed sandbox is renewed", async (t) => {
  const renews = new EventEmitter();
  const renewed: unknown[] = [];
  const thrice = once(renews, "3");
  const agent = fakeAgent(t, ({ alive = [] }) => renews.emit(`${renewed.push(...alive)}`));
  const listed = { tenant: "t", sandbox: "listed" };
  const history = [changeAt("dead", "start", 1n), changeAt("listed", "start", 1n)];
  const tracker = await Tracker.start(agent, { history, running: [listed], leaseMs: 300 });
  t.after(() => tracker.close());
  await thrice;
  assert.deepEqual(renewed.slice(0, 3), [listed, listed, listed]);
});

test("the start needs the list, and a history with no invalid change", async (t) => {
  const agent = fakeAgent(t, () => {});
  // @ts-expect-error The types refuse it too.
  await assert.rejects(Tracker.start(agent, {}), /needs the option running/);
  const history = [{ ...changeAt("sb", "start", 1n), vcpu_milli: -1 }];
  await assert.rejects(Tracker.start(agent, { history, running: [] }), /history's start of .*"sb".*mend it.*negative/);
});

test("meters need an id and dimensions, except in a history", async (t) => {
  const sent: Change[] = [];
  const agent = fakeAgent(t, (body) => sent.push(...(body.history ?? body.changes ?? [])));
  const unnamed = { ...changeAt("sb", "meter", 1n), meters: { calls: 1 } };
  const tracker = await Tracker.start(agent, { history: [unnamed], running: [] });
  t.after(() => tracker.close());
  await assert.rejects(tracker.record(unnamed), /needs an id .* and dimensions/);
  await tracker.record({ ...unnamed, id: "a", dimensions: {} });
  assert.deepEqual(
    sent.map(({ id }) => id),
    [undefined, "a"],
  );
});

test("bug 2202: a socket that fails after its reply does not end the process", async (t) => {
  const sockets: Socket[] = [];
  const onSocket = (message: unknown) => sockets.push((message as { socket: Socket }).socket);
  subscribe("net.client.socket", onSocket);
  t.after(() => unsubscribe("net.client.socket", onSocket));
  const refused = new Agent(await refusing(t, 503, "unavailable")).append([{ type: "usage", tenant: "t" }]);
  await assert.rejects(refused, { code: "unavailable" });
  assert.equal(sockets.length, 1);
  for (let i = 0; i < 2; i++) sockets[0]?.emit("error", new Error("write EPIPE")); // throws if nothing listens
});

test("bug 2203: an append keeps to its timeout while every socket is in use", async (t) => {
  const server = createServer(() => {});
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const agent = new Agent(`127.0.0.1:${(server.address() as AddressInfo).port}`);
  const events = [{ type: "usage", tenant: "t" }] as const;
  const endings = Array.from({ length: 100 }, () => new AbortController());
  let ended = 0;
  const others = endings.map(({ signal }) => agent.append(events, { signal }).catch(() => ended++));
  await assert.rejects(new Appender(agent).append(events, { timeoutMs: 10 }), /within 10 ms/);
  assert.equal(ended, 0);
  for (const ending of endings) ending.abort();
  await Promise.all(others);
  server.closeAllConnections();
});

test("bug 2222: only a change that may be too old for its agent says how long it has waited", async (t) => {
  const realNow = performance.now.bind(performance);
  let ahead = 0;
  t.mock.method(performance, "now", () => realNow() + ahead);
  for (const max_late_ms of [1e15, 1]) {
    const agent = new Agent("/no/agent");
    const sent: { waited_ms?: number }[] = [];
    t.mock.method(agent, "trackerCall", async (_method: string, _path: string, body: { changes?: object[] }) => {
      sent.push(...(body.changes ?? []));
      if (!body.changes || sent.length > 1) return { stopped: [], max_late_ms };
      ahead += 120_000;
      throw new PlimsollError("unavailable", "the agent is away");
    });
    const tracker = await Tracker.start(agent, { running: [], logger: quiet });
    await tracker.record({ ...changeAt("sb", "meter", 1n), meters: { calls: 1 }, dimensions: {}, id: "a" });
    await tracker.close();
    assert.equal(sent.at(-1)?.waited_ms !== undefined, max_late_ms === 1);
  }
});

test("bug 2238: a history may keep an uptime as a float", () => {
  const history = [6.97, 2 ** 54].map((elapsed_ns) => ({ ...changeAt("sb", "meter", 1n), uptime: { boot_id: "b", elapsed_ns } }));
  const uptimes = history.map((change) => checkedCopy(change, { inHistory: true }).uptime?.elapsed_ns);
  assert.deepEqual(uptimes, [7n, 2n ** 54n]);
});

test("bug 2243: a search with only an end fails after retention", async (t) => {
  const server = createServer((request, response) => {
    const expired = request.url?.includes("from=1971");
    response.writeHead(expired ? 410 : 200, { "Plimsoll-Cell": "1", Connection: "close" });
    const page = { cursor: "c", events: [], notices: [], done: true };
    response.end(JSON.stringify(expired ? { error: { code: "cursor_expired", message: "deleted" } } : page));
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const cell = new Cell([`127.0.0.1:${(server.address() as AddressInfo).port}`]);
  await assert.rejects(cell.search({ to: new Date() }).next(), { code: "cursor_expired" });
});

test("bug 5424: many refusals do not each cost a whole request", async (t) => {
  let sent = 0;
  const agent = fakeAgent(t, ({ changes = [] }) => {
    sent += changes.length;
    const refused = changes.flatMap(({ sandbox }, index) => (Number(sandbox) % 2 ? [index + 1] : []));
    if (refused[0]) throw new PlimsollError("invalid", `${changes[refused[0] - 1]?.sandbox}`, { changes: refused });
  });
  const tracker = await Tracker.start(agent, { running: [], logger: { warn() {}, error() {} } });
  const numbers = Array.from({ length: 200 }, (_, number) => number);
  const answers = await Promise.all(numbers.map((n) => tracker.record(changeAt(`${n}`, "start", 1n)).catch(({ message }) => message)));
  await tracker.close();
  assert.deepEqual(
    answers,
    numbers.map((n) => (n % 2 ? `${n}` : undefined)),
  );
  assert.ok(sent <= 2 * numbers.length, `${sent} changes were sent`);
});
