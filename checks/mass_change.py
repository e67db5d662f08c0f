#!/usr/bin/env python3
"""Times a mass change on real processes: many keys fire at once, the leader is killed, they recover, and all coordinators restart.

Every key must fire and recover with its own value, and keep one incident. It exits with 1 if not. The times are printed, and not judged.
"""

import argparse
import itertools
import json
import random
import signal
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

import web
from cluster import Cluster, Node

CONFIG = """fields = {{ y.type = "number", customer.type = "string" }}
rule = [{{ name = "keyed", value = "sum(y)", by = ["customer"], above = 100, for = "{wait}s", max_groups = {room} }},
        {{ name = "plain", value = "count()", above = 1e12 }}]
"""
BATCH, PATIENCE_S = 100_000, 90


class Watcher:
    """Follows one replica's events, and polls both rules. Events are parsed only afterwards, so that reading keeps up."""

    def __init__(self, url: str) -> None:
        self.url, self.turns = url, 0
        self.chunks: list[tuple[float, bytes]] = []
        self.polls: list[tuple[float, str, int]] = []
        threading.Thread(target=self.follow, daemon=True).start()
        for rule in "keyed", "plain":
            threading.Thread(target=self.poll, args=[rule], daemon=True).start()

    def follow(self) -> None:
        last_id = "0"
        while True:
            try:
                connection, unread = web.connect(self.url, 5), b""
                connection.request("GET", "/v1/events", headers={"Last-Event-ID": last_id})
                stream = connection.getresponse()
                while stream.status == 200 and (chunk := stream.read1(1 << 20)):
                    events, _, unread = (unread + chunk).rpartition(b"\n\n")
                    if events:
                        self.chunks.append((time.time(), events))
                        self.turns += events.count(b'"group"')
                        last_id = events.rpartition(b"id: ")[2].partition(b"\n")[0].decode()
            except web.NO_ANSWER:
                pass
            time.sleep(0.05)

    def poll(self, rule: str) -> None:
        client = web.Client(self.url, 5)
        while True:
            code = client.call(f"/v1/rules/{rule}")[0]
            self.polls.append((time.time(), rule, code))
            time.sleep(0.02)

    def events(self, began: float, ended: float) -> list[tuple[float, dict]]:
        lines = ((at, line) for at, chunk in self.chunks if began <= at < ended for line in chunk.split(b"\n"))
        return [(at, json.loads(line[5:])) for at, line in lines if b'"group"' in line]

    def answers(self, rule: str, began: float, ended: float) -> str:
        polls = [(at, code) for at, name, code in self.polls if name == rule and began <= at < ended]
        answered = [began, *(at for at, code in polls if code == 200), ended]
        gap = max(after - before for before, after in itertools.pairwise(answered))
        return f"{rule}: {sum(code != 200 for _, code in polls)} refused, longest gap {gap:.2f} s"


def send(site: Node, values: dict[str, int]) -> None:
    lines = [f'{{"customer":"{key}","y":{y}}}\n' for key, y in values.items()]
    for first in range(0, len(lines), BATCH):
        body = "".join(lines[first : first + BATCH]).encode()
        code, answer = web.Client(site.url, 30).call("/v1/records", body, {"Content-Type": "application/x-ndjson"})
        if code != 200:
            sys.exit(f"the site answered {code}: {answer}")


def time_cold_start(cluster: Cluster) -> None:
    for node in cluster.coordinators:
        node.signal(signal.SIGKILL)
    for node in cluster.coordinators:
        node.await_death()
    for node in cluster.coordinators:
        node.start()
    began = time.time()
    for rule in "plain", "keyed":
        path = f"/v1/rules/{rule}"
        web.wait_for(lambda path=path: web.get(cluster.coordinators[0].url, path)[0] == 200, PATIENCE_S)
        print(f"cold start: {rule} answers after {time.time() - began:.2f} s")


def count_wrong_keys(events: list[tuple[float, dict]], values: dict[str, int]) -> int:
    told = defaultdict(list)
    for _, status in events:
        if status["status"] != "UNCERTAIN":
            told[status["group"]["customer"]].append((status["status"], status["value"], status.get("incident", {}).get("id")))

    def is_right(key: str) -> bool:
        turns = [turn for turn, _ in itertools.groupby(told[key])]
        return bool(turns) and turns == [("FIRING", values[key], turns[0][2]), ("SAFE", 0, turns[0][2])]

    return sum(not is_right(key) for key in values)


def run(cluster: Cluster, keys: int, wait_s: int) -> int:
    dice = random.Random()
    values = {dice.randbytes(8).hex(): 101 + int(dice.paretovariate(0.5)) % 10**6 for _ in range(keys)}
    send(cluster.sites[0], dict.fromkeys(values, 0))
    time.sleep(5)
    watched = next(node for node in reversed(cluster.coordinators) if node is not cluster.leader())
    watcher, phases = Watcher(watched.url), []
    for name, sign in ("firing", 1), ("takeover", 0), ("recovery", -1):
        due = watcher.turns + keys
        if sign:
            send(cluster.sites[0], {key: sign * y for key, y in values.items()})
        elif (leader := cluster.leader()) is not watched:
            leader.signal(signal.SIGKILL)
        began = time.time()
        web.wait_for(lambda due=due: watcher.turns >= due, PATIENCE_S if sign else 5 + keys / 25_000)
        time.sleep(3)
        phases.append((name, began + wait_s * (sign > 0), time.time()))
    time_cold_start(cluster)
    for name, began, ended in phases:
        events = watcher.events(began - 0.5, ended)
        last = max((at - began for at, _ in events), default=0)
        storing = max((at - status["changed_at_unix_ms"] / 1000 for at, status in events), default=0)
        print(f"{name}: {len(events)} changes, the last after {last:.2f} s, and none over {storing:.2f} s after it was decided")
        print(f"    {watcher.answers('keyed', began, ended)}; {watcher.answers('plain', began, ended)}")
    return count_wrong_keys(watcher.events(0, time.time()), values)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--keys", type=int, default=100_000)
    parser.add_argument("--for", dest="wait", type=int, default=0, help="the rule's `for` in seconds, which is taken off the times")
    args = parser.parse_args()
    args.out.mkdir()
    config = CONFIG.format(wait=args.wait, room=args.keys * 6 // 5)
    with Cluster(args.binary.resolve(), args.out.resolve(), config, 1, 3) as started:
        wrong = run(started, args.keys, args.wait)
    print(f"{wrong} keys did not fire and recover as they should")
    sys.exit(wrong > 0)
