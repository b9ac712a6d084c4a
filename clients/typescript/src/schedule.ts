const MAX_SWEEP = 1000; // so that a sweep fits in one request

interface Sweep {
  due: number;
  readonly keys: Set<string>;
}

/**
 * Groups sandboxes in sweeps, so that each group is asked about at one moment and renewed in one request.
 * Times are milliseconds of the monotonic clock.
 *
 * 1. A sandbox joins a sweep that has room, and so is first due within a period.
 * 2. A new sweep is first due after a random half to whole period, which keeps hosts that started together apart.
 * 3. A sweep is due again a period after it was due, however late it ran, so hosts that were paused together stay apart.
 * 4. A sweep that has just run joins another if both fit in one, and the other is at least half a period away.
 */
export class Schedule {
  readonly #periodMs: number;
  readonly #jitter: () => number;
  readonly #sweeps = new Set<Sweep>();
  readonly #sweepOf = new Map<string, Sweep>();
  readonly #atOnce = new Set<string>();

  /** jitter returns a random number from 0 to 1. */
  constructor(periodMs: number, jitter: () => number) {
    this.#periodMs = periodMs;
    this.#jitter = jitter;
  }

  has(key: string): boolean {
    return this.#sweepOf.has(key) || this.#atOnce.has(key);
  }

  /** Makes a key due within a period, and in every period after that. */
  add(key: string, now: number): void {
    if (this.#sweepOf.has(key)) return;
    const sweep = this.#withRoom(1, now) ?? { due: now + this.#periodMs * (1 - this.#jitter() / 2), keys: new Set() };
    this.#sweeps.add(sweep);
    this.#join(sweep, key);
  }

  /** Makes a key due at once, and in every period after that. */
  hurry(key: string): void {
    this.#atOnce.add(key);
  }

  hurryAll(): void {
    for (const key of this.#sweepOf.keys()) this.hurry(key);
  }

  delete(key: string): void {
    this.#atOnce.delete(key);
    this.#sweepOf.get(key)?.keys.delete(key);
    this.#sweepOf.delete(key);
  }

  /** Returns up to limit keys that are due. */
  take(now: number, limit: number): string[] {
    for (const sweep of [...this.#sweeps].filter(({ due }) => due <= now).sort((a, b) => a.due - b.due)) {
      if (this.#atOnce.size < limit) this.#run(sweep, now);
    }
    const keys: string[] = [];
    for (const key of this.#atOnce) {
      if (keys.length === limit) break;
      keys.push(key);
      this.#atOnce.delete(key);
      this.add(key, now);
    }
    return keys;
  }

  #run(sweep: Sweep, now: number): void {
    for (const key of sweep.keys) this.hurry(key);
    this.#sweeps.delete(sweep);
    const other = this.#withRoom(sweep.keys.size, now + this.#periodMs / 2);
    if (other) {
      for (const key of sweep.keys) this.#join(other, key);
    } else if (sweep.keys.size) {
      sweep.due += this.#periodMs * (1 + Math.floor((now - sweep.due) / this.#periodMs));
      this.#sweeps.add(sweep);
    }
  }

  #withRoom(count: number, notBefore: number): Sweep | undefined {
    for (const sweep of this.#sweeps) {
      if (sweep.due >= notBefore && sweep.keys.size + count <= MAX_SWEEP) return sweep;
    }
    return undefined;
  }

  #join(sweep: Sweep, key: string): void {
    sweep.keys.add(key);
    this.#sweepOf.set(key, sweep);
  }
}
