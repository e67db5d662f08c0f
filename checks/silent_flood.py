#!/usr/bin/env python3
"""26,000 made-up hosts fall silent, fire two rules, and are forgotten. Then every coordinator restarts. Another rule must have a status in any 3 s."""

import argparse
import itertools
import random
import signal
import sys
import time
from pathlib import Path

import web
from cluster import Cluster
from flood_failovers import send
from record import PROMISE_MS, now_ms

SITES, KEYS_AT_A_SITE, WATCH_S = 6, 4_333, 35
SILENCE = 'value = "count()"\nbelow = 1\nby = ["host"]\nforget_after = "15s"\n'
CONFIG = f"""window = "5s"
lease = "4s"
fields = {{ status.type = "number", host.type = "string" }}
[[rule]]
name = "silent"
{SILENCE}[[rule]]
name = "silent-for-long"
for = "2s"
{SILENCE}[[rule]]
name = "errors"
value = "mean(status >= 500)"
by = ["host"]
above = 0.05
"""


def longest_gap_ms(binary, out, rule):
    names = random.Random(1)
    with Cluster(binary, out, CONFIG, SITES, 3) as cluster:
        for site in cluster.sites:
            send(site, ({"host": names.randbytes(125).hex(), "status": 200} for _ in range(KEYS_AT_A_SITE)))
        answered, clients = [now_ms()], itertools.cycle([web.Client(node.url) for node in cluster.coordinators])
        while now_ms() < answered[0] + WATCH_S * 1000:
            if next(clients).call(f"/v1/rules/{rule}")[0] == 200:
                answered.append(now_ms())
            time.sleep(0.02)
        answered.append(now_ms())
        for node in cluster.coordinators:
            node.signal(signal.SIGKILL)
        for node in cluster.coordinators:
            node.await_death()
        for node in cluster.coordinators:
            node.start()
        began = now_ms()
        web.wait_for(lambda: any(web.get(node.url, "/v1/rules/errors")[0] == 200 for node in cluster.coordinators), 30)
        print(f"the cold start took {(cold_ms := now_ms() - began):.0f} ms")
        return max(cold_ms, *(after - before for before, after in itertools.pairwise(answered)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--rule", default="errors", help="the rule to ask for; a flooded one is expected to fail on a few cores")
    args = parser.parse_args()
    args.out.mkdir()
    gap_ms = longest_gap_ms(args.binary.resolve(), args.out.resolve(), args.rule)
    print(f"no status for {gap_ms:.0f} ms: {'BROKEN' if gap_ms > PROMISE_MS else 'kept'}")
    sys.exit(gap_ms > PROMISE_MS)
