/** The objects of an agent's and a cell's API, under the field names of docs/openapi.yaml. */

import type { Uptime } from "./clocks.js";
import type { Integer } from "./json.js";
import type { Time } from "./time.js";

/** Identifies a sandbox. */
export interface Name {
  tenant: string;
  sandbox: string;
}

export type EventType = "claim" | "renew" | "hibernate" | "wake" | "adopt" | "reap" | "usage" | "note";

/** An event to append. */
export interface NewEvent {
  type: EventType;
  tenant: string;
  /** Only the type "usage" may lack a sandbox. */
  sandbox?: string;
  id?: string;
  time?: Time;
  /** Goes with time, and dates the event even if the wall clock was wrong. Take both from now(). */
  uptime?: Uptime;
  /** Gives the event the time of this hold. */
  hold?: string;
  values?: Readonly<Record<string, Integer>>;
  labels?: Readonly<Record<string, string>>;
  /** {} clears the sandbox's sizes, and leaving the field out keeps them. The same goes for dimensions. */
  sizes?: Readonly<Record<string, Integer>>;
  dimensions?: Readonly<Record<string, string>>;
}

/** An event that has landed. */
export interface Event extends Omit<NewEvent, "hold" | "uptime"> {
  host: string;
  epoch: number;
  seq: bigint;
  time: Time;
  values: Record<string, bigint>;
  sizes?: Record<string, bigint>;
  /** A moved event's original time. */
  reported_time?: Time;
  clock_fault?: boolean;
  guessed?: boolean;
  /** When the machine went down, on the first event after a reboot that ended the sandbox. */
  down?: Time;
  boot?: string;
  tracker?: string;
  change?: string;
  note?: "heard" | "sign" | "missing";
}

/** What an append made of one event. */
export interface Saved {
  epoch: number;
  seq: bigint;
  time: Time;
  moved: boolean;
  duplicate: boolean;
}

/** What a lookup says of one event. */
export interface Found {
  known: boolean;
  too_old: boolean;
  time: Time;
  moved_to?: Time;
  before_boot?: boolean;
  state?: "running" | "stopped";
  ended?: Time;
}

export interface Hold {
  hold: string;
  time: Time;
  expires: Time;
}

export interface Grant {
  tenant: string;
  start?: Time;
}

/** A sandbox that the journal takes to be running. */
export interface Sandbox extends Name {
  last_event: EventType;
  time: Time;
  vcpu_milli?: bigint;
  memory_mib?: bigint;
  lease_ms?: bigint;
  sizes?: Record<string, bigint>;
  dimensions?: Record<string, string>;
  tracked?: boolean;
  /** When the machine was last known to be up, if it has rebooted since the sandbox's last event. */
  ended?: Time;
}

/** The reply of GET /v1/sandboxes. */
export interface Listing {
  sandboxes: Sandbox[];
  time?: Time;
  last_alive?: Time;
  down?: Time;
  up?: Time;
  clock?: string;
  unchecked?: boolean;
  behind?: boolean;
  incomplete?: boolean;
}

/** A silent host with --ack landed was removed, with no loss. */
export interface Drop {
  host: string;
  epoch: number;
  landed_seq: bigint;
  from: Time;
  to: Time;
}

/** An operator declared that a host's events after landed_seq are lost. */
export interface Loss extends Drop {
  by: string;
  reason: string;
}

export interface Notice {
  kind: "enrolled" | "fenced" | "retired" | "lost" | "dropped";
  host: string;
  epoch: number;
  loss?: Loss;
  drop?: Drop;
  by?: string;
}

/** What the events of one or more windows add up to. */
export interface Totals {
  events: bigint;
  moved: bigint;
  digest: string;
  losses: Loss[];
  drops: Drop[];
}

/** Every event before the watermark is on this page or an earlier one. */
export interface Page {
  events: Event[];
  notices: Notice[];
  cursor: string;
  watermark: Time;
  level: number;
  done?: boolean;
  /** Which tenants are final in the unsealed windows before the frontier. */
  early?: Totals & { frontier: Time; held_tenants: Record<string, Time> };
}

/** A host that holds the watermark back. */
export interface Holder {
  host: string;
  epoch: number;
  bound: Time;
  reason: string;
  cause?: string;
  detail?: string;
  remedy?: string;
  /** The cutoff has gone on without it. */
  passed?: boolean;
}

/** Every event before the watermark lies before the cursor. */
export interface Watermark {
  watermark: Time;
  cursor: string;
  held_by: Holder[];
  /** While the cutoff is ahead of the watermark: where it is, and how many hosts it has passed. It proves nothing complete. */
  cutoff?: Time;
  passed?: number;
}

export interface Manifest extends Totals {
  start: Time;
  end: Time;
  sealed: boolean;
  resealed?: boolean;
  from_cursor: string;
  to_cursor: string;
  held_tenants?: string[];
}

/** A complete window, whose events match its manifest. */
export interface Window {
  start: Time;
  end: Time;
  events: Event[];
  losses: Loss[];
  drops: Drop[];
}
