/** Finds meters that only a coarse time makes equal. The agent would take the second for a repeat, and bill one. */

import type { Change } from "./change.js";
import { RESIDUES } from "./clocks.js";
import { PlimsollError } from "./errors.js";
import { keyOf } from "./outbox.js";
import { micros } from "./time.js";

const REMEMBERED = 1 << 15; // an equal meter that comes after so many others may be taken for a repeat

/** The last meters that had nothing to tell them apart but a time in whole milliseconds, as a Date gives. */
export class RecentMeters {
  #newer = new Map<string, Change | bigint>(); // exact uptimes, or else the daemon's own objects, which are never read
  #older = new Map<string, Change | bigint>();
  readonly #onlyKey = new WeakMap<Change, string>(); // of an object, or "" if the daemon alters that object for each meter

  /** Throws for a meter that equals a recent one, unless it is the same object or has the same uptime. */
  admit(given: Change, copy: Change): void {
    if (copy.step !== "meter" || !Object.keys(copy.meters ?? {}).length || copy.id || micros(copy.at) % 1000n) return;
    const key = meterKey(copy);
    this.#onlyKey.set(given, (this.#onlyKey.get(given) ?? key) === key ? key : "");
    const first = this.#newer.get(key) ?? this.#older.get(key);
    const uptime = exactUptime(copy);
    if (first && first !== uptime && (first !== given || !this.#onlyKey.get(given))) {
      throw new PlimsollError(
        "id_conflict",
        `${keyOf(copy)}: an equal meter with that time was recorded before. If this is the same usage, nothing more is needed. ` +
          "If it is new, give it an id, as the time is too coarse to tell the two apart",
      );
    }
    if (this.#newer.size === REMEMBERED) [this.#newer, this.#older] = [new Map(), this.#newer];
    this.#newer.set(key, uptime ?? given);
  }

  /** Lets a change be made and given again, after its call has failed. */
  forget(copy: Change): void {
    if (copy.step === "meter") for (const meters of [this.#newer, this.#older]) meters.delete(meterKey(copy));
  }
}

function exactUptime({ uptime }: Change): bigint | undefined {
  const elapsed = BigInt(uptime?.elapsed_ns ?? 0);
  return elapsed % 10n ? elapsed : undefined;
}

/** What the agent compares. Of an uptime that is only the remainder, which all of a thread's uptimes share. */
function meterKey(change: Change): string {
  const { tenant, sandbox, at, meters, dimensions } = change;
  const uptime = exactUptime(change);
  const sorted = (set?: object) =>
    set &&
    Object.entries(set)
      .map(([name, value]) => JSON.stringify([name, `${value}`]))
      .sort();
  return JSON.stringify([tenant, sandbox, at, sorted(meters), sorted(dimensions), `${uptime && uptime % RESIDUES}`]);
}
