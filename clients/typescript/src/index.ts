/** Records sandboxes' usage through a Plimsoll agent, and reads a cell and its bills. */

export { Agent, type AgentOptions } from "./agent.js";
export { AppendError, Appender, type AppendOptions, type RepeatableEvent } from "./appender.js";
export { Biller, type UsageQuery } from "./biller.js";
export type * from "./bills.js";
export { Cell, type CellOptions, type Filter, type Range } from "./cell.js";
export { type Change, checkChange, type Step } from "./change.js";
export { now, type Uptime } from "./clocks.js";
export { digest } from "./digest.js";
export { type Logger, PlimsollError } from "./errors.js";
export type * from "./events.js";
export { fromJSON, type Integer, toJSON } from "./json.js";
export { fromMicros, micros, type Time } from "./time.js";
export { TlsDirectory } from "./tls.js";
export { Tracker, type TrackerOptions } from "./tracker.js";
export type { CallOptions, ReaderOptions } from "./transport.js";
