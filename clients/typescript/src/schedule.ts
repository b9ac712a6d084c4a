/** When to ask about each sandbox. Times are milliseconds of the monotonic clock. */
export class Schedule {
  readonly #periodMs: number;
  readonly #atOnce = new Set<string>();
  readonly #later = new Map<string, number>(); // soonest first, since every key waits for the same period

  constructor(periodMs: number) {
    this.#periodMs = periodMs;
  }

  /** Makes a key due in a period, unless it is due sooner. */
  add(key: string, now: number): void {
    if (!this.#atOnce.has(key) && !this.#later.has(key)) this.#later.set(key, now + this.#periodMs);
  }

  /** Makes a key due at once. */
  hurry(key: string): void {
    this.#later.delete(key);
    this.#atOnce.add(key);
  }

  hurryAll(): void {
    for (const key of this.#later.keys()) this.hurry(key);
  }

  delete(key: string): void {
    this.#atOnce.delete(key);
    this.#later.delete(key);
  }

  /** Returns up to limit keys that are due, and makes them due again in a period. */
  take(now: number, limit: number): string[] {
    const keys: string[] = [];
    for (const key of this.#atOnce) {
      if (keys.length === limit) break;
      keys.push(key);
    }
    for (const [key, due] of this.#later) {
      if (keys.length === limit || due > now) break;
      keys.push(key);
    }
    for (const key of keys) {
      this.delete(key);
      this.add(key, now);
    }
    return keys;
  }
}
