"""An ordinary week in a few minutes: every incident must page once and resolve, though some site is always down.

Thirty sites come and go, are restarted in turn and lose their disks, leaders die, and the rules are edited.
Meanwhile each rule has one clear incident after another. In some the failing site goes dark, and another fails before it is back.
"""

import argparse
import contextlib
import itertools
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

import web
from cluster import Cluster, Node
from judge_week import DEADLINE_S, LEASE_S, WINDOW_S, Alert, Incident, Outage, complaints, seen_well
from on_call import on_call

SITES, BATCH_S = 30, 0.25
ORIGINS, CUSTOMERS = ["east", "west", "north", "south"], ["acme", "bolt", "cord", "dune", "echo"]
# Half of the sites send 20 records in a batch, and the others 40.
USUAL_RECORDS = SITES * 30 * WINDOW_S / BATCH_S


@dataclass
class Rule:
    name: str
    text: str
    is_fleet_wide: bool = False
    wait_s: int = 0


RULES = [
    Rule("errors", 'value = "mean(failed)"\nabove = 0.01'),
    Rule("slow", 'value = "mean(slow)"\nabove = 0.01', wait_s=4),
    Rule("blocks", 'value = "sum(blocked)"\nabove = 200'),
    Rule("customers", 'value = "mean(refused)"\nabove = 0.01\nby = ["customer"]\nmin_records = 100'),
    Rule("sales", 'value = "sum(sold)"\nbelow = LEAST_SALES', is_fleet_wide=True),
    Rule("origins", 'value = "entropy(origin)"\nbelow = 1.6', is_fleet_wide=True),
]


def config(edition: int) -> str:
    """Each edition moves a limit and changes an annotation, and every other has one more rule. The first awaits no sales."""
    text = f'window = "{WINDOW_S}s"\nlease = "{LEASE_S}s"\n[fields]\ncustomer = {{ type = "string" }}\n'
    text += f'origin = {{ type = "category", values = {json.dumps(ORIGINS)} }}\n'
    text += "".join(f'{name} = {{ type = "number" }}\n' for name in ("failed", "slow", "blocked", "refused", "sold"))
    for rule in RULES + [Rule("spare", 'value = "count()"\nabove = 1e9')] * (edition % 2):
        text += f'[[rule]]\nname = "{rule.name}"\n{rule.text}\nfor = "{rule.wait_s}s"\nannotations.edition = "{edition}"\n'
    return text.replace("LEAST_SALES", str(0.6 * USUAL_RECORDS + edition if edition else 0))


def batch(site: int, faults: set[Alert]) -> bytes:
    records = [
        {
            "customer": customer,
            "origin": ORIGINS[0] if ("origins", None) in faults else origin,
            "failed": int(("errors", None) in faults),
            "slow": int(("slow", None) in faults),
            "blocked": int(("blocks", None) in faults),
            "refused": int(("customers", customer) in faults),
            "sold": int(("sales", None) not in faults),
        }
        for customer, origin in itertools.product(CUSTOMERS, ORIGINS)
    ]
    return "".join(json.dumps(record) + "\n" for record in records).encode() * (1 + site % 2)


class Week:
    def __init__(self, cluster: Cluster, seed: int, seconds: float) -> None:
        self.cluster, self.seed, self.until = cluster, seed, now() + seconds
        self.incidents: list[Incident] = []
        self.outages: list[Outage] = []
        self.faults: list[set[Alert]] = [set() for _ in range(SITES)]
        self.claims = [threading.Lock() for _ in range(SITES)]
        # With the churn and the rolling restart, that makes at most three sites down.
        self.dark_culprit = threading.Lock()
        self.is_over, self.is_fed = threading.Event(), threading.Event()

    def run(self) -> None:
        with ThreadPoolExecutor(2 * SITES) as pool:
            feeds, chores = [pool.submit(self.feed, site) for site in range(SITES)], []
            try:
                time.sleep(WINDOW_S + LEASE_S)
                self.apply(1)
                chores += [pool.submit(chore) for chore in (self.churn, self.roll, self.fail_over, self.edit)]
                time.sleep(LEASE_S)
                list(pool.map(self.stage_incidents, RULES))
            finally:
                self.is_over.set()
                # Pages are judged until the last chore has ended, and with no traffic `sales` would truly fall.
                wait(chores)
                self.is_fed.set()
        for chore in feeds + chores:
            chore.result()

    def note(self, event: str) -> None:
        with open(self.cluster.directory / "story.log", "a") as story:
            print(f"{now():7.1f} {event}", file=story)

    def feed(self, site: int) -> None:
        client = web.Client(self.cluster.sites[site].url)
        while not self.is_fed.wait(BATCH_S - (now() + site / SITES * BATCH_S) % BATCH_S):
            client.call("/v1/records", batch(site, self.faults[site]), {"Content-Type": "application/x-ndjson"})

    @contextlib.contextmanager
    def any_site(self, dice: random.Random) -> Iterator[int]:
        while not self.claims[site := dice.randrange(SITES)].acquire(blocking=False):
            pass
        yield site
        self.claims[site].release()

    @contextlib.contextmanager
    def down(self, site: int, how: int = signal.SIGKILL, loses_disk: bool = False) -> Iterator[None]:
        node, outage = self.cluster.sites[site], Outage(site, now())
        self.outages.append(outage)
        with self.stopped(node, how):
            yield
            if loses_disk:
                self.note(f"{node.name} loses its disk")
                node.replace_disk("empty")
        outage.ended = now() + WINDOW_S * loses_disk

    @contextlib.contextmanager
    def stopped(self, node: Node, how: int) -> Iterator[None]:
        self.note(f"{node.name} stops")
        node.signal(how)
        web.wait_for(lambda: not node.is_alive(), 30)
        node.await_death()
        yield
        node.start()
        if not web.wait_for(node.answers, 30):
            raise RuntimeError(f"{node.name} did not come back; see {node.log_path}")
        self.note(f"{node.name} is back")

    def churn(self) -> None:
        dice = random.Random(f"{self.seed} churn")
        while not self.is_over.is_set():
            with self.any_site(dice) as site, self.down(site, loses_disk=dice.random() < 0.3):
                self.is_over.wait(dice.uniform(4, 30))

    def roll(self) -> None:
        for site in itertools.cycle(range(SITES)):
            if self.is_over.wait(2 if site else 30):
                return
            if self.claims[site].acquire(blocking=False):
                with self.down(site, signal.SIGTERM):
                    time.sleep(0.5)
                self.claims[site].release()

    def fail_over(self) -> None:
        dice = random.Random(f"{self.seed} failovers")
        while not self.is_over.wait(dice.uniform(15, 50)):
            with self.stopped(self.cluster.leader(), dice.choice([signal.SIGKILL, signal.SIGTERM])):
                time.sleep(dice.uniform(1, 5))

    def edit(self) -> None:
        dice, editions = random.Random(f"{self.seed} edits"), itertools.count(2)
        while not self.is_over.wait(dice.uniform(10, 30)):
            if dice.random() < 0.7:
                self.apply(next(editions))
            else:
                self.administer("sites", "label", f"site-{dice.randrange(SITES)}", f"rack=r{dice.randrange(9)}")

    def apply(self, edition: int) -> None:
        path = self.cluster.directory / "edited.toml"
        path.write_text(config(edition))
        self.administer("rules", "apply", str(path))

    def administer(self, *words: str) -> None:
        self.note(" ".join(words))
        if (outcome := self.cluster.run(*words)).returncode:
            raise RuntimeError(outcome.stderr)

    def stage_incidents(self, rule: Rule) -> None:
        dice = random.Random(f"{self.seed} {rule.name}")
        while now() < self.until:
            time.sleep(dice.uniform(1, 6))
            alert = (rule.name, dice.choice(CUSTOMERS) if rule.name == "customers" else None)
            with self.any_site(dice) as site:
                first = last = self.fail(rule, alert, set(range(SITES)) if rule.is_fleet_wide else {site})
                if not rule.is_fleet_wide and dice.random() < 0.7 and self.dark_culprit.acquire(blocking=False):
                    with self.down(site, loses_disk=dice.random() < 0.3), self.any_site(dice) as other:
                        time.sleep(WINDOW_S + 2 * LEASE_S)
                        if dice.random() < 0.5:
                            last = first.successor = self.fail(rule, alert, {other})
                            last.culprits.add(site)
                        self.mend(first, last)
                    self.dark_culprit.release()
                else:
                    self.mend(first, last)
            # The next one begins only once this one's page must have resolved.
            for culprit in last.culprits:
                while now() < seen_well(culprit, last.mended + WINDOW_S, self.outages) + 3 * LEASE_S + 1:
                    time.sleep(0.1)

    def fail(self, rule: Rule, alert: Alert, sites: set[int]) -> Incident:
        """Returns once the page must have come."""
        incident = Incident(alert, sites, rule.wait_s, now())
        self.incidents.append(incident)
        self.note(f"{alert} fails at {'every site' if rule.is_fleet_wide else sites}")
        for site in sites:
            self.faults[site].add(alert)
        time.sleep(WINDOW_S + rule.wait_s + 2 * LEASE_S + DEADLINE_S)
        return incident

    def mend(self, first: Incident, last: Incident) -> None:
        self.note(f"{first.alert} is mended")
        first.mended = last.mended = now()
        for site in last.culprits:
            self.faults[site].discard(first.alert)


START = time.monotonic()


def now() -> float:
    return time.monotonic() - START


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/safezone"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=420, help="no incident begins after this")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="safezone-week-"))
    with (
        on_call(folder, now) as (flags, pages),
        Cluster(args.binary.resolve(), folder, config(0), SITES, 3, *flags) as cluster,
    ):
        week = Week(cluster, args.seed, args.seconds)
        week.run()
        found = [f"{name}: {it}" for name in pages for it in complaints(week.incidents, week.outages, pages[name])]
    print(*found, f"{len(week.incidents)} incidents, {len(week.outages)} outages, {len(found)} complaints", sep="\n")
    if found:
        print(f"The story and the logs are in {folder}")
    else:
        shutil.rmtree(folder)
    return int(bool(found))


if __name__ == "__main__":
    sys.exit(main())
