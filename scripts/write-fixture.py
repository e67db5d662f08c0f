#!/usr/bin/env python3
"""Has a release write a store and two sites' data, and packs them with what it answered about them.

    scripts/write-fixture.py "$(scripts/build-release.sh COMMIT)" crates/safezone/tests/fleet/releases/COMMIT.tar.gz

Every later release must open the data, and give the same answers.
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

FIRST = """\
[fields]
status = { type = "number" }

[[rule]]
name = "errors"
value = "mean(status)"
above = 300
min_records = 1
"""
GROUPED = """
[[rule]]
name = "customer-errors"
value = "sum(status >= 500)"
by = ["customer"]
window = "1d"
above = 5
recover_at = 1

[[rule]]
name = "slow"
value = "sum(status >= 500)"
window = "1d"
above = 5
for = "1h"

[fields.customer]
type = "string"
"""
TEAM = """\
fields = { status.type = "number", customer.type = "string" }

[[rule]]
name = "own-limits"
value = "mean(status >= 500)"
by = ["customer"]
table = "customers"
above = { column = "limit", default = 2 }
min_records = 1
labels = { team = "{{ $row.owner }}" }

[[rule]]
name = "quiet-customers"
value = "count()"
by = ["customer"]
below = 10
"""
DISTINCT = """
[[rule]]
name = "many-customers"
value = "distinct(customer)"
window = "1h"
above = 1
"""
TABLE = "customer,limit,owner\nacme,0.5,edge\n"
RECORDS = '{"status": 500, "customer": "acme"}\n' * 6 + '{"status": 200, "customer": "bolt"}\n' * 4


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


class Webhook(BaseHTTPRequestHandler):
    """Keeps the alert of the last page that the first rule has sent."""

    alert: ClassVar[dict[str, Any]] = {}

    def do_POST(self) -> None:
        alert = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alert"]
        if alert["labels"]["alertname"] == "errors":
            self.alert.update(labels=alert["labels"], starts_at_unix_ms=alert["starts_at_unix_ms"])
        self.send_response(204)
        self.end_headers()


def add_team(binary: str, folder: Path, url: str, *, has_distinct: bool) -> None:
    """Adds a table, a row of its own, and a namespace that uses them."""
    (folder / "customers.csv").write_text(TABLE)
    subprocess.run([binary, "tables", "apply", "customers", folder / "customers.csv", "--url", url], check=True)
    row, headers = json.dumps({"limit": 0.25, "owner": "core"}).encode(), {"Content-Type": "application/json"}
    get(urllib.request.Request(f"{url}/v1/tables/customers/rows/bolt", row, headers, method="PUT"))
    (folder / "team.toml").write_text(TEAM + (DISTINCT if has_distinct else ""))
    subprocess.run([binary, "rules", "apply", folder / "team.toml", "--namespace", "team", "--url", url], check=True)


def tell_story(
    binary: str, folder: Path, stack: ExitStack, *, has_groups: bool, has_tables: bool, has_distinct: bool
) -> dict[str, Any]:
    """Edits the rules, has them fire, and has a site be missing for a while. Then kills every node."""
    wait_until((folder / "cluster.json").exists)
    nodes = {node["name"]: node for node in json.loads((folder / "cluster.json").read_text())["processes"]}
    url = nodes["coordinator-0"]["url"]
    webhook = HTTPServer(("127.0.0.1", 0), Webhook)
    Thread(target=webhook.serve_forever, daemon=True).start()
    os.kill(nodes["coordinator-0"]["pid"], signal.SIGKILL)
    time.sleep(1)
    argv = [*nodes["coordinator-0"]["argv"], "--webhook", f"http://127.0.0.1:{webhook.server_port}"]
    coordinator = subprocess.Popen(argv)
    stack.callback(coordinator.kill)
    nodes["coordinator-0"]["pid"] = coordinator.pid
    wait_until(lambda: get(f"{url}/v1/rules/errors"))

    def becomes(status: str) -> int:
        wait_until(lambda: get(f"{url}/v1/rules/errors")["status"] == status)
        return int(get(f"{url}/v1/rules/errors")["epoch"])

    (folder / "edited.toml").write_text(FIRST + (GROUPED if has_groups else "# Edited.\n"))
    subprocess.run([binary, "rules", "apply", folder / "edited.toml", "--url", url], check=True)
    if has_groups:
        subprocess.run([binary, "sites", "label", "site-0", "region=eu", "--url", url], check=True)
    if has_tables:
        add_team(binary, folder, url, has_distinct=has_distinct)
    time.sleep(3)
    headers = {"Content-Type": "application/x-ndjson", "Idempotency-Key": "fixture"}
    receipts = [
        get(urllib.request.Request(f"{nodes[site]['url']}/v1/records", RECORDS.encode(), headers))
        for site in ("site-0", "site-1")
    ]
    paths = ["/v1/config", "/v1/config/1", f"/v1/cuts/{becomes('FIRING')}"]
    if has_groups:
        # An edit makes the sites write a checkpoint, and this one has the records.
        later = '[[rule]]\nname = "busy"\nvalue = "count()"\nabove = 1000\n'
        (folder / "edited.toml").write_text(FIRST + GROUPED + later)
        subprocess.run([binary, "rules", "apply", folder / "edited.toml", "--url", url], check=True)
        paths.append("/v1/edits")
        time.sleep(15)
    os.kill(nodes["site-1"]["pid"], signal.SIGSTOP)
    becomes("UNCERTAIN")
    os.kill(nodes["site-1"]["pid"], signal.SIGCONT)
    paths.append(f"/v1/cuts/{becomes('FIRING')}")
    time.sleep(12)
    if has_tables:
        paths += [f"/v1/tables/customers/rows/{key}" for key in ("acme", "bolt")]
    incidents = get(f"{url}/v1/incidents?state=open")["incidents"] if has_tables else []
    answers = {path: get(url + path) for path in paths}
    history = get(f"{url}/v1/rules/errors/history")
    pending = get(f"{url}/v1/rules/slow")["pending_since_tick"] if has_groups else None
    for node in nodes.values():
        os.kill(node["pid"], signal.SIGKILL)
    return {
        "stopped_unix_ms": round(time.time() * 1000),
        "records": RECORDS,
        "receipts": receipts,
        "answers": answers,
        "history": history,
        "incidents": incidents,
        "alert": Webhook.alert,
        "pending_since_tick": pending,
    }


def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("archive", type=Path)
    parser.add_argument("--no-groups", action="store_true", help="for a release without groups, labels and totals")
    parser.add_argument("--no-tables", action="store_true", help="for one without tables, namespaces and incidents")
    parser.add_argument("--no-distinct", action="store_true", help="for one without distinct counts")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "first.toml").write_text(FIRST)
        argv = [options.binary, "local", "--config", folder / "first.toml", "--dir", folder, "--sites", "2"]
        with subprocess.Popen(argv) as fleet, ExitStack() as stack:
            stack.callback(fleet.terminate)
            has_groups, has_tables, has_distinct = not options.no_groups, not options.no_tables, not options.no_distinct
            story = tell_story(
                options.binary, folder, stack, has_groups=has_groups, has_tables=has_tables, has_distinct=has_distinct
            )
        (folder / "story.json").write_text(json.dumps(story, indent=1))
        with tarfile.open(options.archive, "w:gz") as archive:
            for part in ("story.json", "coordinator-0", "site-0", "site-1"):
                archive.add(folder / part, part, filter=anonymous)


if __name__ == "__main__":
    main()
