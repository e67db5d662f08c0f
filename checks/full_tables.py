#!/usr/bin/env python3
"""Customers move between sites whose tables of keys are full, among floods, restarts and edits. No page may be false."""

import argparse
import itertools
import json
import random
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import web
from cluster import Cluster
from receiver import Receiver
from record import TICK_MS, Record, now_ms

SITES, CUSTOMERS, MAX_GROUPS, WINDOW_S, BATCH_S = 4, 80, 40, 10, 0.5

# Each rule's text, and whether it is across for the values of x that one key has in the window.
RULES: dict[str, tuple[str, Callable[[list[int]], bool]]] = {
    "silent": ('value = "count()"\nbelow = 1\nforget_after = "5s"', lambda xs: not xs),
    "few": ('value = "count()"\nbelow = 3\nforget_after = "5s"', lambda xs: len(xs) < 3),
    "mean": ('value = "mean(x)"\nabove = 50', lambda xs: sum(xs) > 50 * len(xs)),
    "mean-for": ('value = "mean(x)"\nabove = 50\nfor = "3s"', lambda xs: sum(xs) > 50 * len(xs)),
    "total": ('value = "sum(x)"\nabove = 1500', lambda xs: sum(xs) > 1500),
}


def config(max_groups: int, note: int) -> str:
    text = f'window = "{WINDOW_S}s"\nfields = {{ x.type = "number", key.type = "string" }}\n'
    for name, (rule, _) in RULES.items():
        text += f'[[rule]]\nname = "{name}"\nby = ["key"]\nmax_groups = {max_groups}\n{rule}\nannotations.note = "{note}"\n'
    return text


class Traffic:
    """A customer has most of its records at one site. The few at a second are across by themselves, so a lacking part shows."""

    def __init__(self, cluster: Cluster, record: Record, dice: random.Random) -> None:
        self.cluster, self.record, self.is_over = cluster, record, False
        self.homes = [dice.sample(range(SITES), 2) for _ in range(CUSTOMERS)]
        self.failing: set[int] = set()
        self.flooded: set[int] = set()

    def rows(self, site: int, number: int) -> list[tuple[str, int]]:
        rows = [(f"junk-{site}-{number}-{nth}", 0) for nth in range(15 * (site in self.flooded))]
        for customer, (first, second) in enumerate(self.homes):
            rows += [(f"c{customer}", 200 * (customer in self.failing))] * (site == first and number % 2 == 0)
            rows += [(f"c{customer}", 80)] * (site == second and (number + customer) % 4 == 0)
        return rows

    def send(self, site: int) -> None:
        client = web.Client(self.cluster.sites[site].url)
        for number in itertools.takewhile(lambda _: not self.is_over, itertools.count()):
            rows = self.rows(site, number)
            batch = json.dumps([{"key": key, "x": x} for key, x in rows]), {"Content-Type": "application/json"}
            while (answer := client.send_batch(batch, f"batch-{number}"))[0] != 200:
                time.sleep(0.05)
            self.record.add("batch", site=site, tick=answer[1]["tick"], rows=rows)
            time.sleep(BATCH_S)


def disturb(cluster: Cluster, traffic: Traffic, dice: random.Random) -> str:
    kind = dice.choice(["move", "move", "fail", "flood", "flood", "site", "leader", "edit"])
    if kind == "move":
        for customer in dice.sample(range(CUSTOMERS), 20):
            traffic.homes[customer] = dice.sample(range(SITES), 2)
    elif kind == "fail":
        traffic.failing = set(dice.sample(range(CUSTOMERS), 4))
    elif kind == "flood":
        traffic.flooded = set(dice.sample(range(SITES), dice.randrange(3)))
    elif kind == "edit":
        file = cluster.directory / "edited.toml"
        file.write_text(config(MAX_GROUPS + dice.choice([0, 0, 5]), dice.randrange(1000)))
        cluster.run("rules", "apply", file).check_returncode()
    else:
        cluster.restart([dice.choice(cluster.sites) if kind == "site" else cluster.leader()])
    return kind


def run(binary: Path, out: Path, seed: int, seconds: int) -> Record:
    record, dice = Record(), random.Random(seed)
    webhook = Receiver(record).flags[:2]
    with Cluster(binary, out, config(MAX_GROUPS, 0), SITES, 3, *webhook) as cluster:
        traffic = Traffic(cluster, record, dice)
        senders = [threading.Thread(target=traffic.send, args=(site,), daemon=True) for site in range(SITES)]
        for sender in senders:
            sender.start()
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            time.sleep(dice.uniform(2, 6))
            record.add("fault", at=now_ms(), what=disturb(cluster, traffic, dice))
        traffic.is_over = True
        for sender in senders:
            sender.join()
    return record


def judge(record: Record) -> bool:
    """Holds the first page of each incident against every acknowledged record of its key, at the cut that opened it."""
    records = defaultdict(list)
    for batch in record["batch"]:
        for key, x in batch["rows"]:
            records[key].append((batch["tick"], x))
    alerts = [entry["page"]["alert"] for entry in reversed(record["page"]) if entry["page"]["state"] == "firing"]
    first = {alert["incident"]["id"]: alert for alert in alerts if alert["kind"] == "crossing"}
    false = 0
    for _, alert in sorted(first.items()):
        opened = alert["incident"]["started_at_unix_ms"] // TICK_MS - 1
        xs = [x for tick, x in records[alert["labels"]["key"]] if 0 <= opened - tick < WINDOW_S * 1000 // TICK_MS]
        if not RULES[alert["labels"]["rule"]][1](xs):
            false += 1
            print(f"FALSE at tick {opened}, where {len(xs)} records add up to {sum(xs)}: {alert['evidence']['summary']}")
    paged = {alert["labels"]["rule"] for alert in first.values()}
    print(f"{false} of {len(first)} pages were false. Rules that never paged: {sorted(RULES.keys() - paged)}")
    return not false and paged == RULES.keys()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster and the record")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=150)
    args = parser.parse_args()
    args.out.mkdir()
    trial = run(args.binary.resolve(), args.out.resolve(), args.seed, args.seconds)
    trial.save(args.out / "record.jsonl.gz")
    sys.exit(not judge(trial))
