/**
 * What a Tracker has yet to tell the agent, and what it must tell again after the agent's restart. There is no I/O here.
 * A parameter called now is in milliseconds of the monotonic clock, and one called time in microseconds of the wall clock.
 */

import { type Change, stops, takes } from "./change.js";
import type { Uptime } from "./clocks.js";
import type { PlimsollError } from "./errors.js";
import type { Name } from "./events.js";
import { Schedule } from "./schedule.js";
import { micros } from "./time.js";

const MAX_STOPS = 1 << 15; // how many stopped sandboxes keep the time of their last change

/** A Name as the key of a Map. */
export type Key = string;

export function keyOf({ tenant, sandbox }: Name): Key {
  return JSON.stringify({ tenant, sandbox });
}

export function nameOf(key: Key): Name {
  return JSON.parse(key);
}

/** A change on its way to the agent. */
export class Entry {
  readonly change: Change;
  readonly key: Key;
  readonly at: bigint;
  queued = false; // the agent has yet to answer for the change
  inHistory = true;
  recorded = 0; // by the monotonic clock
  replayed = 0; // likewise, when a history last had it
  waitsFor: Round | undefined; // the round whose answers must be sent first
  datedHere = false; // it was dated while this process ran, and so not in an earlier boot
  unnamed = false; // it is a stop that is dated after the daemon's list, of a sandbox that was unnamed
  outdated = false; // the agent has said that this is an old change, given again
  refusal: PlimsollError | undefined;

  constructor(change: Change) {
    this.change = change;
    this.key = keyOf(change);
    this.at = micros(change.at);
  }

  get onlyMeters(): boolean {
    return this.change.step === "meter";
  }

  /** A history may have rounded the time of a change that has an id. */
  repeats({ at, change }: Entry): boolean {
    return this.change.id === change.id && (Boolean(change.id) || (this.at === at && this.change.step === change.step));
  }
}

/** The answers of alive for the sandboxes that were due together. */
export interface Round {
  readonly number: number;
  readonly time: bigint; // before alive was asked, so that no renew is dated after a death
  answered: bigint; // after that, so that no missing note is dated before a stop
  readonly answers: Map<Key, boolean>;
  uptime?: Uptime | undefined; // read together with time
  answeredUptime?: Uptime | undefined;
}

/** The time of a sandbox's last change that was in order, and the ids of its changes of that time. */
interface Latest {
  readonly at: bigint;
  readonly ids: Set<string>;
}

function follows({ at, change }: Entry, latest: Latest): boolean {
  return at > latest.at || (at === latest.at && !latest.ids.has(change.id ?? ""));
}

/** A sandbox that the agent may take to be running. */
class Sandbox {
  kept: Entry[] = []; // its confirmed takes, resizes and stops
  passed: Entry[] = []; // outdated ones that may only have been sent twice; see keep
  queued = 0; // how many more of those are in the queue
  changedAfter = 0; // the last round that began before its last change
  last: Round | undefined; // the round of its last answer
  alive = true; // that answer
  turned: Round | undefined; // the last round whose answer differed from the one before
  waitsFor: Round | undefined; // as for its last change
  runs = false; // by the daemon's list, and by the confirmed changes since. A no is only a doubt.
  unnamed = false; // the history has it, the daemon's list left it out, and no take, resize or yes has shown that it has run since
  latest: Latest | undefined;

  advanceTo({ at, change }: Entry): void {
    if (this.latest?.at !== at) this.latest = { at, ids: new Set() };
    if (change.id) this.latest.ids.add(change.id);
  }

  /** A new change that is sent twice is outdated by the take or stop behind it in the queue. It is kept once that change is. */
  keep(entry: Entry, wasInOrder: boolean, isStopped: boolean): void {
    if (entry.outdated) {
      if (wasInOrder) this.passed.push(entry);
      return;
    }
    if (takes(entry.change) || stops(entry.change)) for (const earlier of this.passed) this.kept.push(earlier);
    this.kept.push(entry);
    this.passed = [];
    const ofAnEarlierRun = stops(entry.change) && !wasInOrder && !isStopped;
    if (!ofAnEarlierRun) this.runs = !stops(entry.change) && !this.unnamed;
    if (!this.latest) this.advanceTo(entry);
  }
}

/** The agent decides which sandboxes run. Each reply names the sandboxes that do not, and only then are they forgotten here. */
export class Outbox {
  readonly queue = new Set<Entry>(); // oldest first
  readonly rounds = new Set<Round>(); // with answers to send, oldest first
  readonly #periodMs: number;
  readonly #began: bigint; // the history had every change before this time that was not saved
  readonly #sandboxes = new Map<Key, Sandbox>();
  readonly #due: Schedule;
  readonly #stops = new Map<Key, Latest>(); // these tell a take that is given again
  readonly #firstRound: Round; // whose answers are the daemon's list of running sandboxes
  #firstHistory: Entry[]; // until the agent has saved it
  #roundNumber = 1;

  constructor(
    periodMs: number,
    history: readonly Change[],
    running: readonly Key[],
    now: number,
    began: bigint,
    uptime?: Uptime,
    jitter = () => 0,
  ) {
    this.#periodMs = periodMs;
    this.#began = began;
    this.#due = new Schedule(periodMs, jitter);
    this.#firstHistory = history.map((change) => new Entry(change));
    for (const entry of this.#firstHistory) {
      if (entry.onlyMeters) continue;
      const sandbox = this.#sandbox(entry.key);
      sandbox.advanceTo(entry);
      sandbox.unnamed = true;
    }
    this.#firstRound = { number: this.#roundNumber, time: began, answered: began, answers: new Map(running.map((key) => [key, true])) };
    this.#firstRound.uptime = uptime;
    for (const key of running) {
      const sandbox = this.#sandbox(key);
      sandbox.runs = true;
      sandbox.unnamed = false;
      sandbox.last = this.#firstRound;
      sandbox.turned = this.#firstRound;
      this.#due.add(key, now);
    }
    if (running.length) this.rounds.add(this.#firstRound);
  }

  /** Whether the agent has yet to renew the sandboxes of the daemon's list. */
  get owesFirstRenews(): boolean {
    return this.rounds.has(this.#firstRound);
  }

  record(change: Change, now: number, time: bigint): Entry {
    const entry = new Entry(change);
    entry.queued = true;
    entry.recorded = now;
    this.queue.add(entry);
    entry.datedHere = this.#began <= entry.at && entry.at <= time;
    if (entry.onlyMeters) return entry;
    const sandbox = this.#sandbox(entry.key);
    // In a history, an old change that is given again would pass for the latest. So such a change waits to be posted.
    const latest = sandbox.latest ?? { at: this.#began, ids: new Set() };
    const clockSteppedBack = time < latest.at;
    const repeats = sandbox.unnamed && sandbox.kept.some((kept) => entry.repeats(kept));
    entry.inHistory = !repeats && (follows(entry, latest) || clockSteppedBack);
    const mayHaveRacedList = takes(change) && entry.inHistory;
    const followsList = !repeats && this.#followsList(entry);
    if (stops(change)) entry.unnamed = sandbox.unnamed && followsList;
    else if (mayHaveRacedList || followsList) sandbox.unnamed = false;
    if (entry.inHistory) sandbox.advanceTo(entry);
    this.#followAnswers(sandbox, entry);
    sandbox.queued++;
    sandbox.changedAfter = this.#roundNumber;
    if (stops(change)) this.#due.delete(entry.key);
    else if (Number(time - entry.at) > 1000 * this.#periodMs) this.#due.hurry(entry.key);
    else this.#due.add(entry.key, now);
    return entry;
  }

  /** Reports whether a change happened after the daemon gave its list. Uptimes tell that even if the wall clock has stepped. */
  #followsList({ at, change, datedHere }: Entry): boolean {
    const listed = this.#firstRound.uptime;
    if (listed && change.uptime?.boot_id === listed.boot_id) return BigInt(change.uptime.elapsed_ns) > BigInt(listed.elapsed_ns);
    return stops(change) ? datedHere : at >= this.#began;
  }

  /** Makes a change wait for its sandbox's unsent answers, unless all that they say is that the sandbox ran until the change. */
  #followAnswers(sandbox: Sandbox, entry: Entry): void {
    const { last } = sandbox;
    if (last && this.#isUnsent(last) && last.number > sandbox.changedAfter) {
      const onlyYes = sandbox.alive && !this.#isUnsent(sandbox.turned);
      const saysAsMuch = stops(entry.change) || (!takes(entry.change) && entry.at >= last.time);
      if (onlyYes && entry.inHistory && saysAsMuch) this.#dropAnswer(last, entry.key);
      else sandbox.waitsFor = last;
    }
    entry.waitsFor = sandbox.waitsFor;
  }

  #isUnsent(round: Round | undefined): boolean {
    return round !== undefined && this.rounds.has(round);
  }

  #dropAnswer(round: Round, key: Key): void {
    round.answers.delete(key);
    if (!round.answers.size) this.rounds.delete(round);
  }

  /** Returns the queued changes that wait for no answers. They go before the oldest round. */
  ready(): Entry[] {
    return [...this.queue].filter((entry) => !this.#isUnsent(entry.waitsFor));
  }

  /** Takes changes off the queue once the agent has saved them, or has refused them. */
  settle(entries: readonly Entry[], stopped: Iterable<Key>, now: number): void {
    const gone = new Set(stopped);
    for (const entry of entries) {
      this.queue.delete(entry);
      const wasInOrder = entry.inHistory;
      entry.queued = false;
      entry.inHistory = true;
      if (entry.onlyMeters) continue;
      const sandbox = this.#sandbox(entry.key);
      sandbox.queued--;
      if (!entry.refusal) sandbox.keep(entry, wasInOrder, gone.has(entry.key));
      if (sandbox.queued) continue;
      sandbox.passed = [];
      this.#due.add(entry.key, now);
    }
    this.forget(gone);
  }

  forget(stopped: Iterable<Key>): void {
    for (const key of stopped) {
      const sandbox = this.#sandboxes.get(key);
      if (!sandbox || sandbox.queued) continue;
      this.#sandboxes.delete(key);
      this.#due.delete(key);
      if (sandbox.latest) this.#stops.set(key, sandbox.latest);
    }
    for (const oldest of this.#stops.keys()) {
      if (this.#stops.size <= MAX_STOPS) break;
      this.#stops.delete(oldest);
    }
  }

  #sandbox(key: Key): Sandbox {
    const known = this.#sandboxes.get(key);
    if (known) return known;
    const sandbox = new Sandbox();
    sandbox.latest = this.#stops.get(key);
    this.#stops.delete(key);
    this.#sandboxes.set(key, sandbox);
    return sandbox;
  }

  /**
   * Returns what starts the agent's tracker: each running sandbox's confirmed changes, and then the unconfirmed ones that are ready.
   * A stop with no take before it is left out. If a fast clock dated that stop, the agent would put it after the next take.
   */
  history(): Entry[] {
    const confirmed = [...this.#sandboxes.values()].flatMap(({ kept }) => {
      const first = kept.findIndex((entry) => !stops(entry.change));
      return first < 0 ? [] : kept.slice(first);
    });
    return [...this.#firstHistory, ...confirmed, ...this.ready()].filter((entry) => entry.inHistory);
  }

  /** Reports whether a change is of the history that the daemon gave, and the agent has yet to save that. */
  isUnsavedHistory(entry: Entry): boolean {
    return this.#firstHistory.includes(entry);
  }

  /** Returns the names that go with the history: those that run once its queued changes have happened. */
  running(): Key[] {
    const runs = new Map([...this.#sandboxes].map(([key, sandbox]) => [key, sandbox.runs]));
    for (const { key, change, inHistory } of this.ready()) {
      if (inHistory && (takes(change) || stops(change))) runs.set(key, takes(change));
    }
    return [...runs.keys()].filter((key) => runs.get(key));
  }

  /** Reports whether the daemon has said that the sandbox runs, in its list or by a change since. */
  mayRun(key: Key): boolean {
    const sandbox = this.#sandboxes.get(key);
    return sandbox !== undefined && (sandbox.runs || (sandbox.queued > 0 && !sandbox.unnamed));
  }

  /** Takes the agent's reply to the history. Every sandbox is then due, unless the daemon's list is about to renew it. */
  started(stopped: Iterable<Key>): void {
    for (const entry of this.#firstHistory) {
      if (entry.onlyMeters) continue;
      this.#sandbox(entry.key).kept.push(entry);
      if (!this.#firstRound.answers.has(entry.key)) this.#due.hurry(entry.key);
    }
    this.#firstHistory = [];
    this.forget(stopped);
    if (!this.owesFirstRenews) this.askAll();
  }

  askAll(): void {
    this.#due.hurryAll();
  }

  /** Returns the sandboxes that alive should be asked about now. */
  takeDue(now: number, limit: number): Key[] {
    return this.#due.take(now, limit);
  }

  /** Also returns those of the due sandboxes that have not stopped since they were taken. */
  beginRound(time: bigint, due: Key[]): { round: Round; keys: Key[] } {
    this.#roundNumber++;
    const keys = due.filter((key) => this.#due.has(key));
    return { round: { number: this.#roundNumber, time, answered: time, answers: new Map() }, keys };
  }

  /**
   * Of a row of equal answers, only the last yes waits, and the first answer if it differs from the one before.
   * So nothing grows while the agent is away.
   */
  endRound(round: Round, answers: Iterable<[Key, boolean]>): void {
    for (const [key, alive] of answers) {
      const sandbox = this.#sandboxes.get(key);
      if (!sandbox || sandbox.changedAfter >= round.number) continue;
      const { last } = sandbox;
      if (alive) sandbox.unnamed = false;
      const lastChange = sandbox.kept.at(-1)?.change;
      if (alive && !sandbox.runs && lastChange && !stops(lastChange)) {
        sandbox.runs = true; // the daemon's list left it out
        sandbox.turned = round; // so no stop takes the place of this yes
      }
      if (last && this.rounds.has(last) && last.number > sandbox.changedAfter && sandbox.alive === alive) {
        if (!alive) continue;
        if (last !== sandbox.turned) this.#dropAnswer(last, key);
      }
      if (alive !== sandbox.alive) sandbox.turned = round;
      sandbox.last = round;
      sandbox.alive = alive;
      round.answers.set(key, alive);
    }
    if (round.answers.size) this.rounds.add(round);
  }
}
