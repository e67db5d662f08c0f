"""A webhook, and a real Alertmanager with the example's routes, that note each page that they deliver."""

import contextlib
import http.server
import json
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import web
from judge_week import Pages
from verdicts import Delivery

EXAMPLE = Path(__file__).parent.parent / "deploy/alertmanager/alertmanager.yml"


@contextlib.contextmanager
def on_call(folder: Path, now: Callable[[], float]) -> Iterator[tuple[list[str], dict[str, Pages]]]:
    """Gives the flags for `safezone local`, and each receiver's pages."""
    pages, lock = {"webhook": Pages(lag_s=0), "Alertmanager": Pages(lag_s=1)}, threading.Lock()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            length = int(self.headers["Content-Length"])
            if len(text := self.rfile.read(length)) < length:
                return
            if self.path == "/webhook" and pages["webhook"].refuses:
                with contextlib.suppress(ConnectionError):
                    self.send_error(503)
                return
            body = json.loads(text)
            with lock:
                if self.path == "/webhook":
                    pages["webhook"].deliveries.append(Delivery.of(now(), body))
                if self.path == "/on-call":
                    for alert in body["alerts"]:
                        pages["Alertmanager"].hear(alert["labels"], alert["status"] == "firing", now())
                elif self.path == "/webhook" and body["alert"]["kind"] == "crossing":
                    pages["webhook"].hear(body["alert"]["labels"], body["state"] == "firing", now())
            time.sleep(pages["webhook" if self.path == "/webhook" else "Alertmanager"].answers_after_s)
            self.do_HEAD()

        def do_HEAD(self) -> None:
            # A leader may be killed before it has its answer.
            with contextlib.suppress(ConnectionError):
                self.send_response(204)
                self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket.listen(128)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}"
    (folder / "alertmanager.yml").write_text(EXAMPLE.read_text().replace("http://pager.example.com", url))
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    flags = ["--config.file=alertmanager.yml", "--storage.path=alerts", f"--web.listen-address={address}"]
    with open(folder / "alertmanager.log", "wb") as log:
        process = subprocess.Popen(["prometheus-alertmanager", "--cluster.listen-address=", *flags], cwd=folder, stderr=log)
    try:
        if not web.wait_for(lambda: web.get(f"http://{address}", "/-/ready")[0] == 200, 30):
            raise RuntimeError(f"Alertmanager did not start; see {folder}/alertmanager.log")
        yield ["--webhook", f"{url}/webhook", "--alertmanager", f"http://{address}"], pages
    finally:
        process.kill()
        process.wait()
