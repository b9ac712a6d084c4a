import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Appender, type BillWindow } from "../src/index.js";
import { eventually, Lab } from "./lab.js";

const lab = new Lab("--close-at", "cutoff");
after(() => lab.close());

async function firstWindow(wanted: (window: BillWindow) => boolean): Promise<BillWindow> {
  for await (const page of lab.biller.bills(undefined, { signal: AbortSignal.timeout(60_000) })) {
    const found = page.windows.find(wanted);
    if (found) return found;
  }
  assert.fail("the stream has ended");
}

test("a window names the host that it was closed without, and a later window proves it", async () => {
  await lab.withAgent("away", [], async (agent, service) => {
    await new Appender(agent).append([{ type: "usage", tenant: "acme", values: { tokens: 5n } }]);
    await lab.bills("acme");
    await service.kill();
    const unproven = await firstWindow((window) => window.passed.some((host) => host.landed_seq === 1n));
    assert.equal(unproven.passed.map(({ cell, host }) => `${cell}: ${host}`).join(), "test: away");
    assert(unproven.complete_through < unproven.window_end);
    await eventually(async () => (await lab.biller.usage("acme")).passed?.[0]?.landed_seq === 1n);
    const usage = await lab.biller.usage("acme");
    assert(String(usage.complete_through) < String(usage.closed_through));
    await eventually(async () => {
      const { watermark, cutoff, passed, held_by } = await lab.cell.watermark();
      return cutoff !== undefined && cutoff > watermark && passed === 1 && held_by[0]?.passed === true;
    });

    service.start();
    const proof = await firstWindow((window) => window.complete_through === window.window_end && window.window_end > unproven.window_end);
    assert.deepEqual(proof.passed, []);
  });
});
