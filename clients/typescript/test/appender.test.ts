/** The Appender and the readers against a real cell, whose processes the tests kill. */

import assert from "node:assert/strict";
import { copyFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AppendError, Appender, Cell, type Event, micros, now, TlsDirectory } from "../src/index.js";
import { address, collect, eventually, Lab, sum } from "./lab.js";

const lab = new Lab();
after(() => lab.close());

const killCell = () => Promise.all(lab.replicas.map((replica) => replica.kill()));

function startCell(): void {
  for (const replica of lab.replicas) replica.start();
}

async function failureOf(append: Promise<unknown>): Promise<AppendError> {
  const failure = await append.catch((caught) => caught);
  assert(failure instanceof AppendError, `the append gave ${failure}`);
  return failure;
}

test("integers stay exact from an append to its window, bill and usage", () =>
  lab.withAgent("exact", [], async (agent) => {
    const tenant = "Zoë & Co; 100%+";
    const most = 2n ** 63n - 1n;
    const appender = new Appender(agent);
    const usage = { type: "usage", tenant, values: { tokens: most, ["__proto__"]: 1n }, dimensions: { model: "small" } } as const;
    const [first] = await appender.append([usage, usage, usage]);
    assert.equal(first?.seq, 1n);
    const window = await lab.cell.window(first.time);
    assert.deepEqual(
      window.events.map((event) => event.values),
      Array(3).fill(usage.values),
    );
    const range = { from: window.start, to: window.end };
    assert.deepEqual(await collect(lab.cell.search({ ...range, tenant })), window.events);
    assert.deepEqual(await collect(lab.cell.search({ tenant: "Zoe" })), []);
    assert.deepEqual(
      (await collect(lab.cell.windows(range))).map((manifest) => manifest.events),
      [3n],
    );
    const [row] = await lab.bills(tenant);
    assert.deepEqual([row?.values.tokens, row?.lines[0]?.values.tokens], [3n * most, 3n * most]);
    const used = await lab.biller.usage(tenant, { ...range, by: "window" });
    assert.deepEqual([used.closed.values.tokens, used.windows?.[0]?.values.tokens], [3n * most, 3n * most]);
    await appender.append([{ type: "claim", tenant: "huge", sandbox: "sb", values: { memory_mib: most }, sizes: { disk: most } }]);
    const [listed] = (await agent.listing()).sandboxes;
    assert.deepEqual([listed?.memory_mib, listed?.sizes?.disk], [most, most]);
    await assert.rejects(lab.cell.pages("nonsense").next(), { code: "bad_cursor" });
  }));

test("a hold keeps its time through a restart, and a stalled agent moves no event's true time", () =>
  lab.withAgent("holds", [], async (agent, service) => {
    const appender = new Appender(agent);
    const [kept, unused] = [await agent.takeHold({ ttlMs: 120_000 }), await agent.takeHold()];
    await agent.releaseHold(unused.hold);
    assert.deepEqual(await agent.holds(), [kept]);
    await service.kill();
    const failure = await failureOf(
      appender.append([{ type: "usage", tenant: "held", values: { n: 1 }, hold: kept.hold }], { timeoutMs: 300 }),
    );
    service.start();
    for (const duplicate of [false, true]) {
      const [saved] = await appender.append(failure.unconfirmed);
      assert.deepEqual([saved?.time, saved?.duplicate], [kept.time, duplicate]);
    }
    service.signal("SIGSTOP");
    const stalled = appender.append([{ type: "usage", tenant: "stalled", values: { n: 1 } }]);
    const called = now().at;
    await sleep(1000);
    service.signal("SIGCONT");
    const { events } = await lab.cell.window((await stalled)[0]?.time ?? "");
    const event = events.find(({ tenant }) => tenant === "stalled");
    assert(event && (event.reported_time ?? event.time) <= called);
    const [found] = await agent.lookup([{ type: "usage", tenant: "stalled", values: { n: 1 }, id: event.id, time: called }]);
    assert(found?.known);
  }));

test("a host that is cut off starts sandboxes only for granted tenants, unless told otherwise", () =>
  lab.withAgent("grants", ["--grants"], async (agent) => {
    const appender = new Appender(agent);
    const claim = (tenant: string) => [{ type: "claim", tenant, sandbox: "sb", values: { vcpu_milli: 1 } }] as const;
    await eventually(async () => !(await agent.grants()).all_tenants);
    await eventually(() => agent.askForGrant("ahead").then(Boolean, () => false));
    await killCell();
    await appender.append(claim("ahead"));
    const failure = await failureOf(appender.append(claim("new")));
    assert.deepEqual([failure.code, failure.tenants, failure.events, failure.inDoubt], ["no_grant", ["new"], [1], false]);
    assert.equal((await appender.append(failure.unconfirmed, { ungranted: true })).length, 1);
  }));

test("with --ack landed, a 503 and a 504 are retried, and each event lands once", () =>
  lab.withAgent("landed", ["--ack", "landed", "--ack-timeout", "300ms"], async (agent) => {
    const appender = new Appender(agent);
    const usage = { type: "usage", tenant: "landed", values: { n: 1 } } as const;
    await appender.append([usage]);
    await killCell();
    const late = await failureOf(appender.append([usage], { timeoutMs: 3000 }));
    assert.deepEqual([late.code, late.status, late.inDoubt], ["not_landed", 504, true]);
    const claim = { type: "claim", tenant: "landed", sandbox: "sb" } as const;
    await assert.rejects(agent.append([claim]), { code: "unavailable", status: 503 });
    const waiting = appender.append([claim]);
    await sleep(300);
    startCell();
    await Promise.all([waiting, appender.append(late.unconfirmed)]);
    const rows = await lab.bills("landed");
    assert.deepEqual([sum(rows.map((row) => row.values.n)), sum(rows.map((row) => row.events))], [2n, 3n]);
  }));

for (const ack of ["local", "landed"]) {
  test(`with --ack ${ack}, 200 callers' events are read and billed once while every process is killed`, (t) =>
    lab.withAgent(`load-${ack}`, ["--ack", ack], async (agent, service) => {
      const tenant = `load-${ack}`;
      const appender = new Appender(agent);
      let sent = 0;
      let killing = true;
      let latest = ""; // a restarted agent can move events past the wall clock
      let end: string | undefined;
      const read: Event[] = [];
      const follow = async () => {
        let watermark = 0n;
        for await (const page of lab.cell.pages(undefined, { tenant, signal: t.signal })) {
          assert(
            page.events.every((event) => micros(event.time) >= watermark),
            "an event came after a watermark that had passed it",
          );
          read.push(...page.events);
          watermark = micros(page.watermark);
          if (end && page.watermark > end) return;
        }
      };
      const write = async () => {
        while (killing) {
          const saved = await appender.append([{ type: "usage", tenant, values: { n: 1, serial: sent++ } }]);
          for (const { time } of saved) if (time > latest) latest = time;
        }
      };
      const killEach = async () => {
        for (const victim of [service, ...lab.replicas, lab.tally, service]) {
          await sleep(700);
          await victim.kill();
          await sleep(300);
          victim.start();
        }
        killing = false;
      };
      const written = Promise.all([killEach(), ...Array.from({ length: 200 }, write)]).then(() => {
        end = latest;
      });
      await Promise.all([follow(), written]);
      assert.deepEqual([read.length, new Set(read.map((event) => event.values.serial)).size], [sent, sent]);
      assert.equal(sum((await lab.bills(tenant)).map((row) => row.values.n)), BigInt(sent));
      t.diagnostic(`${sent} appends`);
    }));
}

test("a directory's renewal and revocations take effect, under cert-manager's names too", async () => {
  const dir = lab.issue("host", "not-a-reader");
  const warnings: string[] = [];
  const tls = new TlsDirectory(dir, { warn: (message) => warnings.push(message), error: assert.fail });
  const cell = new Cell([address(0)], { tls });
  await assert.rejects(cell.pages().next(), { code: "forbidden" });
  const renewed = lab.issue("reader", "renewed");
  for (const [usual, other] of Object.entries({ "ca.pem": "ca.crt", "cert.pem": "tls.crt", "key.pem": "tls.key" })) {
    renameSync(join(renewed, usual), join(dir, other));
    rmSync(join(dir, usual));
  }
  await cell.pages().next();

  const impatient = new Cell([address(0)], { tls, patienceMs: 0 });
  await impatient.watermark();
  lab.certs("revoke", "replica", "r0");
  const underWay = impatient.watermark();
  copyFileSync(lab.path("ca/crl.pem"), join(dir, "crl.pem"));
  await assert.rejects(underWay, /is revoked in/);
  await assert.rejects(impatient.watermark(), /is revoked in/);
  await new Cell(lab.addresses, { tls }).watermark();
  writeFileSync(join(dir, "crl.pem"), "-----BEGIN X509 CRL-----\nMIIB\n-----END X509 CRL-----\n");
  await assert.rejects(impatient.watermark(), /is revoked in/);
  assert.match(warnings.join(), /damaged/);
  assert.throws(() => new TlsDirectory(dir), /damaged/);
});

test("a replica whose certificate is for another cell is refused", async () => {
  const tls = new TlsDirectory(lab.issue("reader", "particular"));
  await assert.rejects(
    new Cell([address(1)], { tls, name: "tes", patienceMs: 0 }).watermark(),
    /certificate is for the cell test, and not tes/,
  );
  await new Cell(lab.addresses, { tls, name: "test" }).watermark();
});

test("a replica of another authority is refused", async () => {
  const dir = lab.issue("reader", "wary");
  lab.run("certs", "ca", "--ca-dir", lab.path("other-ca"));
  copyFileSync(lab.path("other-ca/ca.pem"), join(dir, "ca.pem"));
  await assert.rejects(new Cell(lab.addresses, { tls: new TlsDirectory(dir), patienceMs: 0 }).watermark(), /certificate/);
});
