/** The two clocks that date a change. Node offers neither: Date.now has only milliseconds, and hrtime stops in a suspension. */

import { existsSync, readFileSync } from "node:fs";
import os from "node:os";
import type { Integer } from "./json.js";
import { fromMicros, type Time } from "./time.js";

// These durations are nanoseconds.
const MILLISECOND = 1_000_000n;
const UPTIME_TICK = 10n * MILLISECOND; // os.uptime is rounded down to this
const LEAST_STEP = 100n * MILLISECOND; // the smallest jump of the wall clock that counts as a step

const MAX_SPANS = 64;

/** A moment on Linux's boot-time clock, which dates a change even if the wall clock was wrong. */
export interface Uptime {
  boot_id: string;
  elapsed_ns: Integer;
}

export const bootId = readBootId();
const leads = readLeads();
let suspended = 0n; // the boot-time clock is at least this far ahead of the monotonic clock
let wallOffset = BigInt(Math.round((performance.timeOrigin + performance.now()) * 1000)) * 1000n - process.hrtime.bigint();
let lastWall = 0n;

function readBootId(): string {
  try {
    return readFileSync("/proc/sys/kernel/random/boot_id", "utf8").trim();
  } catch {
    return ""; // this is not Linux, or there is no /proc
  }
}

/** Reads how far the clocks of this process's time namespace are ahead of the kernel's. */
function readLeads(): { boottime: bigint; monotonic: bigint } {
  const path = "/proc/self/timens_offsets";
  const text = existsSync(path) ? readFileSync(path, "utf8") : "";
  const lead = (clock: string) => {
    const [, seconds = "0", nanoseconds = "0"] = new RegExp(`^${clock} +(-?\\d+) +(\\d+)`, "m").exec(text) ?? [];
    return BigInt(seconds) * 1000n * MILLISECOND + BigInt(nanoseconds);
  };
  return { boottime: lead("boottime"), monotonic: lead("monotonic") };
}

/** Reads the wall clock in microseconds. Successive readings differ, since changes with no id are known by their times. */
export function wallMicros(): bigint {
  return afterLast(readWall());
}

function readWall(): bigint {
  const earliest = BigInt(Date.now()) * MILLISECOND;
  const monotonic = process.hrtime.bigint();
  const latest = BigInt(Date.now() + 1) * MILLISECOND - 1n;
  if (monotonic + wallOffset < earliest) wallOffset = earliest - monotonic;
  if (monotonic + wallOffset > latest) wallOffset = latest - monotonic;
  return (monotonic + wallOffset) / 1000n;
}

function afterLast(wall: bigint): bigint {
  const steppedBack = (lastWall - wall) * 1000n > LEAST_STEP;
  lastWall = wall > lastWall || steppedBack ? wall : lastWall + 1n;
  return lastWall;
}

/**
 * Reads the kernel's uptime as hrtime plus the time spent suspended. The result is exact on a machine that was never suspended,
 * and otherwise up to 10 ms low. It is never high, because the agent ignores an uptime from the future.
 */
function bootNanos(): bigint | undefined {
  if (!bootId) return undefined;
  const before = process.hrtime.bigint() - leads.monotonic;
  const coarse = BigInt(Math.floor(os.uptime() * 1e6)) * 1000n - leads.boottime;
  const monotonic = process.hrtime.bigint() - leads.monotonic;
  if (coarse + 2n * UPTIME_TICK < before + suspended) return undefined; // a container shows its own age as the uptime
  if (coarse - monotonic > suspended) suspended = coarse - monotonic;
  return monotonic + suspended;
}

/** Reads both clocks, again if the process was paused between them, since that would look like a step. */
function readClocks(): { wall: bigint; elapsed: bigint | undefined } {
  for (let tries = 0; tries < 5; tries++) {
    const began = process.hrtime.bigint();
    const elapsed = bootNanos();
    const wall = readWall();
    if (process.hrtime.bigint() - began < 2n * MILLISECOND) return { wall: afterLast(wall), elapsed };
  }
  return { wall: wallMicros(), elapsed: undefined };
}

/** Reads a change's at and uptime together. */
export function now(): { at: Time; uptime?: Uptime } {
  const [wall, uptime] = readMoment();
  return { at: fromMicros(wall), ...(uptime && { uptime }) };
}

/** Is now, with the time in microseconds. */
export function readMoment(): [bigint, Uptime | undefined] {
  const { wall, elapsed } = readClocks();
  return [wall, elapsed === undefined ? undefined : { boot_id: bootId, elapsed_ns: elapsed }];
}

/** A stretch of the boot-time clock in which the wall clock did not step. All numbers are nanoseconds. */
interface Span {
  offset: bigint; // the wall clock less the boot-time clock
  first: bigint;
  last: bigint;
}

/** Follows the steps of the wall clock, so that a change keeps its true time although the agent never saw that clock. */
export class ClockSteps {
  readonly #spans: Span[] = [];

  look(): void {
    const { wall, elapsed } = readClocks();
    if (elapsed === undefined) return;
    const offset = wall * 1000n - elapsed;
    const present = this.#spans.at(-1);
    if (present && offset - present.offset <= LEAST_STEP && present.offset - offset <= LEAST_STEP) {
      present.offset = offset;
    } else {
      // Nothing says when the clock stepped, so the two spans overlap.
      this.#spans.push({ offset, first: present?.last ?? elapsed, last: elapsed });
    }
    if (present) present.last = elapsed;
    if (this.#spans.length > MAX_SPANS) this.#spans.shift();
  }

  /**
   * Returns when the wall clock last showed a time, which is in microseconds. There is no result if the clock has never
   * stepped, as the agent then knows as much, or if the agent runs on another kernel.
   */
  uptimeAt(time: bigint, agentBootId: string | undefined): Uptime | undefined {
    if (this.#spans.length < 2 || agentBootId !== bootId) return undefined;
    const wall = time * 1000n;
    const span = this.#spans.findLast(({ offset, first, last }) => first <= wall - offset && wall - offset <= last);
    return span && { boot_id: bootId, elapsed_ns: wall - span.offset };
  }
}
