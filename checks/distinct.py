#!/usr/bin/env python3
"""Distinct counts hover near their limits while nodes fail and rules are edited. An oracle that counts sets judges every word."""

import argparse
import bisect
import itertools
import json
import random
import signal
import sys
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import web
from cluster import Cluster
from receiver import Receiver
from record import PROMISE_MS, TICK_MS, Record, now_ms
from verdicts import Verdicts, summary
from watchers import events_of, spawn

WINDOW_TICKS, LEASE_TICKS, BATCH_S, CALM_S, SETTLING_MS = 100, 30, 0.4, 25, 15_000
# Each customer's visitors, at their most. Those of the crowd use three sites each, and are never too many.
CUSTOMERS = {"lone": 3, "few": 12, "tiered": 30, "shop": 90, "blog": 110, "crowd": 60}
TIERS = {"lone": 1, "few": 5, "tiered": 15}
FAULTS = ["site", "dark", "pause", "leader", "paused-leader", "all-coordinators", "edit", "table"]


class Rule(NamedTuple):
    limit: int
    is_keyed: bool = True
    only_errors: bool = False
    recover_at: int | None = None
    for_ticks: int = 0
    has_tiers: bool = False

    def limit_of(self, customer: str | None) -> int:
        return TIERS.get(customer or "", self.limit) if self.has_tiers else self.limit

    def toml(self, name: str, turn: int) -> str:
        limit = f'{{ column = "limit", default = {self.limit} }}\ntable = "tiers"' if self.has_tiers else self.limit
        lines = ["[[rule]]", f'name = "{name}"', 'value = "distinct(client)"', f"above = {limit}"]
        lines += ['by = ["customer"]'] * self.is_keyed + [f'where = "status >= {500 * self.only_errors} and status != {1000 + turn}"']
        lines += [f"recover_at = {self.recover_at}"] * bool(self.recover_at)
        return "\n".join(lines + [f'for = "{self.for_ticks * TICK_MS}ms"'] * bool(self.for_ticks)) + "\n"


RULES = {
    "keyed": Rule(60),
    "tiers": Rule(60, has_tiers=True),
    "errors": Rule(20, only_errors=True),
    "recovers": Rule(60, recover_at=45),
    "brief": Rule(60, for_ticks=15),
    "slow": Rule(60, for_ticks=40),
    "fleet": Rule(215, is_keyed=False),
    "fleet-errors": Rule(75, is_keyed=False, only_errors=True, recover_at=65),
    "fleet-slow": Rule(215, is_keyed=False, for_ticks=40),
}


def config(edit: int) -> str:
    """An edit changes a filter that every record passes, which has every site fill its sets again, or else only the order of the rules."""
    text = f'window = "{WINDOW_TICKS * TICK_MS}ms"\nlease = "{LEASE_TICKS * TICK_MS}ms"\n'
    text += 'fields = { customer.type = "string", client.type = "string", status.type = "number" }\nweight_field = "weight"\n'
    names = random.Random(edit).sample(list(RULES), len(RULES))
    return text + "".join(RULES[name].toml(name, edit // 2) for name in names)


def visits(site: int, sites: int, dice: random.Random) -> Iterator[dict[str, Any]]:
    """Each customer has a tide of its own. A visitor comes to any site, so the sites' own counts add up to far more."""
    for nth, (customer, most) in enumerate(CUSTOMERS.items()):
        is_crowd, tide = customer == "crowd", abs(time.time() / (14 + 2 * nth) % 2 - 1)
        pool = range(most if is_crowd else max(1, round(most * (1.3 * tide - 0.2))))
        for client in pool:
            if ((client + site) % sites < 3 or not is_crowd) and dice.random() < (0.2 if is_crowd else 0.1 / sites):
                status, weight = 500 if client % 3 == 0 else 200, dice.choice([0, 1, 1, 1, 1000])
                yield {"customer": customer, "client": f"{customer}-{client}", "status": status, "weight": weight}


def send(record: Record, cluster: Cluster, name: str, seed: int) -> None:
    names, dice = sorted({node.name for node in cluster.sites}), random.Random(f"{seed} {name}")
    clients = itertools.cycle([web.Client(node.url, 2) for node in cluster.sites if node.name == name])
    client = next(clients)
    for number in itertools.takewhile(lambda _: not record["end"], itertools.count()):
        rows = list(visits(names.index(name), len(names), dice))
        batch = json.dumps(rows), {"Content-Type": "application/json"}
        while rows and (answer := client.send_batch(batch, f"batch-{number}"))[0] != 200:
            client = next(clients)
            time.sleep(0.05)
        if rows:
            record.add("batch", site=name, tick=answer[1]["tick"], rows=rows)
        time.sleep(BATCH_S)


def follow(record: Record, cluster: Cluster) -> None:
    """Writes down each change, and the sites of its cut."""
    last: dict[str, str] = {}
    for node in itertools.cycle(cluster.coordinators):
        connection = web.connect(node.url, 2)
        try:
            connection.request("GET", "/v1/events", headers=last)
            for epoch, status in events_of(connection.getresponse()):
                at, (code, cut) = now_ms(), web.get(node.url, f"/v1/cuts/{epoch}")
                record.add("change", at=at, status=status, cut=cut if code == 200 else None)
                last = {"Last-Event-ID": epoch}
        except web.NO_ANSWER:
            time.sleep(0.05)
        connection.close()


def poll(record: Record, cluster: Cluster) -> None:
    clients = itertools.cycle([web.Client(node.url, 0.3) for node in cluster.coordinators])
    alerts = [(name, customer) for name, rule in RULES.items() for customer in (CUSTOMERS if rule.is_keyed else [None])]
    for name, customer in itertools.cycle(alerts):
        sent, (code, status) = now_ms(), next(clients).call(f"/v1/rules/{name}" + f"/group?customer={customer}" * bool(customer))
        if code == 200:
            record.add("poll", at=sent, rule=name, customer=customer, status=status)
        time.sleep(0.01)


def ask(record: Record, cluster: Cluster, dice: random.Random) -> None:
    """Queries, from the running sets and from the logs, and audits."""
    while not record["end"]:
        ticks = dice.choice([WINDOW_TICKS, 37])
        words = "distinct(client)", "--by", "customer", "--window", f"{ticks * TICK_MS}ms", "--top", dice.choice("29")
        if not (done := cluster.run("query", *words, "--json")).returncode:
            record.add("query", at=now_ms(), ticks=ticks, answer=json.loads(done.stdout))
        for change in [it for it in record["change"][-5:] if it["cut"]][-1:]:
            done = cluster.run("audit", str(change["status"]["epoch"]))
            record.add("audit", at=now_ms(), code=done.returncode, text=done.stdout + done.stderr)
        time.sleep(1.5)


def apply_tiers(cluster: Cluster, extra: int) -> None:
    file = cluster.directory / "tiers.csv"
    file.write_text("customer,limit\n" + "".join(f"{key},{limit}\n" for key, limit in (TIERS | {f"new-{extra}": 7}).items()))
    cluster.run("tables", "apply", "tiers", file).check_returncode()


def disturb(cluster: Cluster, kind: str, number: int, dice: random.Random) -> None:
    node = cluster.leader() if "leader" in kind else dice.choice(cluster.sites)
    if kind == "edit":
        (file := cluster.directory / "edited.toml").write_text(config(number))
        cluster.run("rules", "apply", file).check_returncode()
    elif kind == "table":
        apply_tiers(cluster, number)
    elif kind.startswith("pause"):
        node.signal(signal.SIGSTOP)
        time.sleep(dice.uniform(0.5, 6))
        node.signal(signal.SIGCONT)
    else:
        if kind == "dark":
            node.signal(signal.SIGKILL)
            time.sleep(dice.uniform(4, 9))
        cluster.restart(cluster.coordinators if kind == "all-coordinators" else [node])


def run(args: argparse.Namespace) -> Record:
    record, dice = Record(), random.Random(args.seed)
    flags = Receiver(record).flags[:2] + ["--pairs"] * args.pairs
    with Cluster(args.binary.resolve(), args.out.resolve(), config(0), args.sites, args.coordinators, *flags) as cluster:
        apply_tiers(cluster, 0)
        record.add("setup", at=now_ms(), sites=sorted({node.name for node in cluster.sites}))
        for name in record.setup["sites"]:
            spawn(send, record, cluster, name, args.seed)
        spawn(follow, record, cluster)
        spawn(poll, record, cluster)
        spawn(ask, record, cluster, random.Random(args.seed))
        end = time.monotonic() + args.seconds
        time.sleep(CALM_S)
        kinds = itertools.cycle(dice.sample(FAULTS, len(FAULTS)))
        for number, kind in itertools.takewhile(lambda _: time.monotonic() < end - CALM_S, enumerate(kinds, 1)):
            began = now_ms()
            disturb(cluster, kind, number, dice)
            record.add("fault", at=began, ended=now_ms(), what=kind)
            time.sleep(dice.uniform(2, 7))
        time.sleep(CALM_S)
        record.add("end", at=now_ms())
        time.sleep(3)
    return record


class Judge:
    def __init__(self, record: Record) -> None:
        self.record, self.batches = record, sorted(record["batch"], key=lambda it: it["tick"])
        self.ticks, self.count = [it["tick"] for it in self.batches], cache(self.count_sets)

    def count_sets(self, only_errors: bool, tick: int, sites: frozenset[str], ticks: int = WINDOW_TICKS) -> dict[str | None, int]:
        """The oracle: by customer, and under None for all of them."""
        sets: dict[str | None, set[str]] = defaultdict(set)
        for batch in self.batches[bisect.bisect(self.ticks, tick - ticks) : bisect.bisect(self.ticks, tick)]:
            for row in batch["rows"] if batch["site"] in sites else ():
                if row["weight"] and (row["status"] >= 500 or not only_errors):
                    sets[row["customer"]].add(row["client"])
                    sets[None].add(row["client"])
        return defaultdict(int, {key: len(clients) for key, clients in sets.items()})

    def values(self, rule: Rule, customer: str | None, ticks: Iterable[int]) -> list[int]:
        return [self.count(rule.only_errors, tick, frozenset(self.record.setup["sites"]))[customer] for tick in ticks]

    def entries(self, kind: str) -> Iterator[dict[str, Any]]:
        return (it for it in self.record[kind] if it["at"] < self.record["end"][0]["at"])

    def is_calm(self, at: float) -> bool:
        return not any(it["at"] - 1000 < at < it["ended"] + SETTLING_MS for it in self.record["fault"])

    def cuts(self) -> Verdicts:
        for it in self.entries("change"):
            cut, status = it["cut"], it["status"]
            rule, customer = RULES[status["rule"]], (status.get("group") or {}).get("customer")
            if cut and cut["value"] is not None and rule.is_keyed == bool(customer):
                true = self.count(rule.only_errors, cut["tick"], frozenset(site["site"] for site in cut["sites"]))[customer]
                yield it["at"], None if cut["value"] == true else f"the value is {true} in {cut}, of {status}"

    def statuses(self, are_in_time: bool) -> Verdicts:
        """None is on the wrong side throughout the 3 s and the wait before the tick that it vouches for, or before it was asked for."""
        for it in self.entries("poll"):
            rule, status = RULES[it["rule"]], it["status"]
            if are_in_time and (not self.is_calm(it["at"]) or it["at"] < self.record.setup["at"] + PROMISE_MS):
                continue
            last = int(it["at"] // TICK_MS) - 1 if are_in_time else status["checked_through_tick"]
            if status["status"] == "UNCERTAIN":
                yield it["at"], f"UNCERTAIN with no fault: {status}" if are_in_time else None
                continue
            is_slow, limit = rule.for_ticks >= LEASE_TICKS, rule.limit_of(it["customer"])
            span = 2 * LEASE_TICKS if is_slow else PROMISE_MS // TICK_MS
            if status["status"] == "SAFE":
                is_wrong = min(values := self.values(rule, it["customer"], range(last - span - rule.for_ticks, last + 1))) > limit
            else:
                is_wrong = max(values := self.values(rule, it["customer"], range(last - span, last + 1))) <= (rule.recover_at or limit)
            yield it["at"], f"{status}, after {values[::5]}" if is_wrong else None

    def pages(self) -> Verdicts:
        """Each incident opens on a value that is across, which the crowd's never is."""
        for it in self.entries("page"):
            if it["page"]["state"] == "firing" and (alert := it["page"]["alert"])["kind"] == "crossing":
                rule, customer = RULES[alert["labels"]["rule"]], alert["labels"].get("customer")
                [true] = self.values(rule, customer, [alert["incident"]["started_at_unix_ms"] // TICK_MS - 1])
                yield it["at"], None if true > rule.limit_of(customer) else f"the value was {true}: {alert}"

    def queries(self) -> Verdicts:
        for it in self.entries("query"):
            answer = it["answer"]
            sites = frozenset(self.record.setup["sites"]) - set(answer["missing_sites"])
            true = dict(self.count(False, answer["tick"], sites, it["ticks"]))
            told = {row["values"]["customer"]: row["value"] for row in answer["rows"]}
            left_out = [value for key, value in true.items() if key and key not in told]
            is_right = all(true.get(key) == value for key, value in told.items())
            is_top = not answer["proved"] or max(left_out, default=0) <= min(told.values(), default=0)
            yield it["at"], None if is_right and is_top else f"the values are {true}: {answer}"

    def explain(self, at: float) -> str:
        return ", ".join(f"{it['what']} {(at - it['at']) / 1000:.1f} s before" for it in self.record["fault"] if 0 < at - it["at"] < 20e3)

    def report(self) -> bool:
        promises = {
            "A cut has the exact count": self.cuts(),
            "No status is wrong for the tick that it vouches for": self.statuses(False),
            "With no fault, each status is in time": self.statuses(True),
            "No page is false": self.pages(),
            "A query has the exact counts": self.queries(),
            "No audit contradicts": ((it["at"], it["text"] if it["code"] == 1 else None) for it in self.entries("audit")),
        }
        found = [summary(promise, verdicts, self.explain) for promise, verdicts in promises.items()]
        print("\n".join(line for lines, _ in found for line in lines[:9]))
        return not any(complaints or lines[0].endswith("not tried") for lines, complaints in found)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster and the record")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--pairs", action="store_true")
    parser.add_argument("--judge", action="store_true", help="only judge the folder's record again")
    options = parser.parse_args()
    if not options.judge:
        options.out.mkdir()
        run(options).save(options.out / "record.jsonl.gz")
    sys.exit(not Judge(Record.load(options.out / "record.jsonl.gz")).report())
