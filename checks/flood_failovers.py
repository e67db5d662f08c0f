#!/usr/bin/env python3
"""Waves of 25,000 made-up hosts fire a rule, while the leader is killed in every other one. Another rule's page must still reach both receivers within 3 s."""

import argparse
import json
import signal
import sys
import time
from pathlib import Path

import web
from cluster import Cluster
from receiver import Receiver
from record import PROMISE_MS, TICK_MS, Record

KEYS, WAVES, WAVES_WITH_KILLS = 25_000, 8, 6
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


def delays_ms(binary, out, is_leader_lost):
    record, crossed = Record(), {}
    with Cluster(binary, out, CONFIG, 2, 3, *Receiver(record).flags) as cluster:
        for wave in range(WAVES_WITH_KILLS if is_leader_lost else WAVES):
            began, leader = time.time(), cluster.leader()
            send(cluster.sites[0], ({"host": f"junk-{wave}-{nth}", "status": 500} for nth in range(KEYS)))
            time.sleep(1.5)
            crossed[f"p{wave}"] = send(cluster.sites[1], [{"alarm": wave}])
            if is_leader_lost and wave % 2:
                leader.signal(signal.SIGKILL)
                leader.await_death()
                time.sleep(1)
                leader.start()
            time.sleep(max(0, began + 5 - time.time()))
        time.sleep(15)
    pages = {entry["page"]["alert"]["labels"]["alertname"]: entry for entry in reversed(record["page"])}
    turns = {entry["labels"]["alertname"]: entry["at"] for entry in reversed(record["alertmanager_turn"])}
    return {
        "decided": [pages[rule]["page"]["alert"]["starts_at_unix_ms"] - at for rule, at in crossed.items()],
        "at the webhook": [pages[rule]["at"] - at for rule, at in crossed.items()],
        "at Alertmanager": [turns[rule] - at for rule, at in crossed.items()],
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    # Off by default, since the case is a flood in which leaders are lost. Turn it on to tell the flood's delay from
    # the failover's. That gain was not measured. No journal entry covers the flag;
    # journal/bugs/pages-are-late-in-a-flood.md has the case.
    parser.add_argument("--keep-leader", action="store_true", help="the waves alone")
    args = parser.parse_args()
    args.out.mkdir()
    found = delays_ms(args.binary.resolve(), args.out.resolve(), not args.keep_leader)
    for where, delays in found.items():
        print(where, "after", *(f"{delay:.0f}" for delay in delays), "ms")
    is_late = max(map(max, found.values())) > PROMISE_MS
    print("BROKEN" if is_late else "kept")
    sys.exit(is_late)
