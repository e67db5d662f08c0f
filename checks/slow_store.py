#!/usr/bin/env python3
"""Each of etcd's syncs takes 190 ms longer for 25 s, under load. Some replica must still answer in any 3 s."""

import argparse
import itertools
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import customers
import web
from cluster import Cluster
from receiver import Receiver
from record import Record

SLOW_SYNCS = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=190000"]
SECONDS, DEADLINE_S = 25, 3


def answer_times(node, end):
    times = []
    while time.time() < end:
        if web.get(node.url, "/v1/rules/east")[0] == 200:
            times.append(time.time())
        time.sleep(0.05)
    return times


def longest_gap(binary, out):
    record = Record()
    rules = {name: customers.RULES[name] for name in ("east", "west", "customers")}
    with Cluster(binary, out, customers.config(rules), 6, 3, *Receiver(record).flags) as cluster:
        load = customers.Load(record, 1)
        for site in cluster.sites:
            load.feed(site)
        load.stir()
        time.sleep(5)
        tracers = [subprocess.Popen([*SLOW_SYNCS, "-p", str(member.pid)]) for member in cluster.etcd]
        begin = time.time()
        answers = list(ThreadPoolExecutor().map(lambda node: answer_times(node, begin + SECONDS), cluster.coordinators))
        end, were_attached = time.time(), all(tracer.poll() is None for tracer in tracers)
        for tracer in tracers:
            tracer.terminate()
        load.stop()
    if not were_attached:
        sys.exit("strace could not attach to etcd; run this as root")
    return max(b - a for a, b in itertools.pairwise(sorted(itertools.chain([begin, end], *answers))))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    args = parser.parse_args()
    args.out.mkdir()
    gap = longest_gap(args.binary.resolve(), args.out.resolve())
    print(f"no replica answered for {gap:.1f} s: {'BROKEN' if gap > DEADLINE_S else 'kept'}")
    sys.exit(gap > DEADLINE_S)
