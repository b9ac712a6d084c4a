/**
 * A daemon that records each dated change on its input without waiting. Run by internal/testing/e2e/kittest, with the agent's socket.
 * The first line of input has the tracker's history and running sandboxes.
 */

import { createInterface } from "node:readline";
import { Agent, type Change, fromJSON, Tracker, type TrackerOptions } from "../src/index.js";

async function main(): Promise<void> {
  const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
  const start = fromJSON((await lines.next()).value) as TrackerOptions;
  const tracker = await Tracker.start(new Agent(process.argv[2] ?? ""), { ...start, leaseMs: 600, timeoutMs: Infinity });
  console.log("ready");
  const calls: Promise<void>[] = [];
  for await (const line of lines) calls.push(tracker.record(fromJSON(line) as Change));
  await Promise.all(calls);
  await tracker.close({ timeoutMs: Infinity });
  console.log("saved");
}

void main();
