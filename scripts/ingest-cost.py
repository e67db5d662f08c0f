#!/usr/bin/env python3
"""Prints the processor seconds that a site, with any `tail`, takes for a million records in each way of sending them.

It runs one site with one error ratio over 10,000 uneven customers, at 150,000 records a second. Linux only.
"""

import argparse
import http.client
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

Record = dict[str, str | int]

BATCH = 1500
BATCHES_PER_S = 100
RULES = """window = "5m"
fields = { host.type = "string", status.type = "number" }
rule = [{ name = "errors", value = "mean(status >= 500)", by = ["host"], above = 0.5, min_records = 1000, max_groups = 20000 }]
"""
LOG_FORMAT = '$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent" $host'


def record() -> Record:
    return {
        "host": f"shop-{int(10_000 ** random.random())}.example",
        "client": f"203.0.{random.randrange(256)}.{random.randrange(256)}",
        "method": "GET",
        "path": f"/img/{random.randbytes(random.randrange(4, 20)).hex()}.webp",
        "agent": random.choice(["Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0", "curl/8.11.0"]),
        "status": 502 if random.random() < 0.01 else 200,
        "bytes": int(1e6 ** random.random()),
        "latency_ms": int(2000 ** random.random()),
    }


def ndjson(records: list[Record]) -> bytes:
    return "".join(json.dumps(it) + "\n" for it in records).encode()


def otlp_json(records: list[Record]) -> bytes:
    def attribute(key: str, value: str | int) -> object:
        return {"key": key, "value": {"stringValue" if isinstance(value, str) else "intValue": str(value)}}

    logs = [{"timeUnixNano": str(time.time_ns()), "attributes": [attribute(*pair) for pair in it.items()]} for it in records]
    return json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": logs}]}]}).encode()


def access_log(records: list[Record]) -> bytes:
    line = '{client} - - [{now}] "{method} {path} HTTP/1.1" {status} {bytes} "-" "{agent}" {host}\n'
    now = time.strftime("%d/%b/%Y:%H:%M:%S +0000", time.gmtime())
    return "".join(line.format(now=now, **it) for it in records).encode()


# How each way writes a batch, and where it is posted. With no path, it goes to a log that `tail` follows.
WAYS: dict[str, tuple[Callable[[list[Record]], bytes], str | None]] = {
    "ndjson": (ndjson, "/v1/records"),
    "otlp-json": (otlp_json, "/v1/logs"),
    "tail": (access_log, None),
}


@contextmanager
def running(*argv: str | Path) -> Iterator[int]:
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.terminate()


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            raise SystemExit(f"gave up waiting until {what}")
        time.sleep(0.1)


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def call(link: http.client.HTTPConnection, path: str, body: bytes | None = None) -> str:
    link.request("POST" if body else "GET", path, body, {"Content-Type": "application/json"})
    return link.getresponse().read().decode()


def cost(program: Path, way: str, batches: int) -> float:
    write, path = WAYS[way]
    bodies = [write([record() for _ in range(BATCH)]) for _ in range(20)]
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (folder / "rules.toml").write_text(RULES)
        listing, log = folder / "fleet/cluster.json", stack.enter_context((folder / "access.log").open("ab", buffering=0))
        stack.enter_context(running(program, "local", "--config", folder / "rules.toml", "--dir", listing.parent, "--sites", "1"))
        wait_until("the site runs", listing.exists)
        site = next(it for it in json.loads(listing.read_text())["processes"] if it["role"] == "site")
        pids, link = [site["pid"]], http.client.HTTPConnection(site["url"].removeprefix("http://"))
        if not path:
            flags: list[str | Path] = ["--from-start", "--state", folder / "state", "--url", site["url"], "--log-format", LOG_FORMAT]
            pids.append(stack.enter_context(running(program, "tail", folder / "access.log", *flags)))
        before, began = sum(map(cpu_seconds, pids)), time.monotonic()
        for nth in range(batches):
            time.sleep(max(0, began + nth / BATCHES_PER_S - time.monotonic()))
            if path:
                call(link, path, bodies[nth % len(bodies)])
            else:
                log.write(bodies[nth % len(bodies)])
        wait_until("every record is accepted", lambda: f"accepted_total {batches * BATCH}\n" in call(link, "/metrics"))
        return (sum(map(cpu_seconds, pids)) - before) / (batches * BATCH) * 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of safezone, of any version")
    parser.add_argument("--way", choices=WAYS, action="append", help="by default, all")
    parser.add_argument("--seconds", type=int, default=10)
    options = parser.parse_args()
    for way in options.way or WAYS:
        print(f"{way}: {cost(options.program.resolve(), way, options.seconds * BATCHES_PER_S):.2f} s per million", flush=True)


if __name__ == "__main__":
    main()
