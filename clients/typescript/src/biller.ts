import { setTimeout as sleep } from "node:timers/promises";
import type { BillsPage, Usage } from "./bills.js";
import { failureOf } from "./errors.js";
import { makeAmountsExact, makeExact, makeTotalsExact } from "./exact.js";
import { optionalTime, type Time } from "./time.js";
import { type CallOptions, isTransient, type Query, RETRY_PAUSE_MS, type ReaderOptions, Rotation, Transport } from "./transport.js";

const POLL_MS = 10_000;
const ANSWER_MS = 30_000; // how long a biller has to answer, beyond the wait that was asked for

export interface UsageQuery extends CallOptions {
  /** from and to are ends of windows. By default, the range is the open windows. */
  from?: Time | Date;
  to?: Time | Date;
  by?: "window" | "sandbox";
  cursor?: string | undefined;
  limit?: number;
}

/** Reads bills and live usage. */
export class Biller {
  readonly #billers: Rotation;
  readonly #transport: Transport;
  readonly #patienceMs: number;

  /** The addresses are the --metrics-listen of a biller and its standbys. */
  constructor(addresses: readonly string[], { tls, patienceMs = 60_000 }: ReaderOptions = {}) {
    this.#billers = new Rotation(addresses);
    this.#transport = new Transport(tls);
    this.#patienceMs = patienceMs;
  }

  /**
   * Returns the page after a cursor, or the first page. It waits up to waitMs for a page that is not empty.
   * It fails with "cursor_diverged" if rows before the cursor may have changed.
   */
  async billsPage(cursor?: string, options: CallOptions & { limit?: number; waitMs?: number } = {}): Promise<BillsPage> {
    const { limit, waitMs = 0, signal } = options;
    const page = await this.#get<BillsPage>("/v1/bills", { cursor, limit, wait: `${waitMs}ms` }, signal, waitMs);
    page.rows.forEach(makeAmountsExact);
    for (const window of page.windows) {
      makeTotalsExact(window);
      window.complete_through ??= window.window_end; // a biller of release 0.5 always waits for every host
      window.passed ??= [];
      for (const host of window.passed) makeExact(host, "landed_seq");
    }
    return page;
  }

  /** Follows the bills for ever, and yields each page that is not empty. */
  async *bills(cursor?: string, options: CallOptions & { limit?: number } = {}): AsyncGenerator<BillsPage, void> {
    for (let next = cursor; ;) {
      const page = await this.billsPage(next, { ...options, waitMs: POLL_MS });
      next = page.cursor;
      if (page.rows.length || page.windows.length) yield page;
    }
  }

  /** Returns what a tenant has used, up to about the present. */
  async usage(tenant: string, { from, to, signal, ...rest }: UsageQuery = {}): Promise<Usage> {
    const usage = await this.#get<Usage>("/v1/usage", { tenant, from: optionalTime(from), to: optionalTime(to), ...rest }, signal);
    [usage.closed, usage.open, ...(usage.windows ?? []), ...(usage.sandboxes ?? [])].forEach(makeAmountsExact);
    for (const host of usage.passed ?? []) makeExact(host, "landed_seq");
    return usage;
  }

  async #get<Reply>(path: string, query: Query, signal: AbortSignal | undefined, waitMs = 0): Promise<Reply> {
    let deadline: number | undefined;
    for (;;) {
      signal?.throwIfAborted();
      const address = this.#billers.current;
      try {
        const { reply } = await this.#transport.call<Reply>(address, { method: "GET", path, query, signal, timeoutMs: waitMs + ANSWER_MS });
        return reply;
      } catch (caught) {
        if (signal?.aborted) this.#billers.noteEnded(address, this.#transport, path, query, waitMs > 0);
        deadline ??= performance.now() + this.#patienceMs;
        if (!isTransient(failureOf(caught))) throw caught;
        this.#billers.passOver(address);
        if (performance.now() >= deadline) throw caught;
      }
      await sleep(RETRY_PAUSE_MS);
    }
  }
}
