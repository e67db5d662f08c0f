"""Stands where a webhook's receiver and Alertmanager would, and writes down what each is told."""

import contextlib
import http.server
import json
import threading
from datetime import datetime

from record import now_ms


def fires(alert):
    return datetime.fromisoformat(alert["endsAt"]).timestamp() * 1000 > now_ms()


class Receiver:
    def __init__(self, record):
        self.record, self.is_refusing, self.alerts = record, False, {}
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def handle(self):
                if receiver.hears(self.client_address):
                    super().handle()

            def do_POST(self):
                body = self.rfile.read(length := int(self.headers["Content-Length"]))
                if len(body) == length:
                    self.send_response(receiver.take(self.path, json.loads(body)))
                    self.send_header("Content-Length", "0")
                    self.end_headers()

            def do_GET(self):
                body = json.dumps(receiver.firing()).encode()
                self.send_response(200 if self.path == "/api/v2/alerts" else 404)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None  # Senders die in the middle of their requests.
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/"
        self.flags = ["--webhook", url, "--alertmanager", url]

    def hears(self, _sender):
        return True

    def take(self, path, body):
        if path == "/api/v2/alerts":
            for alert in body:
                key = frozenset(alert["labels"].items())
                before, self.alerts[key] = self.alerts.get(key), alert
                if before is None or fires(before) != fires(alert):
                    cut_tick = alert.get("annotations", {}).get("cut_tick")
                    self.record.add("alertmanager_turn", at=now_ms(), labels=alert["labels"], fires=fires(alert), cut_tick=cut_tick)
        elif self.is_refusing:
            return 500
        else:
            self.record.add("page", at=now_ms(), page=body)
        return 200

    def firing(self):
        """As Alertmanager lists them: the last word on each set of labels, unless it has ended."""
        return [alert for alert in list(self.alerts.values()) if fires(alert)]

    @contextlib.contextmanager
    def refusing(self):
        began, self.is_refusing = now_ms(), True
        yield
        self.is_refusing = False
        self.record.add("refusal", began=began, ended=now_ms())
