/** The readers against servers that never answer. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Biller, Cell } from "../src/index.js";

test("bug 2450: calls that their caller ends reach every server in turn", async (t) => {
  const addresses: string[] = [];
  let caller = new AbortController();
  for (let i = 0; i < 4; i++) {
    const server = createServer((request) => caller.abort(request.headers.host)).listen(0, "127.0.0.1");
    t.after(() => server.close());
    await once(server, "listening");
    addresses.push(`127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  const [cell, biller] = [new Cell(addresses), new Biller(addresses)];
  for (const call of [(signal: AbortSignal) => cell.watermark({ signal }), (signal: AbortSignal) => biller.usage("t", { signal })]) {
    for (const address of addresses) {
      caller = new AbortController();
      assert.equal(await call(caller.signal).catch((reason) => reason), address);
      await assert.rejects(call(caller.signal)); // which asks nobody, and so passes nobody over
    }
  }
});
