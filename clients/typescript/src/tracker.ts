import { randomUUID } from "node:crypto";
import { setImmediate as yieldToIO } from "node:timers/promises";
import type { Agent } from "./agent.js";
import { type Change, checkedCopy, checkFields } from "./change.js";
import { ClockSteps, wallMicros } from "./clocks.js";
import { Condition } from "./condition.js";
import { failureOf, type Logger, PlimsollError } from "./errors.js";
import type { Name } from "./events.js";
import { type Entry, type Key, keyOf, nameOf, Outbox } from "./outbox.js";
import { LONG_WAIT_MS, MAX_ITEMS, NOT_READY, Sender } from "./sender.js";
import { micros } from "./time.js";
import { RETRY_PAUSE_MS } from "./transport.js";
import { RecentMeters } from "./twins.js";

const MIN_LEASE_MS = 300;
const TICK_MS = 50; // between looks for sandboxes that are due
const START_WAIT_MS = 2000; // how long a new tracker waits for a journal that is not ready
const CLOCK_JUMP_MS = 1000; // by which the wall clock outruns the monotonic clock across a suspension
const HOPELESS = ["not_found", "too_large", "invalid", "forbidden"]; // the codes with which a start fails at once

export interface TrackerOptions {
  /**
   * What really happened, each sandbox's changes in order. Include every running sandbox's changes from the take of its
   * present run on, and the changes of every sandbox whose stop was not confirmed. A sandbox that the journal lists and
   * the history leaves out runs on if alive says so. Otherwise it is charged up to its last renew.
   */
  history?: Iterable<Change>;
  /**
   * Is asked before each renew, about one sandbox at a time, so it must answer quickly. It must say no for a name that
   * the daemon does not know. It can be called before start returns.
   */
  alive?: (name: Name) => boolean | Promise<boolean>;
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
  readonly #leaseMs: number;
  readonly #logger: Logger;
  readonly #outbox: Outbox;
  readonly #sender: Sender;
  readonly #hadHistory: boolean;
  readonly #clockSteps = new ClockSteps();
  readonly #recentMeters = new RecentMeters();
  readonly #changed = new Condition();
  readonly #recording = new Map<Entry, Condition>(); // one for each call of record, so that a reply wakes only its own callers
  readonly #ending = new AbortController(); // its reason is what calls throw once the tracker has stopped
  #started = false; // the agent's present process has the history
  #problem: PlimsollError | undefined; // why nothing is being saved
  #draining = false; // no more renews fall due

  /** Gives the agent the history. An agent has one tracker, so this fences the last, whose calls then fail with "fenced". */
  static async start(agent: Agent, options: TrackerOptions = {}): Promise<Tracker> {
    const tracker = new Tracker(agent, options);
    tracker.#inBackground(tracker.#ask());
    try {
      await tracker.#awaitStart(options.timeoutMs ?? 60_000);
    } catch (failure) {
      tracker.#stop(failure);
      throw failure;
    }
    return tracker;
  }

  private constructor(agent: Agent, { history = [], alive, leaseMs = 30_000, logger = console }: TrackerOptions) {
    if (!Number.isInteger(leaseMs) || leaseMs < MIN_LEASE_MS) {
      throw new PlimsollError("invalid", `leaseMs must be a whole number of at least ${MIN_LEASE_MS}, not ${leaseMs}`);
    }
    const changes = validChanges(history, logger);
    this.#alive = alive;
    this.#leaseMs = leaseMs;
    this.#logger = logger;
    this.#hadHistory = changes.some(({ step }) => step !== "meter");
    this.#outbox = new Outbox(leaseMs / 3, changes, wallMicros());
    const onSettled = (entry: Entry) => this.#recording.get(entry)?.notify();
    this.#sender = new Sender({ agent, outbox: this.#outbox, leaseMs, logger, signal: this.#ending.signal, onSettled });
    this.#clockSteps.look();
  }

  /** The journal may not list every running sandbox, as when it is a restored copy. Only a history can have those renewed. */
  get mayLackSandboxes(): boolean {
    return this.#sender.mayLackSandboxes;
  }

  /**
   * Saves a change. Give each sandbox's changes in order, as soon as they have happened. They are queued in the order of
   * the calls, so a caller need not wait for one before it gives the next.
   *
   * After the code "timeout", the change stays queued, and is saved when the agent can. After "fenced" or "closed", give
   * the change to the next tracker. Any other PlimsollError is a refusal.
   */
  async record(change: Change, { timeoutMs = Infinity }: { timeoutMs?: number } = {}): Promise<void> {
    checkFields(change);
    const copy = checkedCopy(change);
    this.#ending.signal.throwIfAborted();
    this.#recentMeters.admit(change, copy);
    const entry = this.#outbox.record(this.#withUptime(copy), performance.now(), wallMicros());
    const settled = new Condition();
    this.#recording.set(entry, settled);
    this.#changed.notify();
    try {
      await this.#await(settled, () => !entry.queued, timeoutMs);
    } finally {
      this.#recording.delete(entry);
      if (entry.queued || entry.refusal) this.#recentMeters.forget(copy);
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

  /** With no history to save, a tracker that the journal is not ready for may start later, and queues changes meanwhile. */
  async #awaitStart(timeoutMs: number): Promise<void> {
    const isDecided = () => this.#started || this.#problemIs(HOPELESS);
    const mayStartLater = this.#outbox.history().length === 0;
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

  /** Makes some requests, and reports whether they succeeded. After a failure, it pauses. */
  async #attempt(requests: () => Promise<void>): Promise<boolean> {
    try {
      await requests();
    } catch (caught) {
      await this.#recoverFrom(failureOf(caught));
      return false;
    }
    this.#problem = undefined;
    this.#changed.notify();
    return true;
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
    let listed = false;
    while (this.#alive && !listed) {
      await this.#attempt(async () => {
        await this.#sender.adoptListed();
        listed = true;
      });
    }
    const listedAt = performance.now(); // with a slow alive, some sandbox would always be due by the present time
    while (await this.#askThoseDue(listedAt)) await yieldToIO();
    await this.#checkAlive();
    this.#sender.watchesJournal = this.#alive !== undefined && (!this.#hadHistory || this.#outbox.vouched().length > 0);
    this.#inBackground(this.#send());
    let offset = Date.now() - performance.now();
    while (!this.#stopped) {
      const moreAreDue = await this.#askThoseDue();
      await (moreAreDue ? yieldToIO() : this.#pause(TICK_MS));
      const before = offset;
      offset = Date.now() - performance.now();
      if (offset - before > CLOCK_JUMP_MS) this.#outbox.askAll();
    }
  }

  /** A daemon that keeps a history leaves out the sandboxes that have died, which may be all of them. Those must not run on by default. */
  async #checkAlive(): Promise<void> {
    const vouched = this.#outbox.vouched();
    if (!vouched[0] || !(await this.#isAlive(keyOf({ ...nameOf(vouched[0]), sandbox: randomUUID() })))) return;
    const problem = `alive says yes to a made-up name, so it cannot show that ${vouched[0]} runs: make it say no for a name that the daemon does not know`;
    throw new PlimsollError("invalid", problem);
  }

  async #isAlive(key: Key): Promise<boolean | undefined> {
    try {
      return !this.#alive || Boolean(await this.#alive(nameOf(key)));
    } catch (failure) {
      this.#logger.error(`plimsoll: cannot tell whether ${key} is alive: ${failure}`);
      return undefined;
    }
  }

  /** Asks about the sandboxes that were due at a moment of the monotonic clock, and returns whether there may be more. */
  async #askThoseDue(moment = performance.now()): Promise<boolean> {
    this.#clockSteps.look();
    if (this.#draining || this.#stopped) return false;
    const { round, keys } = this.#outbox.beginRound(moment, wallMicros(), MAX_ITEMS);
    const answers: [Key, boolean][] = [];
    for (const key of keys) {
      const alive = await this.#isAlive(key);
      if (alive !== undefined) answers.push([key, alive]);
    }
    round.answered = wallMicros();
    this.#outbox.endRound(round, answers);
    this.#changed.notify();
    return keys.length === MAX_ITEMS;
  }

  /** Makes one request at a time. */
  async #send(): Promise<void> {
    while (!this.#stopped) {
      await this.#attempt(() => (this.#started ? this.#postWhatWaits() : this.#putHistory()));
    }
  }

  async #putHistory(): Promise<void> {
    await this.#sender.putHistory();
    this.#started = true;
  }

  /** Sends the changes first, since the oldest answers may follow some of them. */
  async #postWhatWaits(): Promise<void> {
    const { queue, rounds } = this.#outbox;
    const patienceMs = this.#sender.watchesJournal ? this.#leaseMs : Infinity;
    const busy = await this.#changed.waitFor(() => queue.size > 0 || rounds.size > 0 || this.#stopped, patienceMs);
    const waiting = this.#outbox.ready();
    const [round] = rounds;
    // A copy of a journal may learn what it lacks only from the cell, and only a reply can say so.
    if (!busy) await this.#sender.postAlive(wallMicros(), []);
    const forHistory = waiting.filter((entry) => entry.inHistory);
    const isOverdue = ({ recorded, replayed }: Entry) => performance.now() - Math.max(recorded, replayed) > LONG_WAIT_MS;
    if (forHistory.some(isOverdue)) await this.#sender.addToHistory(forHistory);
    await this.#sender.postChanges(waiting);
    if (round) await this.#sender.postAnswers(round);
  }
}

/**
 * Leaves out what was refused when it was recorded, since a daemon keeps a change before that. An unknown field or an
 * unreadable time is an error instead. It suggests a fault in reading the history back, which would end every sandbox.
 */
function validChanges(history: Iterable<Change>, logger: Logger): Change[] {
  return [...history].flatMap((change) => {
    checkFields(change);
    micros(change.at);
    try {
      return [checkedCopy(change)];
    } catch (caught) {
      logger.warn(`plimsoll: a change of ${keyOf(change)} in the history is left out: ${failureOf(caught).message}`);
      return [];
    }
  });
}
