#!/usr/bin/env python3
"""Times a mass change on real processes: many keys fire at once, the leader is killed, they recover, and all coordinators restart.

Every key must fire and recover with its own value, and keep one incident. It exits with 1 if not. It exits with 2 if something was only late.
While the keys fire, one more key and another rule cross. Those are timed to the event stream, a webhook and a stand-in for Alertmanager.
"""

import argparse
import gc
import http.server
import itertools
import json
import math
import random
import signal
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import web
from cluster import Cluster, Node

CONFIG = """fields = {{ y.type = "number", z = {{ type = "number", default = 0 }}, customer.type = "string" }}
rule = [{{ name = "keyed", value = "sum(y)", by = ["customer"], above = 100, for = "{wait}s", max_groups = {room} }},
        {{ name = "plain", value = "sum(z)", above = 100 }}]
"""
BATCH, PATIENCE_S = 100_000, 90

# What shows a page or an event of the key and of the rule that cross during the storm.
LATECOMERS = {"a new key": b'"customer":"latecomer"', "another rule": b'"rule":"plain"'}
MISSED: list[str] = []


def note_deadline(what: str, took_s: float, due_s: float) -> None:
    if took_s > due_s:
        MISSED.append(what)


def note_latecomers(first: dict[str, float], text: bytes) -> None:
    for name, mark in LATECOMERS.items():
        if name not in first and mark in text:
            first[name] = time.time()


class Receiver:
    """Takes pages at the pace of a real receiver, and notes when the latecomers' came. It parses nothing, so that it leaves the cores alone."""

    def __init__(self, pause_s: float) -> None:
        self.first: dict[str, float] = {}
        self.pages, self.last = 0, 0.0
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                receiver.take(body)
                time.sleep(pause_s)
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

            def do_GET(self) -> None:
                self.wfile.write(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")

            def log_message(self, *_: object) -> None:
                pass

        class Server(http.server.ThreadingHTTPServer):
            def handle_error(self, *_: object) -> None:
                """Senders are killed in the middle of their requests."""

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}/"

    def take(self, body: bytes) -> None:
        self.pages, self.last = self.pages + body.count(b'"alertname":"keyed"'), time.time()
        note_latecomers(self.first, body)


class Watcher:
    """Follows one replica's events, and polls both rules. Events are parsed only afterwards, so that reading keeps up."""

    def __init__(self, url: str) -> None:
        self.url, self.turns = url, 0
        self.first: dict[str, float] = {}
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
                if stream.status == 410:
                    print("the stream fell out of the history, and begins afresh")
                    last_id = ""
                while stream.status == 200 and (chunk := stream.read1(1 << 20)):
                    events, _, unread = (unread + chunk).rpartition(b"\n\n")
                    if events:
                        self.chunks.append((time.time(), events))
                        note_latecomers(self.first, events)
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


def post(site: Node, lines: list[str]) -> None:
    for first in range(0, len(lines), BATCH):
        body = "".join(lines[first : first + BATCH]).encode()
        code, answer = web.Client(site.url, 30).call("/v1/records", body, {"Content-Type": "application/x-ndjson"})
        if code != 200:
            sys.exit(f"the site answered {code}: {answer}")


def send(sites: list[Node], values: dict[str, int]) -> None:
    lines = [f'{{"customer":"{key}","y":{y}}}\n' for key, y in values.items()]
    with ThreadPoolExecutor(len(sites)) as pool:
        list(pool.map(post, sites, [lines[nth :: len(sites)] for nth in range(len(sites))]))


def time_latecomers(site: Node, watcher: Watcher, receivers: dict[str, Receiver]) -> None:
    # The stream began with the other rule's old status.
    watcher.first.clear()
    post(site, ['{"customer":"latecomer","y":1000,"z":1000}\n'])
    began = time.time()
    firsts = {where: it.first for where, it in receivers.items()} | {"stream": watcher.first}
    web.wait_for(lambda: all(len(first) == len(LATECOMERS) for first in firsts.values()), PATIENCE_S)
    for name in LATECOMERS:
        times = {where: first.get(name, math.inf) for where, first in firsts.items()}
        print(f"{name} in the storm: " + ", ".join(f"{where} after {at - began:.2f} s" for where, at in times.items()))
        note_deadline(name, max(times.values()) - began, 3)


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
        note_deadline(f"{rule} after a cold start", time.time() - began, 3 if rule == "plain" else 15)


def count_wrong_keys(events: list[tuple[float, dict]], values: dict[str, int]) -> int:
    told = defaultdict(list)
    for _, status in events:
        if status["status"] != "UNCERTAIN":
            told[status["group"]["customer"]].append((status["status"], status["value"], status.get("incident", {}).get("id")))

    def is_right(key: str) -> bool:
        turns = [turn for turn, _ in itertools.groupby(told[key])]
        return bool(turns) and turns == [("FIRING", values[key], turns[0][2]), ("SAFE", 0, turns[0][2])]

    return sum(not is_right(key) for key in values)


def run(cluster: Cluster, receivers: dict[str, Receiver], keys: int, wait_s: int, kills_in_storm: bool, restarts_in_storm: bool) -> int:
    dice = random.Random()
    values = {dice.randbytes(8).hex(): 101 + int(dice.paretovariate(0.5)) % 10**6 for _ in range(keys)}
    send(cluster.sites, dict.fromkeys(values, 0))
    time.sleep(5)
    leader = cluster.leader()
    watched = next(node for node in reversed(cluster.coordinators) if node is not leader)
    watcher, phases = Watcher(watched.url), []
    for name, sign in [("firing", 1), *[("takeover", 0)] * (not kills_in_storm), ("recovery", -1)]:
        before = watcher.turns
        if sign:
            send(cluster.sites, {key: sign * y for key, y in values.items()})
        else:
            leader.signal(signal.SIGKILL)
        began = time.time()
        if sign > 0:
            web.wait_for(lambda before=before: watcher.turns > before, PATIENCE_S)
            if kills_in_storm:
                leader.signal(signal.SIGKILL)
            time_latecomers(cluster.sites[0], watcher, receivers)
        web.wait_for(lambda before=before: watcher.turns >= before + keys, PATIENCE_S if sign else 5 + keys / 100_000)
        time.sleep(3)
        phases.append((name, began + wait_s * (sign > 0), time.time()))
        print(f"{name}: " + ", ".join(f"{where} had {it.pages} pages after {it.last - began:.2f} s" for where, it in receivers.items()))
    time_cold_start(cluster)
    if restarts_in_storm:
        before = watcher.turns
        send(cluster.sites, values)
        print("just as every key crosses again:")
        time_cold_start(cluster)
        web.wait_for(lambda: watcher.turns >= before + keys, PATIENCE_S)
        time.sleep(3)
        print("with every key firing again:")
        time_cold_start(cluster)
    for name, began, ended in phases:
        events = [(at, status) for at, status in watcher.events(began - 0.5, ended) if status["group"]["customer"] in values]
        last = max((at - began for at, _ in events), default=0)
        storing = max((at - status["changed_at_unix_ms"] / 1000 for at, status in events), default=0)
        first = min((at - began for at, _ in events), default=0)
        print(f"{name}: {len(events)} changes from {first:.2f} to {last:.2f} s, and none over {storing:.2f} s after it was decided")
        note_deadline(name, last, 60 if keys > 100_000 else 5 if kills_in_storm and name == "firing" else 3)
        if events:
            cut = min(status["cut_tick"] + 1 for _, status in events if status.get("cut_tick")) / 10
            decided = [status["changed_at_unix_ms"] / 1000 - cut for _, status in events]
            print(f"    after the first cut, at {cut:.1f}: decided from {min(decided):.2f} to {max(decided):.2f} s, all out by {began + last - cut:.2f} s")
        print(f"    {watcher.answers('keyed', began, ended)}; {watcher.answers('plain', began, ended)}")
    return count_wrong_keys(watcher.events(0, phases[-1][2]), values)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--keys", type=int, default=100_000)
    parser.add_argument("--for", dest="wait", type=int, default=0, help="the rule's `for` in seconds, which is taken off the times")
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--kill-in-storm", action="store_true", help="kill the leader once the first key has fired, and not after the last")
    # Off by default, since it takes a second storm. It times the slowest start, that with the most state: see journal/storms.md.
    parser.add_argument("--restart-in-storm", action="store_true", help="end with a second storm, and restart all coordinators as it begins and after it")
    # Off by default, since a real storm pages. On four cores it takes the last change from 7.9 to 3.5 s in the build that
    # journal/storms.md starts from. Turn it on to profile the leader and the store on a small machine.
    parser.add_argument("--no-pages", action="store_true", help="page nobody, which leaves more of a few cores to the statuses")
    args = parser.parse_args()
    args.out.mkdir()
    # It would search millions of parsed events for cycles, again and again.
    gc.disable()
    config = CONFIG.format(wait=args.wait, room=args.keys * 6 // 5)
    pagers = {} if args.no_pages else {"webhook": Receiver(0.005), "alertmanager": Receiver(0.02)}
    flags = [word for flag, it in pagers.items() for word in (f"--{flag}", it.url)]
    with Cluster(args.binary.resolve(), args.out.resolve(), config, args.sites, 3, *flags) as started:
        wrong = run(started, pagers, args.keys, args.wait, args.kill_in_storm, args.restart_in_storm)
    print(f"{wrong} keys did not fire and recover as they should")
    print(f"late: {', '.join(MISSED) or 'nothing'}")
    sys.exit(1 if wrong else 2 if MISSED else 0)
