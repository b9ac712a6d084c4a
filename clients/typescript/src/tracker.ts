import { setImmediate as yieldToIO } from "node:timers/promises";
import type { Agent } from "./agent.js";
import { badHistory, type Change, checkedCopy } from "./change.js";
import { ClockSteps, readMoment, wallMicros } from "./clocks.js";
import { Condition } from "./condition.js";
import { failureOf, type Logger, PlimsollError } from "./errors.js";
import type { Name } from "./events.js";
import { type Entry, type Key, keyOf, nameOf, Outbox } from "./outbox.js";
import { LONG_WAIT_MS, MAX_ITEMS, Sender } from "./sender.js";
import { micros } from "./time.js";
import { RETRY_PAUSE_MS } from "./transport.js";

const MIN_LEASE_MS = 300;
const TICK_MS = 50; // between looks for sandboxes that are due
const ANSWERS_WAIT_MS = 100; // how long answers wait for the rest of their sweep; well within the journal's grace
const START_WAIT_MS = 2000; // how long a new tracker waits for a journal that is not ready
const CLOCK_JUMP_MS = 1000; // by which the wall clock outruns the monotonic clock across a suspension
const NOT_READY = ["level", "not_enrolled", "sealed", "journal_full"]; // the codes of a journal that takes no events at present
const HOPELESS = ["not_found", "too_large", "invalid", "id_conflict", "taken", "forbidden"]; // the codes with which a start fails at once

export interface TrackerOptions {
  /**
   * Every sandbox that runs now. Each is charged for the daemon's absence. The start fails if neither the history nor
   * the journal knows one of them. A sandbox that is left out is charged up to its last renew.
   */
  running: Iterable<Name>;
  /**
   * What really happened, each sandbox's changes in order. Include every running sandbox's changes from the take of its
   * present run on, and every change that was not confirmed. The start fails if one of them is invalid.
   */
  history?: Iterable<Change>;
  /**
   * Is asked before each renew, about one sandbox at a time, so it must answer quickly. An exception is no answer.
   * It can be called before start returns.
   */
  alive?: (name: Name) => boolean | Promise<boolean>;
  /** Lets several daemons share an agent. A tracker fences, and ends sandboxes of, only trackers of its own name. */
  name?: string;
  /** The most that a customer overpays if the host is destroyed. The default is 30 s. */
  leaseMs?: number;
  /** How long start waits until the history is saved. The default is a minute. */
  timeoutMs?: number;
  logger?: Logger;
}

/**
 * Queues a daemon's changes, and posts them to the tracker that its agent runs. That renews the sandboxes which run, and
 * saves their changes in order through any outage. A Tracker keeps the process running until it is closed or fenced.
 */
export class Tracker {
  readonly #alive: TrackerOptions["alive"];
  readonly #logger: Logger;
  readonly #outbox: Outbox;
  readonly #sender: Sender;
  readonly #clockSteps = new ClockSteps();
  readonly #changed = new Condition();
  readonly #recording = new Map<Entry, Condition>(); // one for each call of record, so that a reply wakes only its own callers
  readonly #ending = new AbortController(); // its reason is what calls throw once the tracker has stopped
  #started = false; // the agent's present process has the history
  #problem: PlimsollError | undefined; // why nothing is being saved
  #draining = false; // no more renews fall due

  /** Gives the agent the history and the running sandboxes. This fences the last tracker, whose calls then fail with "fenced". */
  static async start(agent: Agent, options: TrackerOptions): Promise<Tracker> {
    if (!options?.running) {
      throw new PlimsollError("invalid", "Tracker.start needs the option running: the name of every sandbox that runs now, or [] for none");
    }
    const tracker = new Tracker(agent, options);
    tracker.#inBackground(tracker.#ask());
    tracker.#inBackground(tracker.#send());
    try {
      await tracker.#awaitStart(options.timeoutMs ?? 60_000);
    } catch (failure) {
      tracker.#stop(failure);
      throw failure;
    }
    return tracker;
  }

  private constructor(agent: Agent, { running, history = [], alive, name = "", leaseMs = 30_000, logger = console }: TrackerOptions) {
    if (!Number.isInteger(leaseMs) || leaseMs < MIN_LEASE_MS) {
      throw new PlimsollError("invalid", `leaseMs must be a whole number of at least ${MIN_LEASE_MS}, not ${leaseMs}`);
    }
    const listed = Array.from(running, keyOf);
    const [listedAt, uptime] = readMoment();
    this.#alive = alive;
    this.#logger = logger;
    this.#outbox = new Outbox(leaseMs / 3, Array.from(history, checkedHistory), listed, performance.now(), listedAt, uptime, Math.random);
    const onSettled = (entry: Entry) => this.#recording.get(entry)?.notify();
    this.#sender = new Sender({ agent, outbox: this.#outbox, name, leaseMs, logger, signal: this.#ending.signal, onSettled });
    this.#clockSteps.look();
  }

  /**
   * Saves a change. Give each sandbox's changes in order, as soon as they have happened. They are queued in the order of
   * the calls, so a caller need not wait for one before it gives the next.
   *
   * After the code "timeout", the change stays queued, and is saved when the agent can. After "fenced" or "closed", give
   * the change to the next tracker. Any other PlimsollError is a refusal.
   */
  async record(change: Change, { timeoutMs = Infinity }: { timeoutMs?: number } = {}): Promise<void> {
    const copy = checkedCopy(change);
    this.#ending.signal.throwIfAborted();
    const entry = this.#outbox.record(this.#withUptime(copy), performance.now(), wallMicros());
    const settled = new Condition();
    this.#recording.set(entry, settled);
    this.#changed.notify();
    try {
      await this.#await(settled, () => !entry.queued, timeoutMs);
    } finally {
      this.#recording.delete(entry);
    }
    if (entry.refusal) throw entry.refusal;
  }

  /** Saves what is queued, and stops renewing. Sandboxes are left running, for the next Tracker to take up. */
  async close({ timeoutMs = 10_000 }: { timeoutMs?: number } = {}): Promise<void> {
    const { queue, rounds } = this.#outbox;
    this.#draining = true;
    try {
      await this.#await(this.#changed, () => !queue.size && (!rounds.size || this.#stopped), timeoutMs);
    } finally {
      this.#stop(new PlimsollError("closed", "the tracker is closed"));
    }
  }

  /** The agent may be away for all the time that a clock is wrong. */
  #withUptime(change: Change): Change {
    if (change.uptime) return change;
    this.#clockSteps.look();
    const uptime = this.#clockSteps.uptimeAt(micros(change.at), this.#sender.agentBootId);
    return uptime ? { ...change, uptime, uptime_deduced: true } : change;
  }

  /** With nothing to save, a tracker that the journal is not ready for may start later, and queues changes meanwhile. */
  async #awaitStart(timeoutMs: number): Promise<void> {
    const isDecided = () => (this.#started && !this.#outbox.owesFirstRenews) || this.#problemIs(HOPELESS);
    const mayStartLater = this.#outbox.history().length === 0 && this.#outbox.running().length === 0;
    const firstWaitMs = Math.min(timeoutMs, START_WAIT_MS);
    await this.#changed.waitFor(() => isDecided() || this.#stopped, firstWaitMs);
    await this.#await(this.#changed, () => isDecided() || (mayStartLater && this.#problemIs(NOT_READY)), timeoutMs - firstWaitMs);
    if (this.#problemIs(HOPELESS)) throw this.#problem;
  }

  async #await(condition: Condition, done: () => boolean, timeoutMs: number): Promise<void> {
    if (!(await condition.waitFor(() => done() || this.#stopped, timeoutMs))) {
      const reason = this.#problem?.message ?? "the agent has not answered";
      throw new PlimsollError("timeout", `not saved yet: ${reason}`, { cause: this.#problem });
    }
    if (!done()) this.#ending.signal.throwIfAborted();
  }

  get #stopped(): boolean {
    return this.#ending.signal.aborted;
  }

  #stop(reason: unknown): void {
    this.#ending.abort(reason);
    this.#changed.notify();
    for (const settled of this.#recording.values()) settled.notify();
  }

  /** A loop that throws, as it does when the tracker is fenced, stops the tracker. */
  #inBackground(loop: Promise<void>): void {
    loop.catch((failure) => {
      if (!this.#stopped) this.#logger.error(`plimsoll: this tracker has stopped for good: ${failure}`);
      this.#stop(failure);
    });
  }

  async #pause(delayMs: number): Promise<void> {
    await this.#changed.waitFor(() => this.#stopped, delayMs);
  }

  #problemIs(codes: readonly string[]): boolean {
    return this.#problem !== undefined && codes.includes(this.#problem.code);
  }

  async #recoverFrom(failure: PlimsollError): Promise<void> {
    if (failure.code === "fenced" || this.#stopped) throw failure;
    if (failure.code === "not_found" && this.#started) {
      this.#started = false; // the agent has restarted
      return;
    }
    if (!this.#problemIs([failure.code])) this.#logger.warn(`plimsoll: usage cannot be saved, and stays queued: ${failure.message}`);
    this.#problem = failure;
    this.#changed.notify();
    await this.#pause(RETRY_PAUSE_MS);
  }

  /** Is the only caller of alive. The sending loop cannot be, since alive may wait for a call of record. */
  async #ask(): Promise<void> {
    let offset = Date.now() - performance.now();
    while (!this.#stopped) {
      const moreAreDue = await this.#askThoseDue();
      await (moreAreDue ? yieldToIO() : this.#pause(TICK_MS));
      const before = offset;
      offset = Date.now() - performance.now();
      if (offset - before > CLOCK_JUMP_MS) this.#outbox.askAll();
    }
  }

  /** Returns undefined if there is no answer. */
  async #isAlive(key: Key): Promise<boolean | undefined> {
    if (!this.#alive) return this.#outbox.mayRun(key) || undefined;
    try {
      return Boolean(await this.#alive(nameOf(key)));
    } catch (failure) {
      this.#logger.error(`plimsoll: cannot tell whether ${key} is alive: ${failure}`);
      return undefined;
    }
  }

  /** Returns whether more may be due. */
  async #askThoseDue(): Promise<boolean> {
    this.#clockSteps.look();
    if (this.#draining || this.#stopped) return false;
    let keys = this.#outbox.takeDue(performance.now(), MAX_ITEMS);
    const more = keys.length === MAX_ITEMS;
    while (keys.length && !this.#stopped) {
      keys = await this.#askSome(keys);
      if (keys.length) await yieldToIO();
    }
    return more;
  }

  /** Asks for up to ANSWERS_WAIT_MS, and returns the sandboxes that are left. */
  async #askSome(due: Key[]): Promise<Key[]> {
    this.#clockSteps.look();
    const [time, uptime] = readMoment();
    const { round, keys } = this.#outbox.beginRound(time, due);
    round.uptime = uptime;
    const answers: [Key, boolean][] = [];
    const until = performance.now() + ANSWERS_WAIT_MS;
    let asked = 0;
    for (const key of keys) {
      asked++;
      const alive = await this.#isAlive(key);
      if (alive !== undefined) answers.push([key, alive]);
      if (performance.now() >= until) break;
    }
    [round.answered, round.answeredUptime] = readMoment();
    this.#outbox.endRound(round, answers);
    this.#changed.notify();
    return keys.slice(asked);
  }

  /** Makes one request at a time. */
  async #send(): Promise<void> {
    while (!this.#stopped) {
      try {
        await (this.#started ? this.#postWhatWaits() : this.#putHistory());
        this.#problem = undefined;
        this.#changed.notify();
      } catch (caught) {
        await this.#recoverFrom(failureOf(caught));
      }
    }
  }

  async #putHistory(): Promise<void> {
    await this.#sender.putHistory();
    this.#started = true;
  }

  /** Sends the changes first, since the oldest answers may follow some of them. */
  async #postWhatWaits(): Promise<void> {
    const { queue, rounds } = this.#outbox;
    await this.#changed.waitFor(() => queue.size > 0 || rounds.size > 0 || this.#stopped, Infinity);
    const waiting = this.#outbox.ready();
    const [round] = rounds;
    const forHistory = waiting.filter((entry) => entry.inHistory);
    const isOverdue = ({ recorded, replayed }: Entry) => performance.now() - Math.max(recorded, replayed) > LONG_WAIT_MS;
    if (forHistory.some(isOverdue)) await this.#sender.addToHistory(forHistory);
    await this.#sender.postChanges(waiting);
    if (round) await this.#sender.postAnswers(round);
  }
}

function checkedHistory(change: Change): Change {
  try {
    return checkedCopy(change, { inHistory: true });
  } catch (caught) {
    throw badHistory(change, failureOf(caught));
  }
}
