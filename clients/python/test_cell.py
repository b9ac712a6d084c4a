"""Cell against replicas that give set answers. Run by internal/testing/e2e/kittest."""

import json
import threading
import unittest
from collections.abc import Sequence
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, HTTPServer

from plimsoll import Cell, Error

AT = datetime(2027, 1, 4, tzinfo=UTC)
DOWN = "/no/such.sock"
# It does for a status, a manifest and a page.
SERVED = {
    "window_seconds": 1, "from_cursor": "c", "cursor": "c", "watermark": AT.isoformat(), "done": True, "notices": [],
    "sealed": True, "digest": "0" * 16, "losses": [],
}


class CellTest(unittest.TestCase):
    def replica(self, cell: str, refusal: str | None = None, members: Sequence[str] = ()) -> str:
        """Serves an empty window, or gives the refusal to all but a request for its status."""

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                code = None if self.path == "/v1/status" else refusal
                if self.headers.get("Plimsoll-Cell", cell) != cell:
                    code = "unavailable"
                reply = SERVED | {"events": [] if "/v1/events" in self.path else 0, "window_seconds": int(cell != "0")}
                reply |= {"cell": "cell-" + cell, "replicas": members, "cursor": cell}
                self.send_response(503 if code else 200)
                self.send_header("Plimsoll-Cell", cell)
                self.end_headers()
                self.wfile.write(json.dumps({"error": {"code": code, "message": code}} if code else reply).encode())

            def log_request(self, code: int | str = "", size: int | str = "") -> None:
                pass

        server = HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    def test_an_empty_replica_is_passed_over(self) -> None:
        cell = Cell([self.replica("0", "unavailable"), self.replica("7")], name="cell-7")
        self.assertEqual(cell.window(AT).start, AT)

    def test_bug_2428_a_stray_that_answers_first_is_not_read(self) -> None:
        stray, own = self.replica("9"), self.replica("7", members=[DOWN])
        for cell in Cell([stray, DOWN, own]), Cell([stray, own], name="cell-7"):
            self.assertEqual(next(cell.pages()).cursor, "7")
        with self.assertRaisesRegex(Error, "give Cell the cell's name"):
            next(Cell([stray, own], patience=0.3).pages())
        with self.assertRaisesRegex(Error, "cell-9, not to cell-7"):
            next(Cell([stray], patience=0, name="cell-7").pages())

    def test_what_one_replica_still_retains_is_served(self) -> None:
        cell = Cell([self.replica("7", "cursor_expired"), DOWN, self.replica("7")])
        self.assertEqual(next(cell.pages("c")).cursor, "7")

    def test_what_no_replica_serves_has_expired(self) -> None:
        expired = self.replica("7", "cursor_expired")
        for replicas in [expired], [expired, DOWN]:
            with self.assertRaises(Error) as refused:
                next(Cell(replicas, name="cell-7").pages("c"))
            self.assertEqual(refused.exception.code, "cursor_expired")


if __name__ == "__main__":
    unittest.main()
