"""Holds the open incidents of 150,000 customers that rest near their limits against exact sums, through storms and faults.

Only at this size do sites and the leader share one rule's work among threads, and does a storm take many commits.
"""

import argparse
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import web
from cluster import Cluster, Node
from oracle import Oracle

SITES, ROUNDS, PATIENCE_S = 6, 14, 45
FIELDS = """window = "20m"\nlease = "3s"\nweight_field = "n"
[fields]\ncustomer = { type = "string" }\nfailed = { type = "number" }\nsold = { type = "number" }\n"""
# Each has its text, and whether a key is across with so many records, failures and sales.
RULES: dict[str, tuple[str, Callable[[Any, Any, Any], Any]]] = {
    "errors": ('value = "mean(failed)"\nabove = 0.0625\nmin_records = 1', lambda n, failed, _: 16 * failed > n),
    "slow": ('value = "mean(failed)"\nabove = 0.0625\nmin_records = 1\nfor = "3s"', lambda n, failed, _: 16 * failed > n),
    "failures": ('value = "sum(failed)"\nabove = 20', lambda _, failed, __: failed > 20),
    "sales": ('value = "sum(sold)"\nbelow = 50', lambda _, __, sold: sold < 50),
}
FAULTS = ["nothing", "the leader", "two leaders", "a paused leader", "a site", "a site and the leader", "every coordinator"]


def send(site: Node, oracle: Oracle, size: int, keys: Any, n: Any, failed: int, sold: int) -> None:
    lines = (f'{{"customer":"{key}","n":{count},"failed":{failed},"sold":{sold}}}\n' for key, count in zip(keys.tolist(), n.tolist()))
    code, answer = web.Client(site.url, 60).send_batch(("".join(lines).encode(), {}), str(time.time_ns()))
    if code != 200 or answer["rejected"]:
        raise RuntimeError(f"{site.name} did not take a batch: {answer}")
    records = np.zeros(size, np.int32)
    records[keys] = n
    oracle.add(site, answer["tick"], [records, failed * records, sold * records])


def open_incidents(cluster: Cluster, rule: str) -> dict[int, list[int]] | None:
    client, cursor = web.Client(cluster.leader().url, 10), ""
    ids: dict[int, list[int]] = {}
    while True:
        code, page = client.call(f"/v1/incidents?rule={rule}&state=open&limit=10000{cursor}")
        if code != 200:
            return None
        for it in page["incidents"]:
            ids.setdefault(int(it["group"]["customer"]), []).append(it["id"])
        if not page["next"]:
            return ids
        cursor = f"&cursor={page['next']}"


def complaint(ids: dict[int, list[int]] | None, earlier: dict[int, list[int]], across: Any) -> str | None:
    if ids is None:
        return "no answer"
    due = set(np.flatnonzero(across).tolist())
    renewed = {key for key, own in ids.items() if len(own) > 1 or earlier.get(key, own) != own}
    wrong = {"missed": due - ids.keys(), "false": ids.keys() - due, "paged again": renewed}
    return ", ".join(f"{len(keys)} {word}, such as {min(keys)}" for word, keys in wrong.items() if keys) or None


def inject(cluster: Cluster, fault: str, site: Node) -> None:
    leader = cluster.leader()
    if fault == "a paused leader":
        leader.signal(signal.SIGSTOP)
        time.sleep(2)
        leader.signal(signal.SIGCONT)
    elif fault != "nothing":
        cluster.restart({"a site": [site], "a site and the leader": [site, leader], "every coordinator": cluster.coordinators}.get(fault, [leader]))
    if fault == "two leaders":
        cluster.restart([cluster.leader()])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the nodes' logs")
    parser.add_argument("--binary", type=Path, default=Path("target/release/safezone"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keys", type=int, default=150_000)
    parser.add_argument("--down", action="store_true", help="a site with no records is dead after the first round")
    args = parser.parse_args()
    args.out.mkdir()
    dice, oracle, broken = np.random.default_rng(args.seed), Oracle(3), 0
    config = FIELDS + "".join(f'[[rule]]\nname = "{name}"\nby = ["customer"]\n{text}\n' for name, (text, _) in RULES.items())
    held: dict[str, dict[int, list[int]]] = {name: {} for name in RULES}
    with Cluster(args.binary.resolve(), args.out, config, SITES + 1, 3) as cluster:
        sites, everyone = cluster.sites[:SITES], np.arange(args.keys)
        # Failures come at other sites than most of the records, so each site owes for about half of the keys.
        for nth, site in enumerate(sites):
            keys = everyone[(everyone % SITES == nth) | (dice.random(args.keys) < 0.1)]
            send(site, oracle, args.keys, keys, dice.integers(200, 330, len(keys)), 0, 1)
        for site in sites:
            keys = everyone[dice.random(args.keys) < 0.6]
            send(site, oracle, args.keys, keys, dice.integers(1, 6, len(keys)), 1, -9)
        for turn, fault in enumerate(["nothing", *dice.permutation(FAULTS * (ROUNDS // len(FAULTS)))]):
            # A round moves every value one way, so a key that fires before it and after it has never been back.
            keys = dice.choice(args.keys, dice.choice([30, 2000, args.keys // 3]), replace=False)
            for nth in dice.choice(SITES, dice.choice([1, 3]), replace=False):
                send(sites[nth], oracle, args.keys, keys, dice.integers(1, 3 if turn % 2 else 40, len(keys)), turn % 2, -9 if turn % 2 else 1)
            began = time.monotonic()
            time.sleep(dice.random() * 2)
            inject(cluster, fault, sites[dice.integers(SITES)])
            # This is a check of answers, so it waits far beyond their deadline.
            found = dict.fromkeys(RULES, "no answer")
            while found and time.monotonic() < began + PATIENCE_S:
                time.sleep(2)
                for name in list(found):
                    ids = open_incidents(cluster, name)
                    if text := complaint(ids, held[name], RULES[name][1](*oracle.whole(sites))):
                        found[name] = text
                    else:
                        held[name] = ids or {}
                        del found[name]
            held |= {name: {} for name in found}
            firing = [len(ids) for ids in held.values()]
            print(f"{len(keys)} keys moved and {fault} failed: {found or 'right'} after {time.monotonic() - began:.0f} s, with {firing} open", flush=True)
            broken += len(found)
            if args.down and turn == 0:
                # Were it lost with the leader, or before its sums are stored, a total could wait two minutes for it.
                time.sleep(12)
                cluster.sites[SITES].signal(signal.SIGKILL)
                time.sleep(15)
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
