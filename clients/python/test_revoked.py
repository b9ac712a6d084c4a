"""Run by internal/testing/e2e/kittest, with PLIMSOLL naming the program."""

import http.server
import os
import ssl
import subprocess
import tempfile
import threading
import unittest
from collections.abc import Callable
from pathlib import Path

from plimsoll import Cell, Error, tls_context
from plimsoll.transport import call


class RevokedTest(unittest.TestCase):
    def certs(self, *args: str, ca: str = "ca") -> None:
        subprocess.run([os.environ["PLIMSOLL"], "certs", *args, "--ca-dir", ca], cwd=self.dir, check=True, capture_output=True)

    def revoke(self, name: str, ca: str = "ca") -> bytes:
        self.certs("revoke", "replica", name, ca=ca)
        return (self.dir / ca / "crl.pem").read_bytes()

    def setUp(self) -> None:
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for ca, name in ("ca", "s"), ("old", "other"):
            self.certs("ca", ca=ca)
            self.certs("issue", "replica", name, "--cell", "test", "--addr", "127.0.0.1", "--out", name, ca=ca)
        self.certs("issue", "reader", "r", "--out", "r")
        self.list, self.other = self.revoke("s"), self.revoke("other", "old")
        self.file = self.dir / "r/crl.pem"
        self.requests = 0
        self.meanwhile: Callable[[], object] = lambda: None
        test = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                test.requests += 1
                test.meanwhile()
                self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}")

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.dir / "s/cert.pem", self.dir / "s/key.pem")
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Handler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        self.address = f"127.0.0.1:{server.server_port}"

    def context(self) -> ssl.SSLContext:
        return tls_context(str(self.dir / "r"))

    def assert_refused(self, tls: ssl.SSLContext) -> None:
        with self.assertRaisesRegex(Error, "is revoked in"):
            call(self.address, tls, "GET", "/")

    def test_a_revocation_takes_effect_and_outlasts_its_file(self) -> None:
        tls = self.context()
        self.file.write_bytes(self.other)
        call(self.address, tls, "GET", "/")
        self.file.write_bytes(b"\xef\xbb\xbf" + self.list + self.other)
        self.assert_refused(tls)
        self.assert_refused(self.context())
        for text in self.other, self.list[:150], None:
            if text is None:
                self.file.unlink()
            else:
                self.file.write_bytes(text)
            with self.assertLogs("plimsoll"):
                self.assert_refused(tls)
        self.assertEqual(self.requests, 1)

    def test_bug_5053_a_certificate_of_another_cell_is_refused(self) -> None:
        with self.assertRaisesRegex(Error, "certificate is for the cell test, and not tes"):
            next(Cell([self.address], self.context(), patience=0, name="tes").pages())
        self.assertEqual(self.requests, 0)
        call(self.address, self.context(), "GET", "/", cell="test")

    def test_a_directory_may_have_cert_managers_names(self) -> None:
        for usual, other in ("ca.pem", "ca.crt"), ("cert.pem", "tls.crt"), ("key.pem", "tls.key"):
            (self.dir / "r" / usual).rename(self.dir / "r" / other)
        tls = self.context()
        call(self.address, tls, "GET", "/")
        self.file.write_bytes(self.list)
        self.assert_refused(tls)

    def test_a_reply_is_dropped_if_its_server_was_revoked_meanwhile(self) -> None:
        self.meanwhile = lambda: self.file.write_bytes(self.list)
        self.assert_refused(self.context())
        self.assertEqual(self.requests, 1)

    def test_a_damaged_file_is_refused_at_the_start(self) -> None:
        lines = self.list.splitlines(keepends=True)
        for text in b"", self.list[:150] + b"\n" + self.other, b"".join(lines[:2] + lines[3:]):
            self.file.write_bytes(text)
            with self.assertRaisesRegex(ValueError, "crl.pem is cut short"):
                self.context()


if __name__ == "__main__":
    unittest.main()
