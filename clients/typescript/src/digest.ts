import { createHash } from "node:crypto";
import type { Event } from "./events.js";
import { micros } from "./time.js";

const uint64 = (x: bigint) => BigInt.asUintN(64, x);

/** Adds events, in any order, to a window's digest so far. The result is in the form that a manifest has. */
export function digest(events: Iterable<Pick<Event, "host" | "epoch" | "seq" | "time">>, soFar = "0"): string {
  const keys = new Map<string, bigint>();
  let sum = BigInt(`0x${soFar}`);
  for (const event of events) {
    const producer = `${event.host}/${event.epoch}`;
    const key = keys.get(producer) ?? createHash("sha256").update(producer).digest().readBigUInt64BE();
    keys.set(producer, key);
    let x = uint64((key + event.seq * 0x9e3779b97f4a7c15n) ^ micros(event.time));
    x = uint64((x ^ (x >> 30n)) * 0xbf58476d1ce4e5b9n);
    x = uint64((x ^ (x >> 27n)) * 0x94d049bb133111ebn);
    sum += x ^ (x >> 31n);
  }
  return uint64(sum).toString(16).padStart(16, "0");
}
