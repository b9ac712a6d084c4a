"""A webhook that records every request. During the load it fails at random, and for a while it refuses one tenant."""

import base64
import hmac
import http.server
import json
import random
import threading

from blackbox.account import WEBHOOK_KEY
from blackbox.machine import PORTS, Node

REFUSED_TENANT = "t1"


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128


def webhook(n: Node) -> None:
    log, lock = n.log("webhook"), threading.Lock()

    class Handler(http.server.BaseHTTPRequestHandler):
        def is_signed(self, body: bytes) -> bool:
            """As Standard Webhooks specifies."""
            signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
            signature = "v1," + base64.b64encode(hmac.digest(WEBHOOK_KEY, signed, "sha256")).decode()
            is_fresh = abs(int(self.headers.get("webhook-timestamp", 0)) - n.now()) < 300
            return is_fresh and signature in self.headers.get("webhook-signature", "").split()

        def do_POST(self) -> None:
            size = int(self.headers["Content-Length"])
            body = self.rfile.read(size)
            if len(body) < size:  # the sender was killed
                return
            events, progress = json.loads(body), (n.now() - n.origin) / n.truth
            luck, status = random.random() if progress < 0.9 else 1, 200
            # Faults can keep the delivery away, so the refusals go on until a marker has counted a refused row.
            refusals_end = 0.3 if n.setting("refusal_counted") else 0.9
            if 0.2 < progress < refusals_end and any(e["subject"] == REFUSED_TENANT for e in events):
                status = 422
            elif luck < 0.005:
                status = random.choice([429, 500, 503])
            with lock:
                log(k="request", t=n.now(), s=status, bytes=size, signed=self.is_signed(body), events=events)
                if status == 200 and any(e["data"].get("refused") for e in events):
                    n.change("refusal_counted", True)
            if not 0.005 <= luck < 0.01:  # otherwise the reply is lost
                self.send_response(status)
                self.end_headers()

    Server(("127.0.0.1", n.port + PORTS["webhook"]), Handler).serve_forever()
