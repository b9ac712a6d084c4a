import type { Found, Grant, Hold, Listing, Name, NewEvent, Saved } from "./events.js";
import { makeExact, makeSandboxExact } from "./exact.js";
import { int64s, members } from "./json.js";
import type { TlsDirectory } from "./tls.js";
import { type CallOptions, checkAddresses, type Request, Transport } from "./transport.js";

export interface AgentOptions {
  tls?: TlsDirectory | undefined;
  /** How long the agent has to answer one request. Keep it above the agent's --ack-timeout. The default is 30 s. */
  timeoutMs?: number;
}

export interface TrackerReply {
  stopped?: Name[];
  outdated?: number[];
  boot_id?: string;
  max_late_ms?: number;
}

/** A client of `plimsoll agent`. Each call tries once, and may throw a PlimsollError. Appender and Tracker add retries. */
export class Agent {
  readonly #address: string;
  readonly #timeoutMs: number;
  readonly #transport: Transport;
  readonly #trackerTransport: Transport;

  /** The address is the agent's socket, its directory or a host:port. */
  constructor(address: string, { tls, timeoutMs = 30_000 }: AgentOptions = {}) {
    checkAddresses([address]);
    this.#address = address;
    this.#timeoutMs = timeoutMs;
    this.#transport = new Transport(tls);
    this.#trackerTransport = new Transport(tls);
  }

  /**
   * Saves all of the events or none. After "unavailable", "internal" or "not_landed", they may have been saved.
   * With ungranted, a claim, wake or adopt does not wait for its tenant's grant.
   */
  append(events: readonly NewEvent[], options: CallOptions & { ungranted?: boolean } = {}): Promise<Saved[]> {
    return this.#save("/v1/events", events, { query: { ungranted: options.ungranted ? "save" : undefined }, signal: options.signal });
  }

  /** Is an ungranted append of events that are dated by the journal's clock. If the listing was unchecked, give its clock. */
  backfill(events: readonly NewEvent[], clock?: string): Promise<Saved[]> {
    return this.#save("/v1/events/backfill", events, { query: { clock } });
  }

  /** Says of up to 1,000 events whether each id is saved, and when the event happened by the journal's clock. */
  async lookup(events: readonly NewEvent[]): Promise<Found[]> {
    const { found } = await this.#call<{ found: Found[] }>("POST", "/v1/events/lookup", { body: events.map(copyEvent) });
    return found;
  }

  /** Reserves the present time for a later event. The whole cell's watermark waits until the hold is used, released or expired. */
  takeHold({ ttlMs, tenant }: { ttlMs?: number; tenant?: string } = {}): Promise<Hold> {
    return this.#call("POST", "/v1/holds", { body: { ttl: ttlMs === undefined ? undefined : `${ttlMs}ms`, tenant } });
  }

  releaseHold(hold: string): Promise<void> {
    return this.#call("DELETE", `/v1/holds/${encodeURIComponent(hold)}`);
  }

  /** Lists the live holds, which outlive restarts. */
  async holds(): Promise<Hold[]> {
    const { holds } = await this.#call<{ holds: Hold[] }>("GET", "/v1/holds");
    return holds;
  }

  /** Gets a tenant's grant ahead of its claim, or fails with "no_grant" after 2 s. */
  askForGrant(tenant: string): Promise<Grant> {
    return this.#call("POST", "/v1/grants", { body: { tenant } });
  }

  /** Lists the tenants whose sandboxes this host can start at once. */
  grants(): Promise<{ all_tenants: boolean; grants: Grant[] }> {
    return this.#call("GET", "/v1/grants");
  }

  /** Lists the sandboxes whose last saved event is not a stop, with the journal's time and what it knows of the last reboot. */
  async listing(): Promise<Listing> {
    const listing = await this.#call<Listing>("GET", "/v1/sandboxes");
    listing.sandboxes.forEach(makeSandboxExact);
    return listing;
  }

  /** @internal Makes one of a Tracker's requests, to a path under /v1/trackers/. unnamed has the numbers of the stops that only clear up. */
  trackerCall(
    method: string,
    path: string,
    body: object,
    signal: AbortSignal,
    name?: string,
    unnamed: readonly number[] = [],
  ): Promise<TrackerReply> {
    const headers: Record<string, string> = { "Plimsoll-Missing": "dated" }; // a Tracker dates each no after the asking
    if (unnamed.length) headers["Plimsoll-Unnamed"] = unnamed.join(",");
    return this.#call(method, `/v1/trackers/${path}`, { query: { name }, body, headers, signal }, this.#trackerTransport);
  }

  async #save(path: string, events: readonly NewEvent[], request: Partial<Request>): Promise<Saved[]> {
    const { saved } = await this.#call<{ saved: Saved[] }>("POST", path, { ...request, body: events.map(copyEvent) });
    for (const result of saved) makeExact(result, "seq");
    return saved;
  }

  async #call<Reply>(method: string, path: string, request: Partial<Request> = {}, transport = this.#transport): Promise<Reply> {
    const { reply } = await transport.call<Reply>(this.#address, { method, path, timeoutMs: this.#timeoutMs, ...request });
    return reply;
  }
}

/** Returns a copy that shares nothing with the caller's event, and refuses inexact amounts. */
export function copyEvent<Given extends NewEvent>(event: Given): Given {
  const copy = { ...event };
  if (event.values) copy.values = int64s(event.values);
  if (event.sizes) copy.sizes = int64s(event.sizes);
  if (event.labels) copy.labels = Object.fromEntries(members(event.labels));
  if (event.dimensions) copy.dimensions = Object.fromEntries(members(event.dimensions));
  return copy;
}
