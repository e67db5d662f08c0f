"""Steers 1,500 customers around the limits of each shape of keyed rule while nodes fail, and records every answer."""

import argparse
import contextlib
import json
import pickle
import random
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

import web
from cluster import Cluster, Node
from judge_every_key import KEYS, LEASE_S, MIN_RECORDS, RULES, SITES, WINDOW_S, Record, judge, region
from network import Network
from on_call import on_call

BATCH_S, RESTLESS = 0.25, 60
FAULTS = "leader leader_paused leader_cut both_leaders cold_start site site_for_long site_paused site_cut site_wiped site_and_leader edit flood"
# Each ends in a takeover by a standby whose copy of the ledgers may be empty, old or have a gap.
TAKEOVERS = "takeovers standbys_killed standbys_paused standbys_cut standbys_rolled site_killed_unseen site_wiped_unseen edit_unseen"
# Each leaves the coordinators too little time for their rounds, and most do something else meanwhile.
OVERLOADS = "starved starved_and_leader starved_and_site starved_and_site_cut starved_and_edit"


def config(args: argparse.Namespace, extra: int = 0) -> str:
    text = f'window = "{WINDOW_S}s"\nlease = "{LEASE_S}s"\ncoordinators_apart = "{args.apart}"\nweight_field = "n"\n[fields]\n'
    text += 'customer = { type = "string" }\nfailed = { type = "number" }\nms = { type = "number" }\n'
    for name, rule in RULES.items():
        text += f'[[rule]]\nname = "{name}"\nmax_groups = {args.max_groups}\n{rule.text}\n'
    if extra:
        text += f'[[rule]]\nname = "extra"\nby = ["customer"]\nvalue = "mean(ms)"\nabove = {1000 + extra}\nmin_records = {MIN_RECORDS}\n'
    return text


class Run:
    def __init__(self, cluster: Cluster, args: argparse.Namespace) -> None:
        self.cluster, self.args, self.dice, self.is_over = cluster, args, random.Random(args.seed), threading.Event()
        self.network, self.record = Network(cluster, self.dice), Record(down={SITES - 1} if args.down else set())
        self.up = [site for site in range(SITES) if site not in self.record.down]
        dice = np.random.default_rng(args.seed)
        shares = dice.random((SITES, KEYS)) ** 2 * (dice.random((SITES, KEYS)) < 0.85)
        shares[dice.choice(self.up, KEYS), np.arange(KEYS)] += 0.3
        shares[list(self.record.down)] = 0
        self.usual = shares / shares.sum(0) * (4 + 400 / (1 + np.arange(KEYS)) ** 0.8) * BATCH_S
        self.rates, self.failing, self.slow = self.usual.copy(), np.full((SITES, KEYS), 0.003), np.full((SITES, KEYS), 0.01)
        self.restless = [*range(10), *self.dice.sample(range(10, 200), RESTLESS - 30), *self.dice.sample(range(200, KEYS), 20)]
        self.floods = [0.0] * SITES

    def steer(self) -> None:
        dice = random.Random(f"{self.args.seed} steering")
        while not self.is_over.wait(0.3):
            key = dice.choice(self.restless)
            sites = dice.choice([self.up, self.up, [dice.choice(self.up)]])
            self.rates[:, key], self.failing[:, key], self.slow[:, key] = self.usual[:, key], 0.003, 0.01
            self.rates[sites, key] *= dice.choice([1, 1, 1, 1, 1, 5, 0])
            self.failing[sites, key] = dice.choice([0, 0, 0.03, 0.045, 0.06, 0.2, 1])
            self.slow[sites, key] = dice.choice([0, 0, 0.08, 0.13, 0.6])

    def feed(self, site: int) -> None:
        client, dice = web.Client(self.cluster.sites[site].url, 5), np.random.default_rng([self.args.seed, site])
        for batch in range(sys.maxsize):
            if self.is_over.wait(BATCH_S - (time.time() + site / 25) % BATCH_S):
                return
            n = dice.poisson(self.rates[site])
            failed = dice.binomial(n, self.failing[site])
            slow = dice.binomial(n - failed, self.slow[site])
            lines = [
                f'{{"customer":"c{key}","failed":{is_failed},"ms":{ms},"n":{counts[key]}}}\n'
                for counts, is_failed, ms in ((n - failed - slow, 0, 50), (failed, 1, 50), (slow, 0, 600))
                for key in np.flatnonzero(counts).tolist()
            ]
            if time.time() < self.floods[site]:
                lines += [f'{{"customer":"x{site}-{batch}-{it}","failed":{it % 2},"ms":50,"n":3}}\n' for it in range(150)]
            while (answer := client.send_batch(("".join(lines).encode(), {}), str(batch)))[0] != 200:
                time.sleep(0.05)
            self.record.batches.append((site, answer[1]["tick"], np.stack([n, failed, slow], 1).astype(np.int16)))

    def poll(self) -> None:
        clients = [web.Client(node.url) for node in self.cluster.coordinators]
        while not self.is_over.wait(0.1):
            client, rule = random.choice(clients), random.choice(list(RULES))
            asked, path = time.time(), f"/v1/rules/{rule}"
            answers = [client.call(path + it) for it in ("", "/groups?limit=10000", "")]
            if all(code == 200 for code, _ in answers):
                before, listed, after = (body for _, body in answers)
                self.record.lists.append((asked, time.time(), rule, before, listed, after))
            for key in random.sample(self.restless, 3):
                asked, where = time.time(), f"&site.region={region(random.choice(self.up))}" * (rule == "regional")
                code, status = client.call(f"{path}/group?customer=c{key}{where}")
                if code == 200:
                    self.record.statuses.append((asked, time.time(), status))

    def explain(self) -> None:
        while not self.is_over.wait(3):
            question: dict[str, Any] = {"by": ["customer"], "top": 10}
            if random.random() < 0.5:
                question = {"group": {"customer": f"c{random.choice(self.restless)}"}, "by": ["site.name", "failed"], "top": 20}
            client, asked = web.Client(random.choice(self.cluster.coordinators).url, 15), time.time()
            code, answer = client.call("/v1/rules/errors/explain", json.dumps(question), {"Content-Type": "application/json"})
            self.record.explanations.append((asked, question, code, answer))

    def listen(self) -> None:
        resume: dict[str, str] = {}
        while not self.is_over.wait(0.05):
            with contextlib.suppress(*web.NO_ANSWER), contextlib.closing(web.connect(random.choice(self.cluster.coordinators).url, 1)) as link:
                link.request("GET", "/v1/events", headers=resume)
                stream = link.getresponse()
                while stream.status == 200 and not self.is_over.is_set() and (line := stream.readline()).endswith(b"\n"):
                    if line.startswith(b"data:"):
                        self.record.events.append((time.time(), event := json.loads(line[5:])))
                        resume = {"Last-Event-ID": str(event["epoch"])}

    @contextlib.contextmanager
    def unseen_by(self, standbys: list[Node]) -> Iterator[None]:
        self.network.set_cut(standbys, self.cluster.sites, True)
        yield
        self.network.set_cut(standbys, self.cluster.sites, False)

    def take_over(self, fault: str, site: Node, seconds: float) -> None:
        leader = self.cluster.leader()
        standbys = [node for node in self.cluster.coordinators if node is not leader]
        self.dice.shuffle(standbys)
        if fault == "takeovers":
            for _ in range(3):
                self.away([self.cluster.leader()], self.dice.choice(["killed", "paused", "cut"]), 1.5)
                time.sleep(3)
        elif fault in ("standbys_killed", "standbys_paused"):
            for standby in standbys:
                self.away([standby], fault.partition("_")[2], seconds)
                time.sleep(1)
        elif fault == "standbys_rolled":
            for standby in standbys:
                self.cluster.restart([standby])
        else:
            with self.unseen_by(standbys):
                if fault == "edit_unseen":
                    self.edit()
                elif fault.startswith("site"):
                    self.away([site], fault.split("_")[1], 0.3)
                time.sleep(seconds)
        time.sleep(self.dice.choice([0, 0, 0.3, 2]))
        self.away([self.cluster.leader()], self.dice.choice(["killed", "paused"]), 2)

    def away(self, nodes: list[Node], how: str, seconds: float) -> None:
        if how == "cut":
            self.network.set_cut(nodes, self.cluster.nodes, True)
            time.sleep(seconds)
            return self.network.set_cut(nodes, self.cluster.nodes, False)
        for node in nodes:
            node.signal(signal.SIGSTOP if how == "paused" else signal.SIGKILL)
        time.sleep(seconds)
        for node in nodes:
            if how == "paused":
                node.signal(signal.SIGCONT)
                continue
            node.await_death()
            if how == "wiped":
                node.replace_disk("empty")
            node.start()
        web.wait_for(lambda: all(node.answers() for node in nodes), 30)

    def starve(self, meanwhile: str) -> None:
        is_over, run_s = threading.Event(), self.dice.choice([0.004, 0.008, 0.016])

        def stutter() -> None:
            while not is_over.is_set():
                for number, seconds in (signal.SIGSTOP, 0.15), (signal.SIGCONT, run_s):
                    for node in self.cluster.coordinators:
                        node.signal(number)
                    time.sleep(seconds)

        (thread := threading.Thread(target=stutter, daemon=True)).start()
        time.sleep(self.dice.uniform(4, 12))
        if meanwhile:
            self.inject(meanwhile)
        time.sleep(self.dice.choice([0, 2, 6]))
        is_over.set()
        thread.join()

    def edit(self) -> None:
        path = self.cluster.directory / "edited.toml"
        path.write_text(config(self.args, self.dice.randrange(3)))
        self.cluster.run("rules", "apply", str(path))

    def inject(self, fault: str) -> None:
        index, how, seconds = self.dice.choice(self.up), fault.rpartition("_")[2], self.dice.uniform(0.3, 5)
        site, leader, began = self.cluster.sites[index], self.cluster.leader(), time.time()
        nodes = {"both_leaders": [leader, *self.cluster.etcd_leader()], "cold_start": self.cluster.coordinators, "site_and_leader": [site, leader]}
        if fault == "edit":
            self.edit()
        elif fault in TAKEOVERS.split():
            self.take_over(fault, site, seconds)
        elif fault.startswith("starved"):
            self.starve(fault.partition("_and_")[2])
        elif fault == "flood":
            for flooded in self.dice.sample(self.up, self.dice.choice([1, 3])):
                self.floods[flooded] = began + 10
            seconds = 10
        else:
            self.away(nodes.get(fault, [site if fault.startswith("site") else leader]), how, seconds + 8 * (how == "long"))
        self.record.faults.append((began, began + 10 if fault == "flood" else time.time(), fault, index))

    def run(self) -> None:
        for site in range(SITES):
            self.cluster.run("sites", "label", f"site-{site}", f"region={region(site)}")
        time.sleep(3)
        for site in self.record.down:
            self.cluster.sites[site].signal(signal.SIGKILL)
        jobs: list[Callable[[], None]] = [self.steer, self.poll, self.explain, self.listen]
        threads = [threading.Thread(target=job, daemon=True) for job in jobs]
        threads += [threading.Thread(target=self.feed, args=(site,), daemon=True) for site in self.up]
        for thread in threads:
            thread.start()
        end = time.time() + self.args.seconds
        time.sleep(15)
        while time.time() < end:
            self.inject(self.dice.choice(self.args.faults.split()))
            time.sleep(self.dice.choice([2, 5, 12, 20]))
        time.sleep(25)
        self.is_over.set()
        for thread in threads:
            thread.join(20)
        self.read_cuts()

    def read_cuts(self) -> None:
        """A site that was only late is left out of a cut, and may be back before the change names the missing ones."""
        client = web.Client(self.cluster.leader().url)
        for _, event in self.record.events:
            if event["rule"] != "silent" and event["status"] == "UNCERTAIN" and event.get("incident", {}).get("state") == "ended":
                code, cut = client.call(f"/v1/cuts/{event['epoch']}")
                live = {f"site-{site}" for site in self.up if event["group"].get("site.region") in (None, region(site))}
                event["lacks_a_live_site"] = code == 200 and not live <= {it["site"] for it in cut["sites"]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the record")
    parser.add_argument("--binary", type=Path, default=Path("target/release/safezone"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=180, help="no fault begins after this")
    parser.add_argument("--faults", default=FAULTS)
    parser.add_argument("--takeovers", dest="faults", action="store_const", const=TAKEOVERS, help="every fault ends in a takeover")
    parser.add_argument("--overloads", dest="faults", action="store_const", const=OVERLOADS, help="every fault starves the coordinators")
    parser.add_argument("--down", action="store_true", help="one site is dead throughout")
    parser.add_argument("--max-groups", type=int, default=100_000, help="2,000 lets a flood fill the tables")
    parser.add_argument("--apart", default="10ms", help="coordinators_apart, which sets the beat")
    parser.add_argument("--judge", action="store_true", help="run nothing, and judge the record that is there")
    args = parser.parse_args()
    if not args.judge:
        args.out.mkdir()
        with on_call(args.out, time.time) as (flags, pages), Cluster(args.binary.resolve(), args.out, config(args), SITES, 3, *flags) as cluster:
            run = Run(cluster, args)
            run.run()
            run.record.pages = [(page.alert, page.opened, page.resolved) for page in pages["webhook"].all]
            run.record.deliveries = pages["webhook"].deliveries
            (args.out / "record.pickle").write_bytes(pickle.dumps(run.record))
    return judge(pickle.loads((args.out / "record.pickle").read_bytes()))


if __name__ == "__main__":
    sys.exit(main())
