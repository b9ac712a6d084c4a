import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { type Agent, copyEvent } from "./agent.js";
import { now } from "./clocks.js";
import { failureOf, PlimsollError } from "./errors.js";
import type { NewEvent, Saved } from "./events.js";
import { after, type Time } from "./time.js";
import { RETRY_PAUSE_MS } from "./transport.js";

const RETRIED = ["unavailable", "internal", "not_enrolled", "not_landed", "journal_full"];
const MAX_PAUSE_MS = 1000;

/** An event with the caller's own id needs a time or a hold too. The same id with another time would be an "id_conflict". */
export type RepeatableEvent = NewEvent & ({ id?: undefined } | { time: Time } | { hold: string });

export interface AppendOptions {
  /** How long to go on trying. The default is for ever. */
  timeoutMs?: number;
  /** Saves a claim, wake or adopt although its tenant has no grant. Use it for a sandbox that already runs. */
  ungranted?: boolean;
}

/** An append that was refused, or ran out of time. Its code is that of the agent's last answer. */
export class AppendError extends PlimsollError {
  override name = "AppendError";
  /** The events with their ids and times. Appending these again saves each once. */
  readonly unconfirmed: readonly RepeatableEvent[];
  /** Some try may have saved the events. If you give up on a take that is in doubt, append its reap. */
  readonly inDoubt: boolean;

  constructor(last: PlimsollError, unconfirmed: readonly RepeatableEvent[], inDoubt: boolean) {
    super(last.code, last.message, last);
    this.unconfirmed = unconfirmed;
    this.inDoubt = inDoubt;
  }
}

/** Saves events once through outages of the agent, and with --ack landed through outages of the cell. */
export class Appender {
  readonly #agent: Agent;

  constructor(agent: Agent) {
    this.#agent = agent;
  }

  /**
   * Saves all of the events or none. An event with no id gets a random id. An event with no time or hold gets the time and
   * uptime of this call, so that it is billed at that time however long it waits, and although concurrent calls may overtake it.
   */
  async append(events: readonly RepeatableEvent[], { timeoutMs = Infinity, ungranted }: AppendOptions = {}): Promise<Saved[]> {
    const moment = now();
    const repeatable = events.map((event) => identified(event, moment));
    const expiry = new AbortController();
    const timer = after(timeoutMs, () => expiry.abort(new PlimsollError("unavailable", `the agent gave no answer within ${timeoutMs} ms`)));
    try {
      return await this.#retry(repeatable, ungranted, expiry.signal);
    } finally {
      timer.cancel();
    }
  }

  async #retry(events: RepeatableEvent[], ungranted: boolean | undefined, signal: AbortSignal): Promise<Saved[]> {
    let inDoubt = false;
    let last: PlimsollError | undefined;
    for (let pauseMs = RETRY_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS)) {
      try {
        return await this.#agent.append(events, { ungranted, signal });
      } catch (caught) {
        const failure = failureOf(caught);
        inDoubt ||= mayHaveSaved(failure);
        if (!last || failure !== signal.reason) last = failure;
      }
      if (!RETRIED.includes(last.code)) throw new AppendError(last, events, inDoubt);
      const timedOut = await sleep(pauseMs * (0.5 + Math.random() / 2), false, { signal }).catch(() => true);
      if (timedOut) throw new AppendError(last, events, inDoubt);
    }
  }
}

function identified(event: NewEvent, { at, uptime }: ReturnType<typeof now>): RepeatableEvent {
  if (event.id && !event.time && !event.hold) {
    throw new PlimsollError(
      "invalid",
      `the event "${event.id}" has its own id, so it needs a time or a hold, which a repeat must give too`,
    );
  }
  const copy = { ...copyEvent(event), id: event.id || randomUUID() };
  if (event.hold) return { ...copy, hold: event.hold };
  return event.time ? { ...copy, time: event.time } : { ...copy, time: at, uptime };
}

function mayHaveSaved({ status, cause }: PlimsollError): boolean {
  if (status) return status === 500 || status === 504;
  const syscall = (cause as NodeJS.ErrnoException | undefined)?.syscall;
  return syscall !== "connect" && syscall !== "stat"; // those two fail before anything is sent
}
