#!/usr/bin/env python3
"""Measures what three small edits cost the sites of a fleet on this machine, while 5,000 keys fire.

    scripts/edit-costs.py target/release/safezone

With --table it measures edits of a table of a million rows, of which 100,000 have limits, while nothing fires.
"""

import json
import random
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

KEYS, SITES = 5000, 4
# Two heartbeats.
MEASURED_S = 18
RULES = """
[fields]
status = { type = "number" }
customer = { type = "string" }

[[rule]]
name = "errors"
value = "mean(status >= 500)"
by = ["customer"]
above = 0.05
"""
ROWS = 1_000_000
RULES_WITH_TABLE = RULES.replace("above = 0.05", 'table = "customers"\nabove = { column = "limit", default = 0.05 }')


def call(url: str, body: str | None = None, method: str | None = None, kind: str = "json") -> str:
    data = None if body is None else body.encode()
    request = urllib.request.Request(url, data, {"Content-Type": f"application/{kind}"}, method=method)
    with urllib.request.urlopen(request, timeout=120) as answer:
        return answer.read().decode()


class Fleet:
    def __init__(self, binary: str, stack: ExitStack, source: str, coordinators: int) -> None:
        self.stack = stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        rules, manifest = self.folder / "rules.toml", self.folder / "run/cluster.json"
        rules.write_text(source)
        sizes = [f"--sites={SITES}", f"--coordinators={coordinators}"]
        local = self.spawn([binary, "local", f"--config={rules}", f"--dir={manifest.parent}", *sizes])
        while not manifest.exists():
            if local.poll() is not None:
                sys.exit("the fleet did not start")
            time.sleep(0.2)
        nodes: list[dict[str, Any]] = json.loads(manifest.read_text())["processes"]
        self.sites = [node for node in nodes if node["role"] == "site"]
        self.api = next(node["url"] for node in nodes if node["role"] == "coordinator") + "/v1"

    def spawn(self, argv: list[str]) -> "subprocess.Popen[bytes]":
        process = self.stack.enter_context(subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.stack.callback(process.terminate)
        return process

    def add_site(self) -> None:
        call(f"{self.api}/sites", json.dumps({"add": ["new"]}))
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        argv = list(self.sites[0]["argv"])
        for flag, value in [("--name", "new"), ("--data", str(self.folder / "new")), ("--listen", address)]:
            argv[argv.index(flag) + 1] = value
        self.spawn(argv)

    def link_bytes(self) -> list[float]:
        """What each of the first sites has sent and received so far."""
        pages = [call(site["url"] + "/metrics").splitlines() for site in self.sites]
        return [sum(float(it.split()[-1]) for it in page if it.startswith("safezone_link_bytes")) for page in pages]

    def firing(self) -> dict[str, int]:
        """The epoch of each key that fires."""
        groups = json.loads(call(f"{self.api}/rules/errors/groups"))["groups"]
        return {group["group"]["customer"]: group["epoch"] for group in groups if group["status"] == "FIRING"}

    def measure(self, name: str, edit: Callable[[], object]) -> None:
        bytes_before, epochs = self.link_bytes(), self.firing()
        started = time.monotonic()
        edit()
        took_s = time.monotonic() - started
        time.sleep(max(0, MEASURED_S - took_s))
        cost = max(after - before for after, before in zip(self.link_bytes(), bytes_before, strict=True))
        firing = self.firing()
        restated = sum(epoch != epochs.get(key) for key, epoch in firing.items())
        outcome = f"{len(firing)} keys fire, {restated} restated"
        print(f"{name:<28} {took_s:6.3f} s {cost:>8.0f} bytes at the busiest site; {outcome}", flush=True)


def measure_table(fleet: Fleet) -> None:
    names = [random.randbytes(6).hex() for _ in range(ROWS)]
    limits = [f"{random.randint(10, 200) / 10}%" if nth % 10 == 0 else "" for nth in range(ROWS)]
    rows = (f"{name},{limit},team-{nth % 50}\n" for nth, (name, limit) in enumerate(zip(names, limits, strict=True)))
    table, url = "customer,limit,owner\n" + "".join(rows), f"{fleet.api}/tables/customers"
    records = "".join(f'{{"customer":"{name}","status":200}}\n' for name in names[:KEYS])
    for site in fleet.sites:
        call(site["url"] + "/v1/records", records, kind="x-ndjson")
    time.sleep(MEASURED_S)
    fleet.measure("a million rows", lambda: call(url, table, "PUT", "csv"))
    fleet.measure("no edit", lambda: None)
    fleet.measure("one row's limit", lambda: call(f"{url}/rows/{names[1]}", '{"limit": "0.5%"}', "PUT"))
    fleet.measure("one row's owner", lambda: call(f"{url}/rows/{names[2]}", '{"owner": "ana"}', "PUT"))
    fleet.measure("all owners", lambda: call(url, table.replace("team-", "desk-"), "PUT", "csv"))


def main() -> None:
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--table"]):
        sys.exit(__doc__)
    with ExitStack() as stack:
        if sys.argv[2:]:
            measure_table(Fleet(sys.argv[1], stack, RULES_WITH_TABLE, coordinators=3))
            return
        fleet = Fleet(sys.argv[1], stack, RULES, coordinators=1)
        records = "".join(f'{{"customer":"{random.randbytes(10).hex()}","status":502}}\n' for _ in range(KEYS))
        for site in fleet.sites:
            call(site["url"] + "/v1/records", records, kind="x-ndjson")
        time.sleep(MEASURED_S)
        label = json.dumps({"label": {"site-1": {"rack": "7"}}})
        fleet.measure("no edit", lambda: None)
        fleet.measure("a comment", lambda: call(f"{fleet.api}/config", f"# Ask Ana.\n{RULES}", "PUT", "toml"))
        fleet.measure("a label that no rule reads", lambda: call(f"{fleet.api}/sites", label))
        fleet.measure("one more site", fleet.add_site)


if __name__ == "__main__":
    main()
