/** The Tracker against real agents, which the tests kill. */

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Agent, type Change, fromMicros, micros, now, type Step, Tracker, type TrackerOptions } from "../src/index.js";
import { address, eventually, Lab, type Service, sum } from "./lab.js";

const LEASE_MS = 600;
const lab = new Lab();
after(() => lab.close());

/** One host, whose name is also its tenant's. */
class Host {
  readonly logged: string[] = [];
  readonly trackers: Tracker[] = [];

  constructor(
    readonly tenant: string,
    readonly agent: Agent,
    readonly service: Service,
  ) {}

  async track(options: Partial<TrackerOptions> = {}): Promise<Tracker> {
    const log = (message: string) => this.logged.push(message);
    const tracker = await Tracker.start(this.agent, { running: [], leaseMs: LEASE_MS, logger: { warn: log, error: log }, ...options });
    this.trackers.push(tracker);
    return tracker;
  }

  change(step: Step, more: Partial<Change> = {}): Change {
    return { tenant: this.tenant, sandbox: "sb", step, vcpu_milli: 1000, ...now(), ...more };
  }

  async awaitRenew(): Promise<void> {
    const { at } = now();
    const listed = () => this.agent.listing().catch(() => undefined);
    await eventually(async () => (await listed())?.sandboxes.some(({ time }) => time > at) ?? false);
  }

  async billedMicros(): Promise<bigint> {
    return sum((await lab.bills(this.tenant)).map((row) => row.running_us));
  }
}

function hostTest(title: string, tenant: string, flags: string[], run: (host: Host, t: TestContext) => Promise<void>): void {
  test(title, (t) =>
    lab.withAgent(tenant, flags, async (agent, service) => {
      const host = new Host(tenant, agent, service);
      await run(host, t).finally(() => Promise.allSettled(host.trackers.map((tracker) => tracker.close())));
    }),
  );
}

hostTest(
  "under TLS, a new tracker fences the old, and the list keeps a sandbox with no history running",
  "fence",
  ["--listen", address(4)],
  async (host) => {
    const old = await host.track();
    const start = host.change("start");
    await old.record(start);
    const next = await host.track({ running: [start], alive: async ({ sandbox }) => sandbox === start.sandbox });
    await assert.rejects(old.record(host.change("end")), { code: "fenced" });
    await host.awaitRenew();
    await host.service.kill();
    await sleep(2 * LEASE_MS);
    host.service.start();
    await host.awaitRenew();
    const end = host.change("end");
    await next.record(end);
    assert.equal(await host.billedMicros(), micros(end.at) - micros(start.at));
  },
);

hostTest("bug 5321: an end as of now charges no absence, though the agent is down", "absence", [], async (host) => {
  const first = await host.track({ alive: () => false });
  const start = host.change("start");
  await first.record(start);
  await first.close();
  await eventually(async () => micros(now().at) - micros(start.at) > 2000n * BigInt(LEASE_MS));
  const second = await host.track({ history: [start] });
  await host.service.kill();
  const saved = second.record(host.change("end"));
  host.service.start();
  await saved;
  assert.equal(await host.billedMicros(), 0n);
});

hostTest("a long history goes in parts, and its sandboxes run on until a list leaves them out", "parts", [], async (host) => {
  const history = Array.from({ length: 100 }, (_, i) => host.change("start", { sandbox: `${i}${"x".repeat(50_000)}` }));
  await (await host.track({ history, running: history, leaseMs: 30_000 })).close();
  await (await host.track({ running: history, leaseMs: 30_000 })).close();
  await (await host.track({ running: history, leaseMs: 30_000 })).record({ ...host.change("resize"), sandbox: history[0]?.sandbox ?? "" });
  await host.track({ alive: () => true });
  assert.deepEqual((await host.agent.listing()).sandboxes, []);
});

hostTest("refusals and old changes that are given again during an outage change nothing", "again", [], async (host) => {
  const tracker = await host.track();
  const [start, pause, wake] = [host.change("start", { sizes: { gpu: 2 } }), host.change("hibernate"), host.change("wake")];
  for (const change of [start, pause, wake]) await tracker.record(change);
  await host.service.kill();
  const ancient = host.change("start", { sandbox: "old", at: fromMicros(micros(start.at) - 200_000_000_000n), uptime: undefined });
  const refused = assert.rejects(tracker.record(ancient), { code: "invalid" });
  await assert.rejects(tracker.record(pause, { timeoutMs: LEASE_MS }), { code: "timeout" });
  host.service.start();
  await refused;
  await host.awaitRenew();
  const end = host.change("end");
  await tracker.record(end);
  const ran = micros(pause.at) - micros(start.at) + micros(end.at) - micros(wake.at);
  const rows = await lab.bills(host.tenant);
  assert.deepEqual([sum(rows.map((row) => row.running_us)), sum(rows.map((row) => row.sizes_us.gpu))], [ran, 2n * ran]);
});

hostTest("changes by a clock that the agent never saw are billed at their true times", "clock", [], async (host, t) => {
  const tracker = await host.track();
  await host.service.kill();
  const trueNow = Date.now;
  const slow = t.mock.method(Date, "now", () => trueNow() - 30_000);
  await sleep(200);
  const withUptime = host.change("start");
  await sleep(1500);
  slow.mock.restore();
  const starts = [withUptime, { ...withUptime, sandbox: "deduced", uptime: undefined }];
  const recorded = Promise.all(starts.map((start) => tracker.record(start)));
  host.service.start();
  await recorded;
  const end = host.change("end");
  await Promise.all(starts.map(({ sandbox }) => tracker.record({ ...end, sandbox })));
  const error = (await host.billedMicros()) - 2n * (micros(end.at) - micros(withUptime.at) - 30_000_000n);
  assert(Math.abs(Number(error)) < 100_000, `the bill is off by ${error} microseconds`);
});

hostTest("the start fails for a sandbox that nothing knows, and for a history that the agent refuses", "fails", [], async (host) => {
  await assert.rejects(host.track({ running: [{ tenant: host.tenant, sandbox: "stranger" }] }), /stranger/);
  const meter = host.change("meter", { id: "a", dimensions: {}, meters: { calls: 1 } });
  await (await host.track()).record(meter);
  await assert.rejects(host.track({ history: [{ ...meter, meters: { calls: 2 } }] }), /history's meter of/);
});

hostTest("trackers of two names share an agent", "names", [], async (host) => {
  const ours = await host.track();
  const start = host.change("start");
  await ours.record(start);
  const theirs = await host.track({ name: "collector" });
  await assert.rejects(theirs.record(host.change("adopt")), { code: "taken" });
  await host.awaitRenew();
  const end = host.change("end");
  await ours.record(end);
  assert.equal(await host.billedMicros(), micros(end.at) - micros(start.at));
});

hostTest("bug 3000: a restart within one second needs ids", "second", [], async (host) => {
  const tracker = await host.track();
  const at = fromMicros((micros(now().at) / 1_000_000n) * 1_000_000n);
  const record = (sandbox: string, step: Step, id?: string) => tracker.record(host.change(step, { sandbox, id, at, uptime: undefined }));
  await Promise.all([record("unnamed", "start"), record("unnamed", "end"), record("sb", "start", "1"), record("sb", "end", "2")]);
  await assert.rejects(record("unnamed", "start"), { code: "id_conflict" });
  await host.service.kill();
  host.service.start();
  await record("sb", "start", "3");
  await host.awaitRenew();
  const end = host.change("end");
  await tracker.record(end);
  assert.equal(await host.billedMicros(), micros(end.at) - micros(at));
});

hostTest("20,000 sandboxes are billed exactly although the agent is killed in each wave of changes", "load", [], async (host, t) => {
  const tracker = await host.track({ leaseMs: 6000, alive: () => true });
  const count = 20_000;
  let ran = 0n;
  for (const step of ["start", "meter", "end"] as const) {
    const began = performance.now();
    // The meters are all one sandbox's and all equal, so only their ids tell them apart.
    const meter = { ...now(), sandbox: "0", meters: { calls: 1 }, dimensions: {} };
    const fields = (i: number) => (step === "meter" ? { ...meter, id: `${i}` } : { sandbox: `${i}` });
    const changes = Array.from({ length: count }, (_, i) => host.change(step, fields(i)));
    const recorded = changes.map((change) => tracker.record(change));
    await recorded[count / 4];
    await host.service.kill();
    host.service.start();
    await Promise.all(recorded);
    ran += { start: -1n, meter: 0n, end: 1n }[step] * sum(changes.map(({ at }) => micros(at)));
    t.diagnostic(`${count} changes of the step ${step} took ${Math.round(performance.now() - began)} ms`);
  }
  const rows = await lab.bills(host.tenant);
  assert.deepEqual([sum(rows.map((row) => row.running_us)), sum(rows.map((row) => row.values.calls))], [ran, BigInt(count)]);
});

hostTest("bug 1085: equal meters that a Date has dated count once for each id", "dated", [], async (host) => {
  const tracker = await host.track();
  const meter = (id: string): Change => {
    return { tenant: host.tenant, sandbox: "sb", step: "meter", at: new Date().toISOString(), meters: { calls: 1 }, dimensions: {}, id };
  };
  const meters = Array.from({ length: 2000 }, (_, i) => meter(`${i}`));
  await Promise.all([...meters, ...meters.slice(0, 10)].map((change) => tracker.record(change)));
  assert.equal(sum((await lab.bills(host.tenant)).map((row) => row.values.calls)), 2000n);
});

hostTest("bug 2220: meters count once although a history has kept their times as floats", "floats", [], async (host) => {
  const second = new Date(Date.now() - 1000).toISOString().slice(0, 19);
  const [history, first] = [[] as Change[], await host.track()];
  for (let i = 0; i < 20; i++) {
    const fraction = `.${100_001 + 7 * i}`;
    const change = host.change("meter", { at: `${second}${fraction}Z`, meters: { calls: 1 }, dimensions: {}, id: `${i}` });
    await first.record(change);
    const float = Number(`${Date.parse(`${second}Z`) / 1000}${fraction}`);
    history.push({ ...change, at: `${second}${float.toFixed(9).slice(-10)}Z` });
  }
  await host.track({ history });
  assert.equal(sum((await lab.bills(host.tenant)).map((row) => row.values.calls ?? 0n)), 20n);
});

hostTest("bug 3400: a tracker resumes after more sandboxes have ended than its agent remembers", "drained", [], async (host) => {
  const tracker = await host.track({ leaseMs: 3_600_000 });
  const changes = [host.change("start")];
  await tracker.record(changes[0] as Change);
  await host.service.kill();
  changes.push(host.change("end"));
  for (let i = 0; i < 9000; i++) changes.push(host.change("start", { sandbox: `${i}` }), host.change("end", { sandbox: `${i}` }));
  const recorded = changes.slice(1).map((change) => tracker.record(change, { timeoutMs: 120_000 }));
  host.service.start();
  await Promise.all(recorded);
  assert.deepEqual((await host.agent.listing()).sandboxes, []);
  assert.equal(await host.billedMicros(), sum(changes.map(({ step, at }) => (step === "end" ? micros(at) : -micros(at)))));
});
