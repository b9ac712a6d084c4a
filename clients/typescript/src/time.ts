import { PlimsollError } from "./errors.js";

/** A time in RFC 3339. It is a string because a Date would lose the microseconds. Times in replies compare as strings. */
export type Time = string;

const RFC_3339 = /^(\d{4}-\d\d-(\d\d))(T\d\d:\d\d:\d\d)(?:\.(\d+))?(Z|[+-]\d\d:\d\d)$/i;

/** Returns the microseconds since 1970. */
export function micros(time: Time | Date): bigint {
  const [, date, day, clock, fraction = "", zone] = RFC_3339.exec(time instanceof Date ? time.toJSON() : time) ?? [];
  const milliseconds = Date.parse(`${date}${clock}${zone}`);
  // Date.parse takes 30 February for a day in March.
  if (Number.isNaN(milliseconds) || new Date(`${date}`).getUTCDate() !== Number(day)) {
    throw new PlimsollError("invalid", `"${time}" is not an RFC 3339 time with a time zone`);
  }
  return BigInt(milliseconds) * 1000n + BigInt(fraction.padEnd(6, "0").slice(0, 6));
}

/** Writes microseconds since 1970 as replies do: in UTC, with six decimals. */
export function fromMicros(time: bigint): Time {
  const rest = ((time % 1000n) + 1000n) % 1000n;
  const milliseconds = new Date(Number((time - rest) / 1000n));
  return `${milliseconds.toISOString().slice(0, -1)}${String(rest).padStart(3, "0")}Z`;
}

/** Writes a change's time. Any nanoseconds are kept, since they show the agent that a float may have altered the time. */
export function timeOfChange(time: Time | Date): Time {
  const nanoseconds = /\.\d{6}(\d{0,2}[1-9])/.exec(time instanceof Date ? "" : time)?.[1] ?? "";
  return fromMicros(micros(time)).replace("Z", `${nanoseconds}Z`);
}

/** Writes a time for a query. */
export function optionalTime(time: Time | Date | undefined): Time | undefined {
  return time === undefined ? undefined : fromMicros(micros(time));
}

/** Is setTimeout, but never fires for a delay beyond Node's 24 days, such as Infinity. Node would fire at once. */
export function after(delayMs: number, action: () => void): { cancel(): void } {
  const timer = delayMs < 2 ** 31 ? setTimeout(action, Math.max(delayMs, 0)) : undefined;
  return { cancel: () => clearTimeout(timer) };
}
