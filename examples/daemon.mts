/**
 * A sandbox daemon whose bills survive its crashes and its agent's. It takes orders as lines of JSON,
 * and answers each once it is saved. Kill it at any moment, and start it again.
 *
 *     plimsoll up &
 *     npm ci && npm run build
 *     node clients/typescript/build/examples/daemon.mjs --runtime /tmp/sandboxes
 *     {"tenant": "acme", "sandbox": "sb-1", "step": "start", "vcpu_milli": 2000}
 *     {"tenant": "acme", "sandbox": "sb-1", "step": "end", "meters": {"egress": 512}, "dimensions": {}}
 */

import { randomUUID } from "node:crypto";
import { appendFileSync, existsSync, mkdirSync, readdirSync, readFileSync, renameSync, truncateSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { Agent, type Change, checkChange, fromJSON, type Name, now, PlimsollError, Tracker, toJSON } from "plimsoll";

/**
 * Stands in for whatever runs the sandboxes, and outlives the daemon as that would. It is a directory
 * with a file of changes for each sandbox. A change has happened once it is in the file.
 */
class Runtime {
  readonly #directory: string;

  constructor(directory: string) {
    mkdirSync(directory, { recursive: true });
    this.#directory = directory;
  }

  #path({ tenant, sandbox }: Name): string {
    const quote = (text: string) => encodeURIComponent(text).replaceAll("%20", "+");
    return join(this.#directory, `${quote(tenant)},${quote(sandbox)}.jsonl`);
  }

  do(change: Change): void {
    appendFileSync(this.#path(change), `${toJSON(change)}\n`, { flush: true });
  }

  /** Takes back a sandbox's last change, which was refused and so must be in no history. */
  undo(name: Name): void {
    truncateSync(this.#path(name), readFileSync(this.#path(name)).lastIndexOf("\n", -2) + 1);
  }

  history(): Change[] {
    const files = readdirSync(this.#directory).filter((file) => file.endsWith(".jsonl"));
    const lines = files.flatMap((file) => readFileSync(join(this.#directory, file), "utf8").split("\n"));
    return lines.filter(Boolean).map((line) => fromJSON(line) as Change);
  }

  /** Lists the sandboxes whose last take has no stop after it. */
  running(): Name[] {
    const changes = this.history().filter(({ step }) => step !== "meter" && step !== "resize");
    const last = new Map(changes.map((change) => [this.#path(change), change]));
    return [...last.values()].filter(({ step }) => step !== "hibernate" && step !== "end");
  }

  has(name: Name): boolean {
    return existsSync(this.#path(name));
  }

  /** Forgets each sandbox whose last saved change is its end. */
  forgetEnded(saved: Change[]): void {
    const lastSteps = new Map(saved.map((change) => [this.#path(change), change.step]));
    for (const [path, step] of lastSteps) {
      if (step === "end") renameSync(path, `${path}.done`);
    }
  }
}

const { values: flags } = parseArgs({
  options: {
    agent: { type: "string", default: "127.0.0.1:7400" }, // a socket, its directory or a host:port
    runtime: { type: "string", default: "sandboxes" }, // the directory that stands in for a runtime
    lease: { type: "string", default: "30" }, // in seconds
  },
});
const runtime = new Runtime(flags.runtime);
const history = runtime.history();
const tracker = await Tracker.start(new Agent(flags.agent), {
  running: runtime.running(),
  history,
  alive: (name) => runtime.has(name), // these sandboxes stop only when told to
  leaseMs: Math.round(1000 * Number(flags.lease)),
  timeoutMs: Infinity,
});
runtime.forgetEnded(history);
console.log("ready");

async function carryOut(change: Change): Promise<void> {
  checkChange(change);
  runtime.do(change);
  try {
    await tracker.record(change); // anything but a refusal is retried
  } catch (refusal) {
    if (!(refusal instanceof PlimsollError) || refusal.code === "closed") throw refusal; // the change stays for the next history
    if (refusal.code === "fenced") {
      console.error(`a newer daemon has taken over: ${refusal.message}`);
      process.exit(1);
    }
    runtime.undo(change);
    throw refusal;
  }
  console.log("saved");
  runtime.forgetEnded([change]);
}

for await (const line of createInterface({ input: process.stdin })) {
  if (!line.trim()) continue;
  try {
    // Nothing is awaited between dating a change and recording it, so no renew can come between the two.
    // The id is kept with the change, so a history has the same.
    await carryOut({ id: randomUUID(), ...(fromJSON(line) as Change), ...now() });
  } catch (mistake) {
    if (!(mistake instanceof PlimsollError || mistake instanceof SyntaxError)) throw mistake;
    console.log("refused:", mistake.message);
  }
}
await tracker.close();
