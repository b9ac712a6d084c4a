"""The client against servers that answer early or never. Run by internal/testing/e2e/kittest."""

import json
import socket
import tempfile
import threading
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler
from socketserver import UnixStreamServer
from typing import cast
from unittest import mock

from plimsoll import Agent, Biller, Cell, Error, Tracker


class TransportTest(unittest.TestCase):
    def code_of(self, request: Callable[[], object]) -> str:
        with self.assertRaises(Error) as failed:
            request()
        return failed.exception.code

    def test_bug_2450_a_reader_with_little_patience_leaves_a_frozen_server(self) -> None:
        def call(address: str, *args: object, **more: object) -> None:
            clock.return_value += 15
            raise Error("served" if address == "serving:1" else "unavailable", "")

        addresses = ["frozen:1", "serving:1"]
        for patience, want in (0, ["unavailable", "served"]), (5, ["served", "served"]):
            cell, biller = Cell(addresses, patience=patience), Biller(addresses, patience=patience)
            reads: dict[str, Callable[[], object]] = {"cell": lambda: next(cell.pages()), "biller": biller.bills_page}
            for module, read in reads.items():
                with mock.patch(f"plimsoll.{module}.call", call), mock.patch("time.monotonic", return_value=1) as clock:
                    self.assertEqual([self.code_of(read), self.code_of(read)], want, (module, patience))

    def test_bug_5064_a_page_of_bills_has_the_setbacks(self) -> None:
        setback = {"through": "2027-01-01T01:00:00Z", "heard_at": "2027-01-01T01:00:01Z", "noticed_at": "2027-01-01T02:00:00Z"}
        reply = {"rows": [], "windows": [], "cursor": "c", "more": False, "behind": False, "setbacks": [setback]}
        with mock.patch("plimsoll.biller.call", return_value=(reply, None)):
            self.assertEqual(Biller(["biller:1"]).bills_page().setbacks, [setback])

    def test_bug_2453_a_refusal_that_cuts_the_body_short_is_reported(self) -> None:
        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                if code != "unavailable":
                    refusal = json.dumps({"error": {"code": code, "message": ""}})
                    self.wfile.write(f"HTTP/1.1 413 \r\nContent-Length: {len(refusal)}\r\n\r\n{refusal}".encode())

        for code in "too_large", "unavailable":
            with tempfile.TemporaryDirectory() as folder, UnixStreamServer(f"{folder}/agent.sock", Handler) as server:
                serving = threading.Thread(target=server.handle_request, daemon=True)
                serving.start()
                self.assertEqual(self.code_of(lambda: Agent(folder).append([{"type": "usage", "tenant": "t" * 2**24}])), code)
                serving.join()

    def test_bug_5421_a_start_that_is_given_up_has_hung_up(self) -> None:
        arrived = threading.Event()

        def give_up(*args: object) -> None:
            tracker = cast(Tracker, args[0])
            while not arrived.is_set():
                tracker._changed.wait(0.01)
            raise TimeoutError

        with tempfile.TemporaryDirectory() as folder, socket.socket(socket.AF_UNIX) as server, ThreadPoolExecutor(1) as pool:
            server.bind(f"{folder}/agent.sock")
            server.listen()
            with mock.patch.object(Tracker, "_await_start", give_up):
                start = pool.submit(Tracker, Agent(folder), running=[])
                connection, _ = server.accept()
                with connection:
                    self.assertEqual(connection.recv(3), b"PUT")
                    arrived.set()
                    self.assertIsInstance(start.exception(), TimeoutError)
                    connection.setblocking(False)
                    while connection.recv(1 << 16):  # it raises BlockingIOError if the connection is still open
                        pass


if __name__ == "__main__":
    unittest.main()
