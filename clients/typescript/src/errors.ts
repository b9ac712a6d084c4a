/** Where the client reports trouble that no call returns. The default is the console. */
export interface Logger {
  warn(message: string): void;
  error(message: string): void;
}

export interface ErrorDetails {
  status?: number;
  changes?: readonly number[];
  events?: readonly number[];
  tenants?: readonly string[];
  cause?: unknown;
}

/** A failed call. */
export class PlimsollError extends Error {
  override name = "PlimsollError";
  /** One of the API's codes, "unavailable" if nothing answered, or a tracker's "timeout" or "closed". */
  readonly code: string;
  /** The HTTP status of the server's refusal, or 0 if no refusal arrived. */
  readonly status: number;
  /** The refused changes of a tracker's request, counted from 1. */
  readonly changes: readonly number[];
  /** With "no_grant", the events that lack a grant, counted from 1. */
  readonly events: readonly number[];
  /** With "no_grant", the tenants whose grants did not come. */
  readonly tenants: readonly string[];

  constructor(code: string, message: string, details: ErrorDetails = {}) {
    super(message, details.cause === undefined ? {} : { cause: details.cause });
    this.code = code;
    this.status = details.status ?? 0;
    this.changes = details.changes ?? [];
    this.events = details.events ?? [];
    this.tenants = details.tenants ?? [];
  }
}

/** Returns a caught PlimsollError, and throws anything else again. */
export function failureOf(caught: unknown): PlimsollError {
  if (caught instanceof PlimsollError) return caught;
  throw caught;
}
