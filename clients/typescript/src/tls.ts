import { existsSync, readFileSync } from "node:fs";
import https from "node:https";
import { join } from "node:path";
import tls from "node:tls";
import type { Logger } from "./errors.js";
import { identityOf, parseRevoked } from "./revoked.js";

/** An agent closes connections beyond 256. Idle connections are closed here before a server would close them. */
export const POOL_OPTIONS = { keepAlive: true, maxSockets: 64, timeout: 4000 };

/**
 * Mutual TLS, from a directory of `plimsoll certs issue` or cert-manager. Each request looks at the directory again, so
 * a renewed certificate and a new crl.pem take effect at once. What crl.pem has once listed stays revoked.
 */
export class TlsDirectory {
  readonly #path: string;
  readonly #logger: Logger;
  readonly #revoked = new Set<string>();
  #list: string | undefined; // the text of crl.pem when it was last read
  #credentials = ""; // the other files, likewise
  #context: tls.SecureContext | undefined;
  #pools = new WeakMap<object, https.Agent>();
  #lastFaults = "";

  constructor(path: string, logger: Logger = console) {
    this.#path = path;
    this.#logger = logger;
    this.#loadList();
    this.#loadCredentials();
  }

  /** @internal Returns a client's connections. None was made before the directory's last change. */
  poolOf(client: object): https.Agent {
    this.#reload();
    const checkServerIdentity = (host: string, peer: tls.PeerCertificate) => this.#refusal(peer) ?? tls.checkServerIdentity(host, peer);
    // A resumed session would skip checkServerIdentity.
    const options = { ...POOL_OPTIONS, secureContext: this.#context, maxCachedSessions: 0, checkServerIdentity };
    const pool = this.#pools.get(client) ?? new https.Agent(options);
    this.#pools.set(client, pool);
    return pool;
  }

  /** @internal Throws if a server has been revoked since its handshake, as can happen during a long poll. */
  checkAgain(peer: tls.PeerCertificate): void {
    this.#reload();
    const refusal = this.#refusal(peer);
    if (refusal) throw refusal;
  }

  #refusal(peer: tls.PeerCertificate): Error | undefined {
    const chain = new Set<Partial<tls.DetailedPeerCertificate>>([peer]); // a set, since a root is its own issuer
    for (const { raw, serialNumber, issuerCertificate } of chain) {
      if (raw && this.#revoked.has(identityOf(raw))) {
        return new Error(`the certificate ${serialNumber} is revoked in ${join(this.#path, "crl.pem")}`);
      }
      if (issuerCertificate) chain.add(issuerCertificate);
    }
    return undefined;
  }

  #reload(): void {
    let faults = "";
    for (const load of [this.#loadList, this.#loadCredentials]) {
      try {
        load.call(this);
      } catch (fault) {
        faults += `${fault}; `;
      }
    }
    if (faults && faults !== this.#lastFaults) this.#logger.warn(`plimsoll: ${faults}what ${this.#path} had before stays in force`);
    this.#lastFaults = faults;
  }

  #loadList(): void {
    const text = this.#read("crl.pem");
    if (text === this.#list) return;
    this.#list = text;
    this.#pools = new WeakMap();
    const { revoked, whole } = text === undefined ? { revoked: [], whole: true } : parseRevoked(text);
    for (const identity of revoked) this.#revoked.add(identity);
    const path = join(this.#path, "crl.pem");
    if (!whole) throw new Error(`${path} is cut short or damaged, or is not in PEM form`);
    if (new Set(revoked).size < this.#revoked.size) throw new Error(`${path} has gone, or lacks certificates that it had`);
  }

  #loadCredentials(): void {
    const ca = this.#require("ca.pem", "ca.crt");
    const cert = this.#require("cert.pem", "tls.crt");
    const key = this.#require("key.pem", "tls.key");
    if (ca + cert + key === this.#credentials) return;
    try {
      this.#context = tls.createSecureContext({ ca, cert, key });
    } catch (mismatch) {
      const previous = this.#read("key-previous.pem"); // which a renewal leaves if it is cut short
      if (!previous) throw mismatch;
      this.#context = tls.createSecureContext({ ca, cert, key: previous });
    }
    this.#credentials = ca + cert + key;
    this.#pools = new WeakMap();
  }

  #require(usual: string, certManagers: string): string {
    const text = this.#read(usual) ?? this.#read(certManagers);
    if (!text) throw new Error(`${this.#path} has no ${usual} or ${certManagers}, or the file is empty`);
    return text;
  }

  #read(name: string): string | undefined {
    const path = join(this.#path, name);
    return existsSync(path) ? readFileSync(path, "utf8") : undefined;
  }
}
