#!/usr/bin/env python3
"""Waves of 25,000 made-up hosts fire a rule, with no fault. Another rule's page must still reach the webhook within 3 s."""

import argparse
import json
import sys
import time
from pathlib import Path

import web
from cluster import Cluster
from receiver import Receiver
from record import PROMISE_MS, TICK_MS, Record

KEYS, WAVES = 25_000, 8
CONFIG = """window = "10s"
fields = { status.type = "number", alarm.type = "number", host.type = "string", status.required = false, alarm.required = false, host.required = false }
[[rule]]
name = "hosts"
value = "mean(status >= 500)"
by = ["host"]
above = 0.05
""" + "".join(f'[[rule]]\nname = "p{wave}"\nvalue = "sum(alarm == {wave})"\nabove = 0\n' for wave in range(WAVES))


def send(site, records):
    """Gives the instant at which their tick ended."""
    code, answer = web.Client(site.url, 10).call("/v1/records", "".join(json.dumps(record) + "\n" for record in records))
    assert code == 200, answer
    return (answer["tick"] + 1) * TICK_MS


def delays_ms(binary, out):
    record, crossed = Record(), {}
    with Cluster(binary, out, CONFIG, 2, 3, *Receiver(record).flags[:2]) as cluster:
        for wave in range(WAVES):
            began = time.time()
            send(cluster.sites[0], ({"host": f"junk-{wave}-{nth}", "status": 500} for nth in range(KEYS)))
            time.sleep(1.5)
            crossed[f"p{wave}"] = send(cluster.sites[1], [{"alarm": wave}])
            time.sleep(max(0, began + 5 - time.time()))
        time.sleep(10)
    paged = {entry["page"]["alert"]["labels"].get("rule"): entry["at"] for entry in reversed(record["page"])}
    return [paged[rule] - at for rule, at in crossed.items()]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    args = parser.parse_args()
    args.out.mkdir()
    delays = delays_ms(args.binary.resolve(), args.out.resolve())
    is_late = max(delays) > PROMISE_MS
    print("paged after", *(f"{delay:.0f}" for delay in delays), f"ms: {'BROKEN' if is_late else 'kept'}")
    sys.exit(is_late)
