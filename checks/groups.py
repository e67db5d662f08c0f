#!/usr/bin/env python3
"""Grouped rules under random faults, edits and floods of made-up keys, several at a time. judge_groups.py judges the record."""

import argparse
import itertools
import json
import multiprocessing
import random
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urlencode

import judge_groups
import web
from cluster import Cluster
from network import Network
from record import Log, now_ms
from storm import receive, stream

SITES, REGIONS, MAX_KEY_BYTES = 6, ("eu", "us"), 256
ERRORS = {"value": "mean(status >= 500)", "above": 0.25, "min_records": 1}
SILENCE = {"value": "count()", "below": 1, "forget_after": 20}


def draw_plan(seed):
    """Odd seeds have thousands of customers, so that keys may wait and updates are fetched. Durations are in seconds."""
    dice, is_large = random.Random(seed), seed % 2 == 1
    lease = dice.choice([4, 5, 10])
    rules = []
    for nth in range(4 if is_large else 9):
        rule = {"name": f"r{nth}", **dice.choice([ERRORS, ERRORS, ERRORS, SILENCE, {"value": "sum(status >= 500)", "above": 9}])}
        rule |= {"by": dice.choice([["customer"], ["customer"], ["customer", "site.region"]])}
        rule |= {"for": dice.choice([0, 0, 2, 3, lease, 2 * lease + 1]), "keep_firing_for": dice.choice([0, 0, 2, 7])}
        rule |= dice.choice([{}, {}, {}, {"sites": "region == 'eu'"}])
        rule |= {"recover_at": 0.125} if rule.get("above") == 0.25 and dice.random() < 0.3 else {}
        rules.append(rule)
    sizes = [1] * 24 + ([1500, 400, 150] if is_large else [40, 10])
    cohorts = {f"c{nth}": {"size": size, "bytes": dice.choice([12, 60, 240]), "sites": dice.sample(range(SITES), dice.choice([1, 2, 3, SITES]))} for nth, size in enumerate(sizes)}
    for rule in rules:
        rule["max_groups"] = 2 * sum(sizes) + 200
    return {"seed": seed, "lease": lease, "window": dice.choice([5, 8, 12]), "rules": rules, "cohorts": cohorts, "coordinators": dice.choice([3, 3, 3, 1])}


def config(plan, rules):
    def line(key, value):
        return f"{key} = {json.dumps(f'{value}s' if key in ('for', 'keep_firing_for', 'forget_after') else value)}\n"

    text = f'window = "{plan["window"]}s"\nlease = "{plan["lease"]}s"\nfields = {{ status.type = "number", customer.type = "string" }}\n'
    return text + "".join("[[rule]]\n" + "".join(line(*setting) for setting in rule.items()) for rule in rules)


def names(cohort, shape):
    """The customers of a cohort send the same records to the same sites, so they share one true value."""
    return [f"{cohort}-{nth}-{random.Random(f'{cohort}/{nth}').randbytes(shape['bytes']).hex()}"[: shape["bytes"]] for nth in range(shape["size"])]


def poll(log, url, plan, newcomers):
    client, known, recent = web.Client(url), [names(*it) for it in plan["cohorts"].items()], []
    while True:
        while not newcomers.empty():
            recent = [*recent[-5:], newcomers.get()]
        rule, dice = random.choice(plan["rules"]), random.random()
        group = {"customer": random.choice(random.choice(recent if recent and dice < 0.25 else known))}
        group |= {"site.region": random.choice(REGIONS)} if "site.region" in rule["by"] else {}
        group, sent = group if dice < 0.9 else {}, now_ms()
        code, status = client.call(f"/v1/rules/{rule['name']}" + (f"/group?{urlencode(group)}" if group else ""))
        log.add("poll", rule=rule["name"], group=group, sent=sent, code=code, status=status if code == 200 else None)
        time.sleep(0.012)


def fetch_cuts(log, url, events):
    """Only its cut says which sites a partial finding covers."""
    client = web.Client(url, 5)
    for line in events.read_text().split("\n")[:-1]:
        if (status := json.loads(line).get("status", {})).get("partial") and status.get("group"):
            code, cut = client.call(f"/v1/cuts/{status['epoch']}")
            log.add("cut", epoch=status["epoch"], sites=[site["site"] for site in cut["sites"]] if code == 200 else None)


def watch_stalls(log):
    while True:
        before = now_ms()
        time.sleep(0.02)
        if (ms := now_ms() - before) > 200:
            log.add("stall", ms=ms)


class Load:
    """Each cohort is healthy, failing, failing at one site, near the limit or silent, for a random time."""

    def __init__(self, log, sites, plan):
        self.log, self.sites, self.is_calm, self.is_over = log, sites, True, False
        self.cohorts = {cohort: (shape, names(cohort, shape)) for cohort, shape in plan["cohorts"].items()}
        self.dice, self.moods = random.Random(plan["seed"]), {}
        self.threads = [threading.Thread(target=self.run, args=[site]) for site in range(SITES)]
        for thread in self.threads:
            thread.start()

    def mood(self, cohort, shape):
        if self.is_calm or shape["size"] > 1000:
            return "healthy"
        if self.moods.get(cohort, (None, 0))[1] < now_ms():
            mood = self.dice.choice(["healthy"] * 3 + ["failing"] * 2 + ["at one site", "near the limit", "silent"])
            self.moods[cohort] = mood, now_ms() + 1000 * self.dice.choice([1, 3, 8, 15, 30, 60] if shape["size"] < 100 else [15, 30, 60])
        return self.moods[cohort][0]

    def send(self, site, batch):
        """`batch` has (cohort, its customers, each one's records, each one's errors)."""
        lines = (f'{{"customer":"{name}","status":{502 if nth < errors else 200}}}\n' for _, customers, count, errors in batch for name in customers for nth in range(count))
        body, key, client = "".join(lines).encode(), random.randbytes(8).hex(), web.Client(self.sites[site].url, 5)
        while (answer := client.send_batch((body, {"Content-Type": "application/x-ndjson"}), key))[0] != 200:
            time.sleep(0.05)
        assert answer[1]["accepted"] == body.count(b"\n"), answer
        self.log.add("ack", site=site, tick=answer[1]["tick"], records=answer[1]["accepted"], sums={cohort: sums for cohort, _, *sums in batch})

    def run(self, site):
        while not self.is_over:
            batch = []
            for cohort, (shape, customers) in self.cohorts.items():
                if site in shape["sites"] and (mood := self.mood(cohort, shape)) != "silent":
                    count = random.randint(1, 40 if shape["size"] == 1 else 1)
                    share = {"healthy": 0.004, "failing": 0.9, "near the limit": 0.25, "at one site": site == shape["sites"][0]}[mood]
                    batch.append((cohort, customers, count, sum(random.random() < share for _ in range(0 if self.is_calm else count))))
            if batch:
                self.send(site, batch)
            time.sleep(random.uniform(0.2, 0.9))


class Troubles:
    """Each lane injects one kind of trouble after another, and the lanes overlap as they happen to."""

    def __init__(self, log, cluster, network, load, plan, newcomers):
        self.log, self.cluster, self.network, self.load, self.plan, self.newcomers = log, cluster, network, load, plan, newcomers
        self.rules, self.made_up = [dict(rule) for rule in plan["rules"]], 0
        self.cuts, self.lock = Counter(), threading.Lock()

    def play(self, seconds):
        def lane(trouble, gap_s):
            dice = random.Random(f"{self.plan['seed']}/{trouble.__name__}")
            while time.time() + (pause_s := dice.uniform(0.2, 1.8) * gap_s) < end:
                time.sleep(pause_s)
                trouble(dice)

        end, gaps_s = time.time() + seconds, {self.lose_coordinator: 22, self.lose_site: 40, self.edit: 20, self.flood: 55}
        lanes = [threading.Thread(target=lane, args=it) for it in gaps_s.items()]
        for thread in lanes:
            thread.start()
        for thread in lanes:
            thread.join()
        time.sleep(max(0, end - time.time()))

    def cut_off(self, nodes, others, seconds):
        """A link that another lane has cut as well stays cut."""
        for step in 1, -1:
            with self.lock:
                for link in itertools.product(nodes, others):
                    self.cuts[frozenset(link)] += step
                    self.network.set_cut(link[:1], link[1:], self.cuts[frozenset(link)] > 0)
            time.sleep(max(step, 0) * seconds)

    def outage(self, how, nodes, others, seconds):
        if how == "cut off":
            return self.cut_off(nodes, others, seconds)
        for node in nodes:
            node.signal(signal.SIGKILL if how == "killed" else signal.SIGSTOP)
        time.sleep(seconds)
        for node in nodes:
            if how == "killed":
                node.await_death()
                node.start()
            node.signal(signal.SIGCONT)
        web.wait_for(lambda: all(web.get(node.url, "/healthz")[0] == 200 for node in nodes), 20)

    def lose_coordinator(self, dice):
        cluster, how, seconds = self.cluster, dice.choice(["killed", "killed", "paused", "cut off"]), dice.uniform(0.5, 6)
        nodes = dice.choice([[cluster.leader()]] * 7 + [[dice.choice(cluster.coordinators)], cluster.coordinators])
        others, began = dice.choice([cluster.sites, cluster.nodes]), now_ms()
        self.outage(how, nodes, others, seconds)
        whom = "them" if others is cluster.sites else "all"
        self.log.add("fault", what="coordinator", how=f"{how} {[node.name for node in nodes]} from {whom}", began=began, seconds=seconds, is_total=len(nodes) == len(cluster.coordinators))

    def lose_site(self, dice):
        site, how = dice.randrange(SITES), dice.choice(["killed", "killed", "paused", "cut off"])
        node, is_planned, seconds = self.cluster.sites[site], dice.random() < 0.35, dice.choice([0.2, 2, self.plan["lease"] + 2, 2 * self.plan["lease"] + 12])
        if is_planned:
            self.insist("sites", "maintenance", node.name, "--for", "1h")
        began = now_ms()
        self.outage(how, [node], self.cluster.coordinators, seconds)
        self.log.add("fault", what="site", how=how, site=site, began=began, seconds=seconds, is_planned=is_planned)
        if is_planned:
            time.sleep(4)
            self.insist("sites", "maintenance", node.name, "--end")

    def insist(self, *words):
        for _ in range(100):
            if (done := self.cluster.run(*words)).returncode == 0:
                return
            time.sleep(0.2)
        raise RuntimeError(done.stderr)

    def edit(self, dice):
        """Only an edit of the limit may restart a wait. The value, the waits and the keys stay as they are."""
        rule, began = dice.choice(self.rules), now_ms()
        how = dice.choice(["max_groups", "order of by", "another rule", "another rule"] + ["limit"] * 2 * ("above" in rule))
        if how == "max_groups":
            rule["max_groups"] += 1
        elif how == "order of by":
            rule["by"] = rule["by"][::-1]
        elif how == "limit":
            rule["above"] = {0.25: 0.375, 0.375: 0.25, 9: 20, 20: 9}[rule["above"]]
        extra = {"name": "extra", "value": "mean(status)", "by": ["customer"], "above": 1000 + began % 1000 // 1}
        (path := self.cluster.directory / "edited.toml").write_text(config(self.plan, [extra] * (how == "another rule") + self.rules))
        self.insist("rules", "apply", path)
        self.log.add("fault", what="edit", how=how, rule=None if how == "another rule" else rule["name"], limit=rule.get("above"), began=began)

    def flood(self, dice):
        """Made-up keys, and among them a few that fail, at one site or at all."""
        how, began = dice.choice(["short keys", "long keys", "keys that are too long"]), now_ms()
        sites, length = dice.choice([[dice.randrange(SITES)], range(SITES)]), {"short keys": 16, "long keys": 250, "keys that are too long": 900}[how]
        for _ in range(dice.choice([1, 3])):
            for site in sites:
                batch = []
                for size, count, errors in (self.rules[0]["max_groups"] * 2 // len(sites), 1, 0), (2, 30, 30):
                    self.made_up += 1
                    cohort, shape = f"j{self.made_up}", {"size": size, "bytes": length, "sites": [site]}
                    self.log.add("cohort", cohort=cohort, **shape)
                    batch.append((cohort, names(cohort, shape), count, errors))
                self.load.send(site, batch)
                for queue in self.newcomers:
                    queue.put(batch[1][1] + batch[0][1][-1:])
            time.sleep(1)
        self.log.add("fault", what="flood", how=f"{how} at {list(sites)}", began=began, is_too_long=length > MAX_KEY_BYTES)


def run(binary, out, plan, seconds):
    def start(name, target, *args):
        multiprocessing.Process(target=lambda: target(Log(out / f"{name}.jsonl"), *args), daemon=True).start()

    out.mkdir(parents=True)
    flags, log = multiprocessing.Queue(), Log(out / "load.jsonl")
    log.add("plan", **plan)
    start("pages", receive, flags)
    start("stalls", watch_stalls)
    with Cluster(binary, out, config(plan, plan["rules"]), SITES, plan["coordinators"], *flags.get()) as cluster:
        for node in cluster.coordinators:
            node.argv += ["--retain-changes", "1000000", "--retain-mib", "512"]  # The cuts are fetched at the end.
        network, urls = Network(cluster, random.Random(plan["seed"])), [node.url for node in cluster.coordinators]
        newcomers = [multiprocessing.Queue() for _ in urls]
        start("stream", stream, urls, multiprocessing.Value("i"))
        for nth, url in enumerate(urls):
            start(f"polls-{nth}", poll, url, plan, newcomers[nth])
        troubles = Troubles(log, cluster, network, None, plan, newcomers)
        for nth, node in enumerate(cluster.sites):
            troubles.insist("sites", "label", node.name, f"region={REGIONS[nth % 2]}")
        troubles.load = load = Load(log, cluster.sites, plan)
        try:
            time.sleep(plan["lease"] + 4)
            log.add("step", step="begin")
            load.is_calm = False
            troubles.play(seconds)
            load.is_calm = True
            time.sleep(plan["window"] + 2 * plan["lease"] + 30)
            log.add("step", step="end")
        finally:
            load.is_over = True
        for thread in load.threads:
            thread.join()
        fetch_cuts(log, urls[0], out / "stream.jsonl")
    for child in multiprocessing.active_children():
        child.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=240, help="for how long troubles begin")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--judge", action="store_true", help="run nothing, and judge the record that is there")
    args = parser.parse_args()
    if not args.judge:
        run(args.binary.resolve(), args.out.resolve(), draw_plan(args.seed), args.seconds)
    sys.exit(judge_groups.judge(args.out))
