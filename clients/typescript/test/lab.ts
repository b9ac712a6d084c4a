/** Real processes under mutual TLS. PLIMSOLL names the program, and PORT is the first of five free ports. */

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent, Biller, type BillRow, Cell, fromMicros, micros, TlsDirectory } from "../src/index.js";
import { Transport } from "../src/transport.js";

const program = process.env.PLIMSOLL ?? "plimsoll";

export const address = (n: number) => `127.0.0.1:${Number(process.env.PORT) + n}`;

export async function eventually(holds: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + 60_000;
  while (!(await holds())) {
    assert(performance.now() < deadline, `gave up waiting for ${holds}`);
    await sleep(50);
  }
}

export async function collect<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const all: Item[] = [];
  for await (const item of items) all.push(item);
  return all;
}

export const sum = (amounts: (bigint | undefined)[]) => amounts.reduce<bigint>((total, amount) => total + (amount ?? 0n), 0n);

export class Service {
  readonly #args: string[];
  #child: ChildProcess | undefined;
  #exited: Promise<unknown> | undefined;

  constructor(args: string[]) {
    this.#args = [...args, "--log-level", "error"];
    this.start();
  }

  start(): void {
    if (this.#child) return;
    this.#child = spawn(program, this.#args, { stdio: ["ignore", "ignore", "inherit"] });
    this.#exited = once(this.#child, "exit");
  }

  signal(signal: NodeJS.Signals): void {
    this.#child?.kill(signal);
  }

  async kill(signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    this.signal(signal);
    await this.#exited;
    this.#child = undefined;
  }
}

/** Three replicas with windows of a second, and a biller. */
export class Lab {
  readonly #dir = mkdtempSync(join(tmpdir(), "ts"));
  readonly #services: Service[] = [];
  readonly addresses = [0, 1, 2].map(address);
  readonly replicas: Service[];
  readonly tally: Service;
  readonly cell: Cell;
  readonly biller: Biller;

  constructor(...tallyFlags: string[]) {
    this.certs("ca");
    this.replicas = this.addresses.map((listen, i) =>
      this.#start("store", "--dir", this.path(`r${i}`), "--listen", listen, "--tls-dir", this.issue("replica", `r${i}`)),
    );
    this.run("cell", "init", "--window", "1s", ...this.#as("operator", "operator"));
    const flags = ["--db", this.path("bills.db"), "--metrics-listen", address(3), ...tallyFlags];
    this.tally = this.#start("tally", ...flags, ...this.#as("biller", "billing"));
    const tls = new TlsDirectory(this.issue("reader", "client"));
    this.cell = new Cell(this.addresses, { tls });
    this.biller = new Biller([this.path("no.sock"), address(3)], { tls });
  }

  path(name: string): string {
    return join(this.#dir, name);
  }

  run(...args: string[]): void {
    execFileSync(program, args, { stdio: "pipe" });
  }

  certs(...args: string[]): void {
    this.run("certs", ...args, "--ca-dir", this.path("ca"));
  }

  issue(role: string, name: string): string {
    const cell = role === "replica" ? ["--cell", "test"] : [];
    this.certs("issue", role, name, "--addr", "127.0.0.1", "--out", this.path(`tls-${name}`), ...cell);
    return this.path(`tls-${name}`);
  }

  #as(role: string, name: string): string[] {
    return ["--store", `test=${this.addresses.join()}`, "--tls-dir", this.issue(role, name)];
  }

  #start(...args: string[]): Service {
    const witness = args[0] === "tally" ? [] : ["--witness-dir", this.path(`witness${this.#services.length}`)];
    const service = new Service([...args, ...witness]);
    this.#services.push(service);
    return service;
  }

  /** Runs an agent for the length of a test, and then retires it, so that windows go on closing. */
  async withAgent(host: string, flags: string[], use: (agent: Agent, service: Service) => Promise<void>): Promise<void> {
    const dir = this.path(host);
    const service = this.#start("agent", "--host", host, "--dir", dir, "--retire-on-exit=force", ...this.#as("host", host), ...flags);
    const listen = flags[0] === "--listen" ? String(flags[1]) : dir;
    const tls = new TlsDirectory(this.path(`tls-${host}`));
    const probe = () => new Transport(tls).call(listen, { method: "GET", path: "/readyz", timeoutMs: 5000 });
    const ready = () => eventually(() => probe().then(Boolean, () => false));
    await ready();
    try {
      await use(new Agent(listen, { tls }), service);
    } finally {
      for (const each of [...this.replicas, this.tally, service]) each.start();
      await ready();
      await service.kill("SIGTERM");
    }
  }

  /** Returns a tenant's rows, once the windows up to now have closed. */
  async bills(tenant: string): Promise<BillRow[]> {
    const end = fromMicros(micros(new Date()) + 1_000_000n);
    const rows: BillRow[] = [];
    for await (const page of this.biller.bills(undefined, { signal: AbortSignal.timeout(60_000) })) {
      rows.push(...page.rows.filter((row) => row.tenant === tenant));
      if (page.windows.some((window) => window.window_end >= end)) break;
    }
    return rows;
  }

  async close(): Promise<void> {
    await Promise.all(this.#services.map((service) => service.kill()));
    rmSync(this.#dir, { recursive: true });
  }
}
