/** Reads which certificates a crl.pem revokes. OpenSSL's own check is of no use: it needs an unexpired list from every authority. */

const BLOCK = /-----BEGIN X509 CRL-----([\sA-Za-z0-9+/=]*)-----END X509 CRL-----/g;
const INTEGER = 0x02;
const SEQUENCE = 0x30;
const VERSION = 0xa0;

interface Element {
  tag: number;
  content: Buffer;
}

/** Splits DER into its elements, or throws a RangeError. */
function elements(der: Buffer): Element[] {
  const found: Element[] = [];
  for (let at = 0; at < der.length;) {
    const tag = der.readUInt8(at);
    const first = der.readUInt8(at + 1);
    const sizeBytes = first & 0x80 ? first & 0x7f : 0;
    const size = sizeBytes ? der.readUIntBE(at + 2, sizeBytes) : first;
    at += 2 + sizeBytes + size;
    if (at > der.length) throw new RangeError("an element is cut short");
    found.push({ tag, content: der.subarray(at - size, at) });
  }
  return found;
}

function content(element: Element | undefined): Buffer {
  if (!element) throw new RangeError("an element is missing");
  return element.content;
}

/** Returns the fields of a certificate or a list, without the version that they may start with. */
function signedFields(der: Buffer, versionTag: number): Element[] {
  const [whole] = elements(der);
  const [signed] = elements(content(whole));
  const fields = elements(content(signed));
  return fields[0]?.tag === versionTag ? fields.slice(1) : fields;
}

function identity(issuer: Element | undefined, serial: Element | undefined): string {
  return `${content(issuer).toString("hex")}/${content(serial).toString("hex")}`;
}

/** Names a certificate, which is in DER, by its issuer and serial number. */
export function identityOf(certificate: Buffer): string {
  const [serial, , issuer] = signedFields(certificate, VERSION);
  return identity(issuer, serial);
}

function listed(list: Buffer): string[] {
  const [, issuer, , ...optional] = signedFields(list, INTEGER);
  const entries = optional.filter((field) => field.tag === SEQUENCE).flatMap((field) => elements(field.content));
  return entries.map((entry) => identity(issuer, elements(entry.content)[0]));
}

/** Returns the identities that can be read from a file's text, and whether those are all. */
export function parseRevoked(text: string): { revoked: string[]; whole: boolean } {
  const blocks = [...text.matchAll(BLOCK)];
  let whole = text.trimEnd().endsWith("-----") && !text.replace(BLOCK, "").includes("-----");
  const revoked = blocks.flatMap(([, base64 = ""]) => {
    try {
      return listed(Buffer.from(base64, "base64"));
    } catch {
      whole = false;
      return [];
    }
  });
  return { revoked, whole };
}
