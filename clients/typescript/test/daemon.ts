/** A daemon that records each dated change on its input without waiting. Run by internal/testing/e2e/kittest, with the agent's socket. */

import { createInterface } from "node:readline";
import { Agent, type Change, fromJSON, Tracker } from "../src/index.js";

async function main(): Promise<void> {
  const tracker = await Tracker.start(new Agent(process.argv[2] ?? ""), { running: [], leaseMs: 600, timeoutMs: Infinity });
  console.log("ready");
  const calls: Promise<void>[] = [];
  for await (const line of createInterface({ input: process.stdin })) calls.push(tracker.record(fromJSON(line) as Change));
  await Promise.all(calls);
  await tracker.close({ timeoutMs: Infinity });
  console.log("saved");
}

void main();
