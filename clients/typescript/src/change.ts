import type { Uptime } from "./clocks.js";
import { PlimsollError } from "./errors.js";
import type { Name } from "./events.js";
import { type Integer, int64, int64s, members } from "./json.js";
import { micros, type Time, timeOfChange } from "./time.js";

const STEPS = ["start", "adopt", "wake", "resize", "meter", "hibernate", "end"] as const;
const FIELDS = "tenant sandbox step at id vcpu_milli memory_mib sizes dimensions meters labels uptime uptime_deduced".split(" ");
const TERMS = ["lease_ms", "vcpu_milli", "memory_mib"];
const FIRST_TIME_LABEL = "plimsoll.first_time";
const TRACKER_BYTES = 36 + 8 + 12; // an event's id, boot and change, which the agent adds
const MAX_ID_BYTES = 128;

export type Step = (typeof STEPS)[number];

/** Something that has happened to a sandbox. It is saved once, however often it is given. */
export interface Change extends Name {
  step: Step;
  /** Take at and uptime from now(). */
  at: Time;
  uptime?: Uptime;
  /**
   * Tells the change from every other of its tenant and sandbox name, at any time. Keep it for the history too.
   * A change with no id is known by its sandbox, step and time.
   */
  id?: string;
  /** A start, adopt, wake or resize needs the sandbox's whole size. */
  vcpu_milli?: Integer;
  memory_mib?: Integer;
  /** Further sizes, such as { gpu: 8 }. They replace the earlier set whole: {} clears the set, and no field keeps it. */
  sizes?: Readonly<Record<string, Integer>>;
  /** Strings to bill by, such as { region: "eu" }. They are replaced as sizes are. */
  dimensions?: Readonly<Record<string, string>>;
  /** Amounts used since they were last reported. A change that has any needs an id and dimensions. */
  meters?: Readonly<Record<string, Integer>>;
  labels?: Readonly<Record<string, string>>;
  /** Set by the Tracker, when it has worked the uptime out from at. */
  uptime_deduced?: boolean;
}

export const takes = ({ step }: Change): boolean => step === "start" || step === "adopt" || step === "wake";
export const stops = ({ step }: Change): boolean => step === "hibernate" || step === "end";
const hasSize = (change: Change): boolean => takes(change) || change.step === "resize";

/** Throws a PlimsollError if no journal would take the change. Call it before you keep a change for the history. */
export function checkChange(change: Change): void {
  checkedCopy(change);
}

/**
 * Returns a valid change in the form that the agent takes. The copy shares nothing with the original.
 * A history may have meters with no id or dimensions, as release 0.5.0 recorded them.
 */
export function checkedCopy(change: Change, { inHistory = false } = {}): Change {
  const unknown = Object.keys(change).find((field) => !FIELDS.includes(field));
  if (unknown !== undefined) refuse(`a change has no field "${unknown}"`); // its amount would go unbilled
  if (!STEPS.includes(change.step)) refuse(`"${change.step}" is not a step`);
  if (!change.tenant || !change.sandbox) refuse("a change needs a tenant and a sandbox");
  if (micros(change.at) <= 0n) refuse("a change must be dated after 1970");
  const copy: Change = { tenant: text(change.tenant), sandbox: text(change.sandbox), step: change.step, at: timeOfChange(change.at) };
  if (change.id) copy.id = text(change.id);
  if (Buffer.byteLength(copy.id ?? "") > MAX_ID_BYTES) refuse(`an id can have ${MAX_ID_BYTES} bytes`);
  if (change.meters) copy.meters = int64s(change.meters);
  if (change.sizes) copy.sizes = int64s(change.sizes);
  if (change.labels) copy.labels = texts(change.labels);
  if (change.dimensions) copy.dimensions = texts(change.dimensions);
  if (change.uptime)
    copy.uptime = { boot_id: text(change.uptime.boot_id), elapsed_ns: int64("elapsed_ns", rounded(change.uptime.elapsed_ns)) };
  if (change.uptime_deduced) copy.uptime_deduced = true;
  if (hasSize(change)) {
    copy.vcpu_milli = int64("vcpu_milli", change.vcpu_milli ?? 0);
    copy.memory_mib = int64("memory_mib", change.memory_mib ?? 0);
  }
  checkContent(copy);
  checkLimits(copy);
  if (!inHistory) checkMeters(copy);
  return copy;
}

/** Returns the error with which a refused change of the daemon's history fails the start. */
export function badHistory({ step, tenant, sandbox, at }: Change, refusal: PlimsollError): PlimsollError {
  const change = `the history's ${step} of ${JSON.stringify({ tenant, sandbox })} at ${at}`;
  const remedy = "mend it, or leave it out if record refused it";
  return new PlimsollError(refusal.code, `${change} is refused (${remedy}): ${refusal.message}`, { cause: refusal });
}

function checkMeters({ meters = {}, id, dimensions }: Change): void {
  if (Object.keys(meters).length === 0 || (id && dimensions)) return;
  refuse(
    "a change with meters needs an id that no other change of its sandbox has, and dimensions ({} for none). " +
      "Keep both for the history, and add no id to a change that was recorded without one",
  );
}

function checkContent(change: Change): void {
  const { vcpu_milli = 0n, memory_mib = 0n, meters = {}, sizes = {}, labels = {}, dimensions = {} } = change;
  if (hasSize(change) && !vcpu_milli && !memory_mib && Object.keys(sizes).length === 0) refuse(`a ${change.step} needs the sandbox's size`);
  if ([vcpu_milli, memory_mib, ...Object.values(sizes)].some((size) => BigInt(size) < 0n)) refuse("a size must not be negative");
  if (TERMS.some((term) => term in meters || term in sizes)) refuse(`meters and sizes must not have the names ${TERMS.join(", ")}`);
  if ([meters, sizes, labels, dimensions].some((set) => "" in set)) refuse("a meter, label, size or dimension needs a name");
  if (FIRST_TIME_LABEL in labels) refuse(`only the journal sets the label ${FIRST_TIME_LABEL}`);
}

function checkLimits(change: Change): void {
  const sizes = Object.keys(change.sizes ?? {});
  const dimensions = Object.entries(change.dimensions ?? {});
  const labels = Object.entries(change.labels ?? {});
  const values = [...Object.keys(change.meters ?? {}), ...(hasSize(change) ? TERMS : [])];
  const shortTexts = [...sizes, ...dimensions.flat()];
  if (sizes.length > 8 || dimensions.length > 8 || shortTexts.some((short) => Buffer.byteLength(short) > 64)) {
    throw new PlimsollError("too_large", "a change can have 8 sizes and 8 dimensions, with names and texts of 64 bytes");
  }
  let bytes = TRACKER_BYTES + 8 * (values.length + sizes.length);
  for (const each of [change.tenant, change.sandbox, ...values, ...labels.flat(), ...shortTexts]) bytes += Buffer.byteLength(text(each));
  if (values.length > 256 || labels.length > 256 || bytes > 64 << 10) {
    throw new PlimsollError("too_large", "an event can have 64 KiB, 256 values and 256 labels");
  }
}

/** A history may keep an uptime as a float. */
function rounded(given: Integer): Integer {
  return typeof given === "number" && Number.isFinite(given) ? BigInt(Math.round(given)) : given;
}

function text(given: string): string {
  if (typeof given !== "string") refuse(`${given} must be text, as names, labels and dimensions are`);
  if (!given.isWellFormed()) refuse(`${JSON.stringify(given)} is not valid Unicode`);
  return given;
}

function texts(given: Readonly<Record<string, string>>): Record<string, string> {
  return Object.fromEntries(members(given).map(([name, value]) => [name, text(value)]));
}

function refuse(message: string): never {
  throw new PlimsollError("invalid", message);
}
