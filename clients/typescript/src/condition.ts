import { after } from "./time.js";

/** Lets callers wait until some state holds. Whoever changes the state calls notify. */
export class Condition {
  readonly #waiters = new Set<() => void>();

  notify(): void {
    for (const look of this.#waiters) look();
  }

  /** Returns false if the time runs out first. */
  waitFor(holds: () => boolean, timeoutMs = Infinity): Promise<boolean> {
    if (holds()) return Promise.resolve(true);
    return new Promise((resolve) => {
      const finish = (held: boolean) => {
        timer.cancel();
        this.#waiters.delete(look);
        resolve(held);
      };
      const look = () => {
        if (holds()) finish(true);
      };
      const timer = after(timeoutMs, () => finish(false));
      this.#waiters.add(look);
    });
  }
}
