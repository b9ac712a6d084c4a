/** JSON requests, over a socket or a port. */

import { statSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import { join } from "node:path";
import { type PeerCertificate, TLSSocket } from "node:tls";
import { promisify } from "node:util";
import { gunzip } from "node:zlib";
import { type ErrorDetails, PlimsollError } from "./errors.js";
import { fromJSON, toJSON } from "./json.js";
import { after } from "./time.js";
import { POOL_OPTIONS, type TlsDirectory } from "./tls.js";

export const RETRY_PAUSE_MS = 100;
const PROBE_MS = 1000;
const CELL_URI = "URI:plimsoll://cell/"; // and the cell's name, in a replica's certificate

export interface CallOptions {
  /** Ends the call, which then throws the signal's reason. */
  signal?: AbortSignal | undefined;
}

export interface ReaderOptions {
  tls?: TlsDirectory | undefined;
  /** How long to go on trying the addresses in turn after a request has failed. The default is a minute. */
  patienceMs?: number;
}

export type Query = Record<string, string | number | undefined>;

export interface Request extends CallOptions {
  method: string;
  path: string;
  query?: Query;
  body?: unknown;
  headers?: Record<string, string>;
  timeoutMs: number;
}

interface Response {
  status: number;
  text: string;
  /** The id of the cell that answered, if a replica did. */
  cell: string | undefined;
}

const peers = new WeakMap<TLSSocket, PeerCertificate>();

/** One client's connections. Clients share none, so that long polls and waiting appends cannot hold up a tracker's renews. */
export class Transport {
  readonly #tls: TlsDirectory | undefined;
  readonly #cell: string | undefined;
  readonly #plain = new http.Agent(POOL_OPTIONS);

  /** If a cell's name is given, a server whose certificate names another is refused. */
  constructor(tls: TlsDirectory | undefined, cell?: string) {
    this.#tls = tls;
    this.#cell = cell;
  }

  /** Tries once. */
  async call<Reply>(address: string, request: Request): Promise<{ reply: Reply; cell: string | undefined }> {
    const body = request.body === undefined ? undefined : toJSON(request.body);
    request.signal?.throwIfAborted();
    const response = await this.#exchange(address, request, body).catch((cause: NodeJS.ErrnoException) => {
      request.signal?.throwIfAborted();
      throw new PlimsollError("unavailable", `${address}: ${cause.message || cause.code}`, { cause });
    });
    return { reply: replyOf(address, response) as Reply, cell: response.cell };
  }

  async #exchange(address: string, request: Request, body: string | undefined): Promise<Response> {
    const outgoing = this.#open(address, request);
    let giveUp = (_: Error) => {};
    const onAbort = () => giveUp(new Error("the call was ended"));
    const timer = after(request.timeoutMs, () => giveUp(new Error(`no answer within ${request.timeoutMs} ms`)));
    request.signal?.addEventListener("abort", onAbort);
    try {
      const incoming = await new Promise<http.IncomingMessage>((resolve, reject) => {
        giveUp = (reason) => {
          reject(reason); // Node reports no error while the request waits for one of the pool's sockets
          outgoing.destroy(reason);
        };
        outgoing.on("socket", ignoreLateErrors).on("response", resolve).on("error", reject).end(body);
      });
      const peer = incoming.socket instanceof TLSSocket ? peerOf(incoming.socket) : undefined;
      const bytes = Buffer.concat(await incoming.toArray());
      if (peer) this.#tls?.checkAgain(peer);
      if (peer && this.#cell) checkCell(peer, this.#cell);
      const plain = incoming.headers["content-encoding"] === "gzip" ? await promisify(gunzip)(bytes) : bytes;
      return { status: incoming.statusCode ?? 0, text: plain.toString(), cell: incoming.headers["plimsoll-cell"]?.toString() };
    } finally {
      timer.cancel();
      request.signal?.removeEventListener("abort", onAbort);
    }
  }

  #open(address: string, { method, path, query = {}, headers }: Request): http.ClientRequest {
    const options = { method, path: path + queryString(query), headers, agent: this.#plain };
    if (address.includes("/") || !address.includes(":")) {
      const socketPath = statSync(address).isDirectory() ? join(address, "agent.sock") : address;
      return http.request({ ...options, socketPath });
    }
    if (this.#tls) return https.request(`https://${address}`, { ...options, agent: this.#tls.poolOf(this) });
    return http.request(`http://${address}`, options);
  }
}

const ignore = () => {};

/** Node stops listening to a socket once its reply has ended. If that was an early refusal, the rest of the body then fails to be written. */
function ignoreLateErrors(socket: Socket): void {
  socket.off("error", ignore).on("error", ignore);
}

function peerOf(socket: TLSSocket): PeerCertificate {
  const peer = peers.get(socket) ?? socket.getPeerCertificate(true);
  peers.set(socket, peer);
  return peer;
}

function checkCell({ subjectaltname = "" }: PeerCertificate, wanted: string): void {
  const other = subjectaltname.split(", ").find((name) => name.startsWith(CELL_URI) && name !== CELL_URI + wanted);
  if (other) throw new Error(`its certificate is for the cell ${other.slice(CELL_URI.length)}, and not ${wanted}`);
}

function queryString(query: Query): string {
  const given = new URLSearchParams();
  for (const [name, value] of Object.entries(query)) {
    if (value !== undefined) given.set(name, String(value));
  }
  return given.size ? `?${given}` : "";
}

function replyOf(address: string, { status, text }: Response): unknown {
  if (status === 204) return undefined;
  const unreadable = (cause?: unknown) =>
    new PlimsollError("unavailable", `${address}: status ${status}: ${text.slice(0, 200)}`, { cause });
  let reply: { error?: ErrorDetails & { code: string; message: string } } | null;
  try {
    reply = fromJSON(text) as typeof reply;
  } catch (cause) {
    throw unreadable(cause);
  }
  if (status === 200 && reply) return reply;
  if (!reply?.error?.code) throw unreadable();
  throw new PlimsollError(reply.error.code, reply.error.message, { ...reply.error, status });
}

/** Refuses what would otherwise be retried as a server that is down. */
export function checkAddresses(addresses: readonly string[]): void {
  if (!Array.isArray(addresses) || addresses.length === 0) throw new PlimsollError("invalid", "expected a list of host:port");
  for (const address of addresses) {
    if (!address || address.includes("://")) throw new PlimsollError("invalid", `"${address}" is not a host:port or a socket's path`);
  }
}

/** Addresses of servers that give the same answers. A reader keeps to one until it fails. */
export class Rotation {
  readonly all: readonly string[];
  #index = 0;

  constructor(addresses: readonly string[]) {
    checkAddresses(addresses);
    this.all = [...new Set(addresses)];
  }

  get current(): string {
    return this.all[this.#index] as string;
  }

  /** Moves on once, although several concurrent calls may report the same address. */
  passOver(failed: string): void {
    if (failed === this.current) this.#index = (this.#index + 1) % this.all.length;
  }

  /**
   * Takes a try that its caller has ended. It counts as a failure, or calls with a short deadline would never leave a
   * frozen server. But a healthy server is silent during a long poll too, so it is first asked again with no wait.
   */
  noteEnded(address: string, transport: Transport, path: string, query: Query, wasPoll: boolean): void {
    if (!wasPoll) {
      this.passOver(address);
      return;
    }
    const probe = { method: "GET", path, query: { ...query, wait: undefined, limit: 1 }, timeoutMs: PROBE_MS };
    transport.call(address, probe).catch(() => this.passOver(address));
  }
}

/** Reports whether another try of a read may succeed. */
export function isTransient(failure: PlimsollError): boolean {
  return failure.code === "unavailable" || failure.code === "internal";
}
