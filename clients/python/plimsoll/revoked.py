"""The certificates that a directory's crl.pem revokes.

OpenSSL's own check is of no use here: it needs an unexpired list from every authority.
"""

import base64
import logging
import re
import threading
from collections.abc import Iterable

_log = logging.getLogger("plimsoll")
_BLOCK = re.compile(rb"-----BEGIN X509 CRL-----([^-]*)-----END X509 CRL-----")
_INTEGER, _SEQUENCE, _VERSION = 0x02, 0x30, 0xA0

_Identity = tuple[bytes, int]  # a certificate's issuer and serial number


def _elements(der: bytes) -> list[tuple[int, bytes]]:
    """Splits DER into the tag and content of each element."""
    elements, at = [], 0
    while at < len(der):
        tag, size = der[at:at + 2]
        at += 2
        if size & 0x80:
            at, size = at + (size & 0x7F), int.from_bytes(der[at:at + (size & 0x7F)])
        if at + size > len(der):
            raise ValueError("an element is cut short")
        elements.append((tag, der[at:at + size]))
        at += size
    return elements


def _signed_fields(der: bytes, version: int) -> list[tuple[int, bytes]]:
    """Returns the fields of a certificate or a list, without the version that it may start with."""
    [(_, whole)] = _elements(der)
    (_, signed), _, _ = _elements(whole)
    fields = _elements(signed)
    return fields[1:] if fields and fields[0][0] == version else fields


def _identity(certificate: bytes) -> _Identity:
    (_, serial), _, (_, issuer), *_ = _signed_fields(certificate, _VERSION)
    return issuer, int.from_bytes(serial, signed=True)


def _listed(der: bytes) -> set[_Identity]:
    _, (_, issuer), _, *optional = _signed_fields(der, _INTEGER)
    listed = set()
    for _, entry in _elements(b"".join(content for tag, content in optional if tag == _SEQUENCE)):
        (_, serial), *_ = _elements(entry)
        listed.add((issuer, int.from_bytes(serial, signed=True)))
    return listed


def _parse(text: bytes) -> tuple[set[_Identity], bool]:
    """Returns what can be read of the file, and whether that is all."""
    blocks, listed = list(_BLOCK.finditer(text)), set()
    whole = 0 < len(blocks) == text.count(b"-----BEG") == text.count(b"-----END") and not text[blocks[-1].end():].strip()
    for block in blocks:
        try:
            listed |= _listed(base64.b64decode(b"".join(block[1].split()), validate=True))
        except ValueError:
            whole = False
    return listed, whole


class Revocations:
    """Follows the file, which need not exist. What it has once listed stays revoked."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._text: bytes | None = None
        self._revoked: set[_Identity] = set()
        self._fault = self._read()
        if self._fault:
            raise ValueError(self._fault)

    def _read(self) -> str | None:
        """Returns what is wrong with the file."""
        try:
            with open(self._path, "rb") as file:
                text = file.read()
        except FileNotFoundError:
            self._text = None
            return f"{self._path} has gone" if self._revoked else None
        except OSError as failure:
            self._text = None
            return str(failure)
        if text == self._text:
            return self._fault
        listed, whole = _parse(text)
        self._text = text
        self._revoked |= listed
        if not whole:
            return f"{self._path} is cut short or damaged, or is not in PEM form"
        return f"{self._path} lacks certificates that it had" if listed != self._revoked else None

    def check(self, chain: Iterable[bytes]) -> None:
        """Raises ConnectionError if one of the certificates, which are in DER, is revoked."""
        with self._lock:
            fault = self._read()
            if fault and fault != self._fault:
                _log.warning("%s; what was revoked stays revoked", fault)
            self._fault = fault
            for issuer, serial in map(_identity, chain if self._revoked else ()):
                if (issuer, serial) in self._revoked:
                    raise ConnectionError(f"the certificate {serial:X} is revoked in {self._path}")
