/** Finds meters that only a coarse time makes equal. The agent would take the second for a repeat, and bill one. */

import type { Change } from "./change.js";
import { RESIDUES } from "./clocks.js";
import { PlimsollError } from "./errors.js";
import { keyOf } from "./outbox.js";
import { micros } from "./time.js";

const REMEMBERED = 1 << 15; // an equal meter that comes after so many others may be taken for a repeat

/** Equal meters, by their readings. These are the daemon's own objects, which are never read. */
type Equals = Map<bigint | undefined, Change>;

/** The last meters that had nothing to tell them apart but a time in whole milliseconds, as a Date gives. */
export class RecentMeters {
  #newer = new Map<string, Equals>();
  #older = new Map<string, Equals>();
  readonly #onlyKey = new WeakMap<Change, string>(); // of an object, or "" if the daemon alters that object for each meter

  /** Throws for a meter that equals a recent one, unless it is the same object. */
  admit(given: Change, copy: Change): void {
    if (copy.step !== "meter" || !Object.keys(copy.meters ?? {}).length || copy.id || micros(copy.at) % 1000n) return;
    const key = meterKey(copy);
    const exactKey = `${key} ${exactUptime(copy)}`;
    this.#onlyKey.set(given, (this.#onlyKey.get(given) ?? exactKey) === exactKey ? exactKey : "");
    const reading = readingOf(copy);
    const hasTwin = (equals?: Equals) => {
      if (!equals?.size) return false;
      if (equals.has(reading)) return equals.get(reading) !== given || !this.#onlyKey.get(given);
      return reading === undefined || equals.has(undefined); // for the agent, no reading equals any reading
    };
    if (hasTwin(this.#newer.get(key)) || hasTwin(this.#older.get(key))) {
      throw new PlimsollError(
        "id_conflict",
        `${keyOf(copy)}: an equal meter with that time was recorded before. If this is the same usage, nothing more is needed. ` +
          "If it is new, give it an id, as the time is too coarse to tell the two apart",
      );
    }
    if (this.#newer.size === REMEMBERED) [this.#newer, this.#older] = [new Map(), this.#newer];
    const equals: Equals = this.#newer.get(key) ?? new Map();
    this.#newer.set(key, equals.set(reading, given));
  }

  /** Lets a change be made and given again, after its call has failed. */
  forget(copy: Change): void {
    if (copy.step !== "meter") return;
    for (const meters of [this.#newer, this.#older]) meters.get(meterKey(copy))?.delete(readingOf(copy));
  }
}

function exactUptime({ uptime, uptime_deduced }: Change): bigint | undefined {
  const elapsed = BigInt(uptime?.elapsed_ns ?? 0);
  return elapsed % 10n > 0n && !uptime_deduced ? elapsed : undefined;
}

/** What the agent compares of an uptime: only the remainder, which all of a thread's uptimes share. */
function readingOf(change: Change): bigint | undefined {
  const uptime = exactUptime(change);
  return uptime && uptime % RESIDUES;
}

function meterKey({ tenant, sandbox, at, meters, dimensions }: Change): string {
  const sorted = (set?: object) =>
    set &&
    Object.entries(set)
      .map(([name, value]) => JSON.stringify([name, `${value}`]))
      .sort();
  return JSON.stringify([tenant, sandbox, at, sorted(meters), sorted(dimensions)]);
}
