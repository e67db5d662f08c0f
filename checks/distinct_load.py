#!/usr/bin/env python3
"""Measures a site's processor time and memory under a distinct rule, at 150,000 records a second, and checks its answers."""

import argparse
import itertools
import os
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path

import web
from cluster import Cluster

RATE, BATCH, CUSTOMERS, LIMIT = 150_000, 1500, 10_000, 10_000
CONFIG = f"""fields = {{ customer.type = "string", client.type = "string" }}
rule = [{{ name = "clients", value = "distinct(client)", by = ["customer"], above = {LIMIT} }}]
"""
# With this a record has about 250 bytes, as a line of an access log does.
REST = f'"status":200,"request_time":0.012,"path":"/assets/app.js","agent":"{"Mozilla/5.0 " * 11}"'
DICE = random.Random(1)
ZIPF = DICE.choices(range(CUSTOMERS), cum_weights=list(itertools.accumulate(1 / (rank + 1) for rank in range(CUSTOMERS))), k=10**6)

# Each gives the customer and the client of the nth record.
LOADS: dict[str, Callable[[int], tuple[int, int]]] = {
    "a million clients": lambda nth: (ZIPF[nth % len(ZIPF)], nth % len(ZIPF)),
    "a flood of one customer": lambda nth: (0, nth),
    "a flood of all customers": lambda nth: (ZIPF[nth % len(ZIPF)], nth),
}


def cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def measure(name: str, binary: Path, out: Path, records: int, memory: str) -> bool:
    out.mkdir(parents=True)
    with Cluster(binary, out, CONFIG, 1, 1) as cluster:
        site, url, first = cluster.sites[0], cluster.coordinators[0].url, set[int]()
        site.argv += ["--max-group-memory", memory]
        cluster.restart([site])
        client, began, used = web.Client(site.url, 10), time.monotonic(), cpu_seconds(site.pid)
        for start in range(0, records, BATCH):
            visits = [LOADS[name](nth) for nth in range(start, start + BATCH)]
            first.update(nth for customer, nth in visits if customer == 0)
            body = "".join(f'{{"customer":"c{customer}","client":"2001:db8::{nth:x}",{REST}}}\n' for customer, nth in visits)
            time.sleep(max(0, began + start / RATE - time.monotonic()))
            assert client.call("/v1/records", body, {"Content-Type": "application/x-ndjson"})[0] == 200
        seconds, used = time.monotonic() - began, cpu_seconds(site.pid) - used
        peak_kib = int(Path(f"/proc/{site.pid}/status").read_text().split("VmHWM:")[1].split()[0])
        status = web.get(url, "/v1/rules/clients/group?customer=c0")[1]["status"]
        rows = web.Client(url, 20).call("/v1/query", '{"value": "distinct(client)", "by": ["customer"], "top": 1}')[1]["rows"]
    value = rows[0]["value"] if rows and rows[0]["values"]["customer"] == "c0" else None
    print(
        f"{name}: {records / seconds:,.0f} records a second, {used / records * RATE:.2f} cores at {RATE:,}, {peak_kib / 1024:.0f} MiB at most;"
        f" the largest customer is {status}, and a query finds {value} of its {len(first)} clients",
        flush=True,
    )
    return status == "UNCERTAIN" or (status == "FIRING" and value is not None and abs(value / len(first) - 1) < 0.04)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the clusters")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--load", action="append", choices=LOADS, help="all by default")
    parser.add_argument("--records", type=int, default=10_050_000)
    parser.add_argument("--max-group-memory", default="1GiB")
    args = parser.parse_args()
    folder = args.out.resolve()
    right = [measure(it, args.binary.resolve(), folder / it, args.records, args.max_group_memory) for it in args.load or LOADS]
    sys.exit(not all(right))
