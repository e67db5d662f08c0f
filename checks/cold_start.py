#!/usr/bin/env python3
"""Every coordinator restarts once a flood has filled the history. A calm rule must have a status within 3 s."""

import argparse
import random
import signal
import sys
import time
from pathlib import Path

import web
from cluster import Cluster
from flood_failovers import send
from record import PROMISE_MS, now_ms
from silent_flood import CONFIG, KEYS_AT_A_SITE, SITES, WATCH_S


def gap_ms(binary, out):
    names = random.Random(1)
    with Cluster(binary, out, CONFIG, SITES, 3) as cluster:
        for site in cluster.sites:
            send(site, ({"host": names.randbytes(125).hex(), "status": 200} for _ in range(KEYS_AT_A_SITE)))
        time.sleep(WATCH_S)
        for node in cluster.coordinators:
            node.signal(signal.SIGKILL)
        for node in cluster.coordinators:
            node.await_death()
        for node in cluster.coordinators:
            node.start()
        began = now_ms()
        web.wait_for(lambda: any(web.get(node.url, "/v1/rules/errors")[0] == 200 for node in cluster.coordinators), 30)
        return now_ms() - began


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    args = parser.parse_args()
    args.out.mkdir()
    gap = gap_ms(args.binary.resolve(), args.out.resolve())
    print(f"no status for {gap:.0f} ms: {'BROKEN' if gap > PROMISE_MS else 'kept'}")
    sys.exit(gap > PROMISE_MS)
