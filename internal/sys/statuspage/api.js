// Asks the public API. Each part of the page asks by itself, and knows when its answer is stale.

/** @typedef {{host: string, epoch: number, bound: string}} Producer */
/** @typedef {{reason?: string, cause?: string, detail?: string, remedy?: string, backlog_events?: number, seconds_left?: number, passed?: boolean}} Explanation */
/** @typedef {Producer & Explanation & {reason: string, since?: string, tenants?: {count: number, names: string[]}}} Holder */
/** @typedef {Producer & Explanation & {state: string, landed_seq: number}} Host */
/** @typedef {{hosts: Host[], counts: {retired: number, lost: number, dropped?: number}, next?: string}} HostPage */
/** @typedef {{cell_clock: string, held_by: Holder[], frontier?: string}} Holders */
/** @typedef {Holders & {watermark: string, cutoff?: string, passed?: number, troubles?: {cause: string, detail: string, remedy: string}[], backlog_events: number, seconds_left?: number}} Watermark */
/** @typedef {{replica: string, stands_in_for?: string}} Spare */
/** @typedef {{cell: string, replica: string, role: string, replicas: string[] | null, window_seconds: number, level?: number, too_old?: string[], spares?: Spare[], shortfall?: {bytes: number}, lossy_links?: {from: string, to: string, loss: number}[], term: number, bytes: number, detail?: string, room?: string, unconfirmed?: boolean}} Status */
/** @typedef {{name: string, cursor_time: string, behind_seconds: number, pins_retention: boolean, running?: boolean, closed_through?: string}} Reader */
/** @typedef {{host: string, epoch: number, from: string, to: string, reason: string, cell?: string}} Loss */
/** @typedef {{host: string, epoch: number, from: string, to: string}} Drop */
/** @typedef {Producer & {cell: string}} Passed A host that a window was closed without. */
/** @typedef {{start: string, sealed: boolean, to_cursor: string, events: number, moved: number, losses: Loss[], drops?: {host: string, epoch: number}[]}} Manifest */

const POLL_MS = 1000;
// An answer is stale once the next has been awaited this long. The request itself gets longer, for a slow cell.
const OVERDUE_MS = 3000;
const TIMEOUT_MS = 15_000;

/** A reply that is not a success. */
export class Refusal extends Error {
  /** @param {{code: string, message: string}} error */
  constructor(error) {
    super(error.message);
    this.code = error.code;
  }
}

/** @type {<T>(path: string) => Promise<T>} */
export async function get(path) {
  const reply = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const body = await reply.json();
  if (!reply.ok) throw new Refusal(body.error);
  return body;
}

/**
 * One question that is asked again and again.
 * @template T
 */
export class Part {
  /** @type {T | undefined} The last answer, however old. */
  answer;
  /** When that came. */
  answeredAt = 0;
  /** @type {string | undefined} */
  #error;
  /** @type {number | undefined} When the request under way was made. */
  #askedAt;
  #askAgain = false;
  #wake = () => {};

  /**
   * @param {() => Promise<T | undefined>} ask gives undefined while it waits for another part
   * @param {string} whom it asks
   */
  constructor(ask, whom = "the replica") {
    this.ask = ask;
    this.silence = `${whom} is not answering`;
  }

  /** @returns {string | undefined} why the answer may be out of date, if it may */
  get failure() {
    const overdue = this.#askedAt !== undefined && performance.now() - this.#askedAt > OVERDUE_MS;
    return this.#error ?? (overdue ? this.silence : undefined);
  }

  /** @returns {T | undefined} the answer, unless it is stale */
  get fresh() {
    return this.failure ? undefined : this.answer;
  }

  /** @param {() => void} changed */
  async poll(changed) {
    for (;;) {
      this.#askedAt = performance.now();
      this.#askAgain = false;
      try {
        const answer = await this.ask();
        if (answer !== undefined) Object.assign(this, { answer, answeredAt: Date.now() });
        this.#error = undefined;
      } catch (error) {
        this.#error = error instanceof Refusal ? error.message : this.silence;
      }
      this.#askedAt = undefined;
      changed();
      if (this.#askAgain) continue;
      await new Promise((resolve) => {
        this.#wake = () => resolve(undefined);
        setTimeout(resolve, POLL_MS);
      });
    }
  }

  /** Asks without waiting for the next turn, since the question has changed. */
  refresh() {
    this.#askAgain = true;
    this.#wake();
  }
}
