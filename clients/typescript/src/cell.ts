import { setTimeout as sleep } from "node:timers/promises";
import { digest } from "./digest.js";
import { failureOf, PlimsollError } from "./errors.js";
import type { Event, Manifest, Page, Watermark, Window } from "./events.js";
import { makePageExact, makeTotalsExact } from "./exact.js";
import { toJSON } from "./json.js";
import { fromMicros, micros, optionalTime, type Time } from "./time.js";
import { type CallOptions, isTransient, type Query, RETRY_PAUSE_MS, type ReaderOptions, Rotation, Transport } from "./transport.js";

const LONG_AGO = "1971-01-01T00:00:00Z"; // a cell takes the start of 1970 to mean its oldest retained window
const POLL = "5s";
const ANSWER_MS = 15_000;
const EXPIRY_PATIENCE_MS = 3000; // for so long, a replica that cannot answer may be the one that still has the events
const PAGE_LIMIT = 10_000;

export interface CellOptions extends ReaderOptions {
  /** Only the cell of this name is read. With no name, the cell that has most of the given addresses is. */
  name?: string;
  /** The highest level that the caller understands, 4 by default. */
  level?: 1 | 2 | 3 | 4;
}

export interface Filter extends CallOptions {
  host?: string;
  tenant?: string;
  sandbox?: string;
}

/** The times at or after from, and before to. */
export interface Range extends CallOptions {
  from?: Time | Date;
  to?: Time | Date;
}

/** Reads a cell from any of the given replicas. */
export class Cell {
  readonly #replicas: Rotation;
  readonly #transport: Transport;
  readonly #patienceMs: number;
  readonly #level: number;
  readonly #name: string | undefined;
  #id: string | undefined; // the cell's, once it is known. Replicas of other cells refuse a request that has it.
  readonly #addresses = new Map<string, Set<string>>(); // until then, the given addresses that each cell is known to have, by its id

  constructor(replicas: readonly string[], { name, tls, patienceMs = 60_000, level = 4 }: CellOptions = {}) {
    this.#replicas = new Rotation(replicas);
    this.#transport = new Transport(tls, name);
    this.#patienceMs = patienceMs;
    this.#level = level;
    this.#name = name;
  }

  /** Returns the cell's watermark or one tenant's, and the hosts that hold it back. */
  watermark({ tenant, signal }: CallOptions & { tenant?: string } = {}): Promise<Watermark> {
    return this.#get("/v1/watermark", { tenant }, signal);
  }

  /** Follows the cell for ever, from a cursor or from the oldest retained event. */
  pages(cursor?: string, { signal, ...filter }: Filter = {}): AsyncGenerator<Page, void> {
    return this.#pages(cursor, { ...filter, wait: POLL }, signal);
  }

  /** Yields the events that have landed, in commit order. It fails with "cursor_expired" if retention has cut a given range. */
  async *search({ from, to, signal, ...filter }: Filter & Range = {}): AsyncGenerator<Event, void> {
    const range = { from: optionalTime(from), to: optionalTime(to) };
    const { cursor: until } = await this.watermark({ signal });
    // This fails if retention has cut the range.
    if (range.from || range.to) await this.#get("/v1/windows", { from: range.from ?? LONG_AGO, to: range.to, limit: 1 }, signal);
    for await (const page of this.#pages(undefined, { ...filter, ...range, until }, signal)) yield* page.events;
  }

  /** Yields the manifest of each window that has events, losses or drops. Unsealed windows come last. */
  async *windows({ from, to, signal }: Range = {}): AsyncGenerator<Manifest, void> {
    const query = { from: optionalTime(from), to: optionalTime(to), limit: PAGE_LIMIT };
    for (;;) {
      const { windows, next } = await this.#get<{ windows: Manifest[]; next?: Time }>("/v1/windows", query, signal);
      windows.forEach(makeTotalsExact);
      yield* windows;
      if (next === undefined || (to !== undefined && micros(next) >= micros(to))) return;
      query.from = next;
    }
  }

  /** Waits until the window that holds a time is complete, and returns it whole, in memory. */
  async window(at: Time | Date, { signal }: CallOptions = {}): Promise<Window> {
    const status = await this.#get<{ window_seconds: number }>("/v1/status", {}, signal);
    const length = BigInt(status.window_seconds) * 1_000_000n;
    const start = fromMicros((micros(at) / length) * length);
    const end = fromMicros(micros(start) + length);
    const { from_cursor } = await this.#get<Manifest>(`/v1/windows/${start}`, {}, signal);
    const pages: Event[][] = [];
    for await (const page of this.#pages(from_cursor, { from: start, to: end, wait: POLL }, signal)) pages.push(page.events);
    const events = pages.flat();
    const manifest = await this.#get<Manifest>(`/v1/windows/${start}`, {}, signal);
    makeTotalsExact(manifest);
    const read = digest(events);
    if (!manifest.sealed || manifest.events !== BigInt(events.length) || manifest.digest !== read) {
      throw new PlimsollError("conflict", `read ${events.length} events with the digest ${read}, but the manifest is ${toJSON(manifest)}`);
    }
    return { start, end, events, losses: manifest.losses, drops: manifest.drops };
  }

  async *#pages(first: string | undefined, query: Query, signal: AbortSignal | undefined): AsyncGenerator<Page, void> {
    let cursor = first;
    for (let done = false; !done;) {
      const page = await this.#get<Page>("/v1/events", { ...query, cursor, limit: PAGE_LIMIT, level: this.#level }, signal);
      makePageExact(page);
      page.level ??= 1;
      cursor = page.cursor;
      done = page.done ?? false;
      yield page;
    }
  }

  /** Replicas delete at different entries, so "cursor_expired" is final only once the others have been asked. */
  async #get<Reply>(path: string, query: Query, signal: AbortSignal | undefined): Promise<Reply> {
    let deadline = Infinity;
    let expiry: PlimsollError | undefined;
    const expired = new Set<string>();
    const untried = new Set(this.#replicas.all); // since the first "cursor_expired"
    for (;;) {
      signal?.throwIfAborted();
      const replica = this.#replicas.current;
      try {
        return await this.#ask(replica, path, query, signal);
      } catch (caught) {
        if (signal?.aborted) this.#replicas.noteEnded(replica, this.#transport, path, query, "wait" in query);
        const failure = failureOf(caught);
        if (failure.code === "cursor_expired") {
          expiry ??= failure;
          expired.add(replica);
        } else if (!isTransient(failure)) {
          throw failure;
        }
        this.#replicas.passOver(replica);
        deadline = Math.min(deadline, performance.now() + Math.min(this.#patienceMs, expiry ? EXPIRY_PATIENCE_MS : Infinity));
        const isLate = performance.now() >= deadline;
        if (!expiry && isLate) throw failure;
        if (expiry) untried.delete(replica);
        if (untried.size === 0 && (isLate || expired.size === this.#replicas.all.length)) throw expiry;
      }
      await sleep(RETRY_PAUSE_MS);
    }
  }

  async #ask<Reply>(replica: string, path: string, query: Query, signal: AbortSignal | undefined): Promise<Reply> {
    this.#id ??= await this.#identify(replica, signal);
    const headers = { "Accept-Encoding": "gzip", "Plimsoll-Cell": this.#id };
    const { reply } = await this.#transport.call<Reply>(replica, { method: "GET", path, query, headers, signal, timeoutMs: ANSWER_MS });
    return reply;
  }

  /** Returns the id of a replica's cell if that is the one to read, and otherwise throws. */
  async #identify(replica: string, signal: AbortSignal | undefined): Promise<string> {
    const request = { method: "GET", path: "/v1/status", signal, timeoutMs: ANSWER_MS };
    const { reply, cell = "0" } = await this.#transport.call<{ cell?: string; replicas?: string[] }>(replica, request);
    if (cell === "0") throw new PlimsollError("unavailable", `${replica} belongs to no cell`);
    if (this.#name && reply.cell !== this.#name) {
      throw new PlimsollError("unavailable", `${replica} belongs to the cell ${reply.cell}, not to ${this.#name}`);
    }
    const { all } = this.#replicas;
    const members = [replica, ...(reply.replicas ?? [])].filter((address) => all.includes(address));
    const addresses = new Set([...(this.#addresses.get(cell) ?? []), ...members]);
    this.#addresses.set(cell, addresses);
    if (!this.#name && 2 * addresses.size <= all.length) {
      throw new PlimsollError("unavailable", `no cell is known to have most of ${all}: give Cell the cell's name`);
    }
    return cell;
  }
}
