/** JSON in which integers stay exact. Node 20's own JSON refuses a bigint, and rounds a large number. */

import { PlimsollError } from "./errors.js";

/** A whole number of 64 bits. Beyond Number.MAX_SAFE_INTEGER, it must be a bigint or a decimal string. */
export type Integer = bigint | number | `${bigint}`;

/** Refuses a number that may already have been rounded. */
export function int64(name: string, given: Integer): bigint {
  const isExact = typeof given === "bigint" || Number.isSafeInteger(given) || (typeof given === "string" && /^-?\d{1,19}$/.test(given));
  if (isExact && BigInt.asIntN(64, BigInt(given)) === BigInt(given)) return BigInt(given);
  throw new PlimsollError("invalid", `"${name}" must be a whole number of 64 bits, and a bigint from 2^53 on, not ${given}`);
}

/** Converts the amounts of a reply, in which large integers are strings. */
export function bigints(amounts: Readonly<Record<string, Integer>> = {}): Record<string, bigint> {
  return Object.fromEntries(Object.entries(amounts).map(([name, amount]) => [name, BigInt(amount)]));
}

/** Is JSON.stringify for plain data, but writes a bigint as a number, and refuses NaN and the infinities. */
export function toJSON(value: unknown): string {
  if (typeof value === "bigint") return String(value);
  if (typeof value === "number" && !Number.isFinite(value)) throw new PlimsollError("invalid", `JSON has no number ${value}`);
  if (typeof value !== "object" || value === null || value instanceof Date) return JSON.stringify(value ?? null);
  if (Array.isArray(value)) return `[${value.map(toJSON).join(",")}]`;
  const defined = members(value as Record<string, unknown>).filter(([, member]) => member !== undefined);
  return `{${defined.map(([name, member]) => `${JSON.stringify(name)}:${toJSON(member)}`).join(",")}}`;
}

/** Is Object.entries, but refuses a Map, whose entries would silently be lost. */
export function members<T>(object: Readonly<Record<string, T>>): [string, T][] {
  const kind = Object.prototype.toString.call(object);
  if (kind !== "[object Object]") throw new PlimsollError("invalid", `expected a plain object, not ${kind}`);
  return Object.entries(object);
}

/** Checks and copies amounts that are about to be sent. */
export function int64s(amounts: Readonly<Record<string, Integer>>): Record<string, bigint> {
  return Object.fromEntries(members(amounts).map(([name, amount]) => [name, int64(name, amount)]));
}

const MAY_HAVE_LONG_INTEGER = /(?:^|[:,[])\s*-?\d{16}/;
const STRING_OR_LONG_INTEGER = /"[^"\\]*(?:\\.[^"\\]*)*"|(?<![\d.eE+-])-?\d{16,}(?![\d.eE])/g;

/** Is JSON.parse, but gives an integer beyond Number.MAX_SAFE_INTEGER as a decimal string. */
export function fromJSON(text: string): unknown {
  const quote = (token: string) => (token.startsWith('"') || Number.isSafeInteger(Number(token)) ? token : `"${token}"`);
  return JSON.parse(MAY_HAVE_LONG_INTEGER.test(text) ? text.replace(STRING_OR_LONG_INTEGER, quote) : text);
}
