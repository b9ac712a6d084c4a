/** Finds meters that only a coarse time makes equal. The agent would take the second for a repeat, and bill one. */

import type { Change } from "./change.js";
import { PlimsollError } from "./errors.js";
import { keyOf } from "./outbox.js";
import { micros } from "./time.js";

const WITHIN_MS = 1000; // how long a meter is remembered. An equal meter that comes later is taken for a repeat.

interface Recorded {
  readonly key: string;
  readonly given: Change; // the daemon's own object, which is never read
  readonly copy: Change;
  readonly when: number;
}

/** The meters that were recorded lately with a time in whole milliseconds, as a Date gives. */
export class RecentMeters {
  readonly #first = new Map<string, Recorded>();
  #sweptAt = 0;

  /** Throws for a meter that equals a recent one, unless it is the same object. now is in milliseconds of the monotonic clock. */
  admit(given: Change, copy: Change, now: number): void {
    if (!isCoarseMeter(copy)) return;
    this.#sweep(now);
    const key = meterKey(copy);
    const first = this.#first.get(key);
    if (!first || now - first.when >= WITHIN_MS) {
      this.#first.set(key, { key, given, copy, when: now });
      return;
    }
    const sameReading = copy.uptime !== undefined && copy.uptime.elapsed_ns === first.copy.uptime?.elapsed_ns;
    if (first.given === given || sameReading) return;
    const problem = `${keyOf(copy)} has just had an equal meter with that time, and the two would count as one`;
    throw new PlimsollError("id_conflict", `${problem}: date each meter with now(), and not with a Date`);
  }

  /** Lets a change be made and given again, after its call has failed. */
  forget(copy: Change): void {
    if (isCoarseMeter(copy)) this.#first.delete(meterKey(copy));
  }

  #sweep(now: number): void {
    if (now - this.#sweptAt < WITHIN_MS) return;
    this.#sweptAt = now;
    for (const { key, when } of this.#first.values()) {
      if (now - when >= WITHIN_MS) this.#first.delete(key);
    }
  }
}

function isCoarseMeter({ step, at, meters = {} }: Change): boolean {
  return step === "meter" && Object.keys(meters).length > 0 && micros(at) % 1000n === 0n;
}

function meterKey({ tenant, sandbox, at, meters, dimensions }: Change): string {
  const sorted = (set?: object) =>
    set &&
    Object.entries(set)
      .map(([name, value]) => JSON.stringify([name, `${value}`]))
      .sort();
  return JSON.stringify([tenant, sandbox, at, sorted(meters), sorted(dimensions)]);
}
