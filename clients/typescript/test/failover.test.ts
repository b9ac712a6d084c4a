/** The readers against servers that never answer. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Biller, Cell } from "../src/index.js";
import { type Request, Transport } from "../src/transport.js";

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

test("bug 2454: a poll that its caller ends leaves only a frozen server", async (t) => {
  let caller = new AbortController();
  t.mock.method(Transport.prototype, "call", async (address: string, { path, query }: Request) => {
    if (path === "/v1/status") return { reply: { cell: "c" }, cell: "7" }; // which a Cell asks once, before the freeze
    if (query?.wait) caller.abort(address);
    if (query?.wait || address === "frozen:1") throw caller.signal.reason;
    return { reply: {} };
  });
  const addresses = ["frozen:1", "healthy:1"];
  const [cell, biller] = [new Cell(addresses, { name: "c" }), new Biller(addresses)];
  for (const follow of [cell.pages.bind(cell), biller.bills.bind(biller)]) {
    for (const address of [...addresses, "healthy:1"]) {
      caller = new AbortController();
      await assert.rejects(follow(undefined, { signal: caller.signal }).next());
      assert.equal(caller.signal.reason, address);
      await new Promise(setImmediate);
    }
  }
});
