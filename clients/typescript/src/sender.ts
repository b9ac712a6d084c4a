import { randomUUID } from "node:crypto";
import type { Agent, TrackerReply } from "./agent.js";
import { badHistory, takes } from "./change.js";
import { bootId } from "./clocks.js";
import { failureOf, type Logger, PlimsollError } from "./errors.js";
import { toJSON } from "./json.js";
import { type Entry, type Key, keyOf, nameOf, type Outbox, type Round } from "./outbox.js";
import { fromMicros } from "./time.js";

export const MAX_ITEMS = 1000; // of one request
const MAX_BYTES = 1 << 19; // likewise
export const LONG_WAIT_MS = 60_000; // after so long in the queue, a change goes in a history, where it may be past --max-late

interface SenderOptions {
  agent: Agent;
  outbox: Outbox;
  name: string;
  leaseMs: number;
  logger: Logger;
  /** Is aborted when the tracker stops. */
  signal: AbortSignal;
  /** Is told of each change that has left the queue. */
  onSettled(entry: Entry): void;
}

/** Makes a Tracker's requests from its Outbox, and gives the Outbox the replies. Its calls must not overlap. */
export class Sender {
  agentBootId: string | undefined; // that of the agent's kernel, once the agent has answered
  readonly #options: SenderOptions;
  readonly #outbox: Outbox;
  readonly #token = randomUUID();
  #seq = 0;
  #resumes = false; // some process of the agent has had the history
  #maxLateMs = 24 * 3_600_000; // the default, until the agent has answered

  constructor(options: SenderOptions) {
    this.#options = options;
    this.#outbox = options.outbox;
  }

  /** Gives the history and then the running sandboxes, in parts. It asks for no renews, as those follow with the times of their answers. */
  async putHistory(): Promise<void> {
    const running = this.#outbox.running();
    const history = this.#outbox.history();
    // An empty part learns the agent's boot id.
    if (this.agentBootId === undefined && history.some(({ change }) => change.uptime)) await this.#put([], [], 1, true);
    const parts: { entries: Entry[]; keys: Key[] }[] = [
      ...batches(history, (entry) => toJSON(entry.change)).map((entries) => ({ entries, keys: [] })),
      ...batches(running, (key) => key).map((keys) => ({ entries: [], keys })),
    ];
    if (!parts.length) parts.push({ entries: [], keys: [] });
    const stopped = new Set<Key>();
    for (const [index, { entries, keys }] of parts.entries()) {
      const reply = await this.#put(entries, keys, index + 1, index + 1 < parts.length);
      for (const key of [...keys, ...entries.map((entry) => entry.key)]) stopped.delete(key);
      for (const key of stoppedIn(reply)) stopped.add(key);
    }
    this.#outbox.started(stopped);
    this.#resumes = true;
  }

  /** Gives queued changes to the running tracker as more of its history. An agent that has restarted takes no second part. */
  async addToHistory(entries: readonly Entry[]): Promise<void> {
    for (const batch of batches(entries, (entry) => toJSON(entry.change))) await this.#put(batch, [], 2, false, true);
  }

  /** An uptime of another kernel, as in a virtual machine, dates nothing. */
  #asSent({ at, change, datedHere, queued, recorded }: Entry): object {
    const { uptime } = change;
    const isForeign = uptime && uptime.boot_id !== this.agentBootId && (datedHere || bootId !== this.agentBootId);
    const mayBeTooOld = Date.now() - Number(at / 1000n) > this.#maxLateMs / 2;
    const waitedMs = queued && mayBeTooOld ? Math.round(performance.now() - recorded) : 0;
    return {
      ...change,
      ...(isForeign && { uptime: undefined, uptime_deduced: undefined }),
      waited_ms: waitedMs > LONG_WAIT_MS ? waitedMs : undefined,
    };
  }

  async #put(entries: Entry[], running: Key[], part: number, more: boolean, started = false): Promise<TrackerReply> {
    const history = entries.map((entry) => this.#asSent(entry));
    try {
      const body = { history, running: running.map(nameOf), lease_ms: this.#options.leaseMs, part, more, renew: false };
      const reply = await this.#call("PUT", "", { ...body, resume: this.#resumes }, entries);
      this.agentBootId = reply.boot_id ?? "";
      this.#maxLateMs = Number(reply.max_late_ms);
      for (const entry of entries) entry.replayed = performance.now();
      return reply;
    } catch (caught) {
      const failure = failureOf(caught);
      throw failure.code === "not_found" && started ? failure : this.#failedPut(failure, entries, part);
    }
  }

  /** Prepares the next try, and returns the error to report. */
  #failedPut(failure: PlimsollError, entries: readonly Entry[], part: number): PlimsollError {
    const { code, message, changes } = failure;
    if ((code === "not_found" && part === 1) || (code === "invalid" && message.includes('unknown field "running"'))) {
      return new PlimsollError(code, "the agent is of an earlier release than this client: upgrade the agent first", { cause: failure });
    }
    const refused = entries[(changes[0] ?? 0) - 1];
    if (refused && this.#outbox.isUnsavedHistory(refused)) return badHistory(refused.change, failure);
    // The next try leaves out a refused change, or the takes that may not fit. Changes in the queue are posted later.
    const leftOut = refused
      ? [this.#refused(entries, failure)]
      : entries.filter((entry) => code === "too_large" && takes(entry.change) && entry.queued);
    for (const entry of leftOut) entry.inHistory = false;
    if (!leftOut.length && code !== "not_found") return failure;
    return new PlimsollError("unavailable", `the history must be given again: ${message}`, { cause: failure });
  }

  async postChanges(waiting: readonly Entry[]): Promise<void> {
    for (let batch of batches(waiting, (entry) => toJSON(entry.change))) {
      // After a refusal the other changes are sent again, which is harmless if the agent has saved them.
      while (batch.length) {
        await this.#postBatch(batch);
        batch = batch.filter((entry) => entry.queued);
      }
    }
  }

  async #postBatch(batch: Entry[]): Promise<void> {
    const reply = await this.#offer(batch);
    if (reply instanceof PlimsollError) {
      // An error gives only the first one's reason.
      for (const number of reply.changes.slice(1)) await this.#offer(batch.slice(number - 1, number));
      return;
    }
    const outdated = new Set(reply.outdated);
    for (const [index, entry] of batch.entries()) entry.outdated = outdated.has(index + 1);
    this.#settle(batch, stoppedIn(reply));
  }

  /** Returns the reply or the refusal. Only the first change that is refused leaves the queue. */
  async #offer(entries: Entry[]): Promise<TrackerReply | PlimsollError> {
    try {
      return await this.#post("/changes", { changes: entries.map((entry) => this.#asSent(entry)) }, entries);
    } catch (caught) {
      const failure = failureOf(caught);
      const refused = this.#refused(entries, failure);
      refused.refusal = failure;
      this.#settle([refused], []);
      return failure;
    }
  }

  #settle(entries: Entry[], stopped: Key[]): void {
    this.#outbox.settle(entries, stopped, performance.now());
    for (const entry of entries) this.#options.onSettled(entry);
  }

  async postAnswers(round: Round): Promise<void> {
    const stopped: Key[] = [];
    const all = [...round.answers];
    const alike = [true, false].map((wanted) => all.filter(([, answer]) => answer === wanted));
    for (const answers of alike.flatMap((some) => batches(some, ([key]) => key))) {
      try {
        stopped.push(...stoppedIn(await this.#postAlive(round, answers)));
      } catch (caught) {
        const { code, message } = failureOf(caught);
        if (code !== "invalid" && code !== "too_large") throw caught;
        this.#options.logger.warn(`plimsoll: the agent refused the renews of ${fromMicros(round.time)}: ${message}`);
      }
    }
    this.#outbox.rounds.delete(round);
    this.#outbox.forget(stopped);
  }

  /** The answers are all alike. With no uptime, one from the agent's absence would be marked as guessed. */
  #postAlive(round: Round, answers: readonly [Key, boolean][]): Promise<TrackerReply> {
    const [time, uptime] = answers[0]?.[1] ? [round.time, round.uptime] : [round.answered, round.answeredUptime];
    const dated = { time: fromMicros(time), uptime: uptime?.boot_id === this.agentBootId ? uptime : undefined };
    const names = (wanted: boolean) => answers.filter(([, answer]) => answer === wanted).map(([key]) => nameOf(key));
    return this.#post("/alive", { ...dated, alive: names(true), missing: names(false) });
  }

  #post(path: string, body: Record<string, unknown>, entries: readonly Entry[] = []): Promise<TrackerReply> {
    this.#seq++;
    return this.#call("POST", path, { ...body, seq: this.#seq }, entries);
  }

  /** The entries are the changes that the body has. */
  #call(method: string, path: string, body: Record<string, unknown>, entries: readonly Entry[]): Promise<TrackerReply> {
    const { agent, signal, name } = this.#options;
    const unnamed = entries.flatMap((entry, index) => (entry.unnamed ? [index + 1] : []));
    return agent.trackerCall(method, this.#token + path, body, signal, name || undefined, unnamed);
  }

  /** Returns the first change that a failure names, which its code and message are about. It throws any other failure. */
  #refused(entries: readonly Entry[], failure: PlimsollError): Entry {
    const entry = entries[(failure.changes[0] ?? 0) - 1];
    if (!entry) throw failure;
    this.#options.logger.warn(`plimsoll: a change of ${entry.key} is refused: ${failure.message}`);
    return entry;
  }
}

/** Returns the sandboxes of a request that do not run. */
function stoppedIn(reply: TrackerReply): Key[] {
  return reply.stopped?.map(keyOf) ?? [];
}

/** Splits items into lists that each fit in one request. */
function batches<Item>(items: readonly Item[], json: (item: Item) => string): Item[][] {
  const all: Item[][] = [];
  let batch: Item[] = [];
  let bytes = 0;
  for (const item of items) {
    if (!batch.length) all.push(batch);
    batch.push(item);
    bytes += Buffer.byteLength(json(item));
    if (batch.length === MAX_ITEMS || bytes >= MAX_BYTES) {
      batch = [];
      bytes = 0;
    }
  }
  return all;
}
