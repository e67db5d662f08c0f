#!/usr/bin/env python3
"""Like write-fixture.py, but the release is stopped on a bad day.

    scripts/write-troubled-fixture.py "$(scripts/build-release.sh COMMIT)" COMMIT-troubled.tar.gz

Three of its five sites are dead, two of them on maintenance. Each rule is named for how its page stands.
The webhook has stopped taking pages, so some are waiting. The last site has a `tail` and a `scrape`.
"""

import argparse
import json
import os
import signal
import subprocess
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread
from typing import Any, ClassVar

SITES = 5
# A store knows a receiver by its URL. No other test uses this address, so the one that opens the archive can have it.
# Each release's archive needs another.
WEBHOOK = ("127.22.27.30", 9095)
FIELDS = """\
window = "1h"
fields = { errors.type = "number", customer.type = "string" }
"""
RULES = FIELDS + "".join(
    f"""
[[rule]]
name = "{name}"
sites = "role == 'stays' or role == '{role}'"
{settings}
"""
    for name, role, settings in [
        ("open", "stays", 'value = "sum(errors)"\nwhere = "customer == \'open\'"\nabove = 100'),
        ("held", "dies", 'value = "sum(errors)"\nwhere = "customer == \'held\'"\nabove = 100'),
        ("kept", "fails", 'value = "sum(errors)"\nwhere = "customer == \'kept\'"\nabove = 100'),
        ("withheld", "serves", 'value = "count()"\nwhere = "customer == \'withheld\'"\nbelow = 50'),
        ("pending", "serves", 'value = "count()"\nwhere = "customer == \'withheld\'"\nbelow = 50\nfor = "1h"'),
        ("customers", "dies", 'value = "sum(errors)"\nby = ["customer"]\nabove = 100'),
    ]
)
RULES += """
[[rule]]
name = "shipped"
sites = "role == 'ships'"
value = "count()"
above = 1000000
"""
ROLES = ["stays", "dies", "fails", "serves", "ships"]


def get(url: str | urllib.request.Request) -> Any:
    with urllib.request.urlopen(url, timeout=10) as answer:
        return json.load(answer)


def wait_until(holds: Callable[[], object]) -> None:
    for _ in range(600):
        with suppress(OSError):
            if holds():
                return
        time.sleep(0.1)
    raise TimeoutError("the fleet did not get there within a minute")


class Server(BaseHTTPRequestHandler):
    """The webhook, which keeps the pages that it takes, and an exporter whose counter rises with each reading."""

    pages: ClassVar[list[Any]] = []
    takes_pages = True
    readings = 0

    def do_POST(self) -> None:
        page = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if Server.takes_pages:
            self.pages.append(page)
        self.send_response(204 if Server.takes_pages else 503)
        self.end_headers()

    def do_GET(self) -> None:
        Server.readings += 1
        self.send_response(200)
        self.end_headers()
        self.wfile.write(f'# TYPE requests_total counter\nrequests_total{{customer="acme"}} {Server.readings}\n'.encode())


def tell_story(binary: str, folder: Path, stack: ExitStack) -> dict[str, Any]:
    wait_until((folder / "cluster.json").exists)
    nodes = {node["name"]: node for node in json.loads((folder / "cluster.json").read_text())["processes"]}
    url, server = nodes["coordinator-0"]["url"], "http://{}:{}".format(*WEBHOOK)
    Thread(target=HTTPServer(WEBHOOK, Server).serve_forever, daemon=True).start()

    def start(*argv: str | Path) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(argv, cwd=folder)
        stack.callback(process.kill)
        return process

    def run(*arguments: str | Path) -> None:
        subprocess.run([binary, *arguments, "--url", url], check=True)

    def send(site: int, customer: str, errors: int, records: int = 1) -> None:
        body = (json.dumps({"customer": customer, "errors": errors}) + "\n") * records
        headers = {"Content-Type": "application/x-ndjson"}
        get(urllib.request.Request(nodes[f"site-{site}"]["url"] + "/v1/records", body.encode(), headers))

    def incidents(state: str) -> Any:
        return get(f"{url}/v1/incidents?state={state}")["incidents"]

    os.kill(nodes["coordinator-0"]["pid"], signal.SIGKILL)
    time.sleep(1)
    coordinator = start(*nodes["coordinator-0"]["argv"], "--webhook", server)
    wait_until(lambda: get(f"{url}/v1/rules/first"))
    for site, role in enumerate(ROLES):
        run("sites", "label", f"site-{site}", f"role={role}")
    for customer in ("open", "held", "kept", "withheld"):
        send(0, customer, 1)
    send(3, "withheld", 0, records=100)
    (folder / "rules.toml").write_text(RULES)
    run("rules", "apply", folder / "rules.toml")

    line, shipped = '{"customer": "acme", "errors": 0}\n', ["--url", nodes["site-4"]["url"]]
    (folder / "access.log").write_text(line * 10)
    tail = start(binary, "tail", "access.log", "--state", "tail.state", "--from-start", *shipped)
    scrape = start(binary, "scrape", f"{server}/metrics", "--metric", "requests_total", "--name", "exporter", *shipped)
    time.sleep(15)
    for site, customer in enumerate(("open", "held", "kept")):
        send(site, customer, 200)
    wait_until(lambda: len(incidents("open")) == 5)
    time.sleep(15)
    for site in (2, 3):
        run("sites", "maintenance", f"site-{site}", "--for", "2h")
    for site in (1, 2, 3):
        os.kill(nodes[f"site-{site}"]["pid"], signal.SIGKILL)
    wait_until(lambda: get(f"{url}/v1/rules/withheld")["status"] == "FIRING")
    time.sleep(25)

    Server.takes_pages = False
    for customer in ("unsent", "unsent-and-over"):
        send(0, customer, 200)
    wait_until(lambda: len(incidents("open")) == 7)
    send(0, "unsent-and-over", -200)
    wait_until(lambda: incidents("ended"))
    time.sleep(5)
    story = {
        "webhook": server,
        "pages": Server.pages,
        "statuses": get(f"{url}/v1/rules"),
        "open": incidents("open"),
        "ended": incidents("ended"),
        "sources": get(nodes["site-4"]["url"] + "/v1/sources"),
    }
    for pid in (coordinator.pid, tail.pid, scrape.pid, nodes["site-0"]["pid"], nodes["site-4"]["pid"]):
        os.kill(pid, signal.SIGKILL)
    return {"stopped_unix_ms": round(time.time() * 1000), **story}


def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("archive", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "first.toml").write_text(FIELDS + 'rule = [{ name = "first", value = "count()", above = 1e6 }]')
        argv = [options.binary, "local", "--config", folder / "first.toml", "--dir", folder, "--sites", str(SITES)]
        with subprocess.Popen(argv) as fleet, ExitStack() as stack:
            stack.callback(fleet.terminate)
            story = tell_story(options.binary, folder, stack)
        (folder / "story.json").write_text(json.dumps(story, indent=1))
        with tarfile.open(options.archive, "w:gz") as archive:
            for part in ("story.json", "access.log", "tail.state", "coordinator-0", *(f"site-{n}" for n in range(SITES))):
                archive.add(folder / part, part, filter=anonymous)


if __name__ == "__main__":
    main()
