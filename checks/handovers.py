#!/usr/bin/env python3
"""Leaders and members of pairs hand over while sites come and go. Each story has its opposite."""

import argparse
import itertools
import socket
import sys
import threading
import time
from pathlib import Path

import web
from cluster import Cluster, Node
from receiver import Receiver
from record import PROMISE_MS, Record, now_ms
from watched import FIELDS, Watched, main, requests, rule

KEYED = 'by = ["customer"]'
LEDGER = rule("ledger", "count()", 'by = ["shipper"]', "above = 1e12", 'window = "1h"')
ROUNDS = 12


def lose_leaders(it: Watched, how: str, also: list[Node] | None = None) -> None:
    nodes = it.cluster.coordinators if how == "all" else [it.cluster.leader()]
    it.stop(nodes + (also or []), "kill" if how == "all" else how)
    time.sleep(0.2 if how == "all" else 2.5)
    it.start(nodes)
    it.await_ready(nodes)


def own_rule(customer: str) -> str:
    return rule(customer, "mean(failed)", f"where = \"customer == '{customer}'\"", "above = 0.1")


def crossing_in_a_takeover(args: argparse.Namespace, folder: Path, record: Record) -> None:
    """A site is away. Whoever fails in a takeover pages in time, and whoever is across only for lack of that site never does."""
    names = [f"c{nth}" for nth in range(ROUNDS)]
    config = f'window = "1h"\nunseen_for = "20m"\n{FIELDS}{LEDGER}' + "".join(map(own_rule, [*names, "still"]))
    config += rule("ratio", "mean(failed)", KEYED, "above = 0.1") + rule("total", "sum(failed)", KEYED, "above = 300")
    config += rule("low", "count()", KEYED, "where = \"customer == 'still'\"", "below = 2000")
    config += rule("shadow", "mean(failed)", KEYED, "above = 0.1", "shadow = true")
    with Cluster(args.binary, folder, config, 6, 3, *Receiver(record).flags[:2]) as cluster:
        it, dark = Watched(cluster, record, args.seed), cluster.sites[-1]
        it.paths = ["ratio", "total", "still"]
        it.send(dark.name, requests("still", 5000))
        for site in cluster.sites:
            it.send(site.name, [one for name in names for one in requests(name, 100)] + requests("still", 80, 20))
            it.feed(site.name)
        it.await_status("ratio", "SAFE")
        time.sleep(12)
        it.stop([dark])
        time.sleep(14)
        for name in names:
            how, after_s = it.dice.choice(["kill", "kill", "pause", "stop", "all"]), it.dice.uniform(-0.8, 1.2)
            fault = threading.Timer(1, lose_leaders, (it, how))
            fault.start()
            time.sleep(1 + after_s)
            due = it.send(it.dice.choice(cluster.sites[:-1]).name, requests(name, 0, 400))["at"] + PROMISE_MS + 100
            fault.join()
            due = max(due, now_ms() + PROMISE_MS) if how == "all" else due
            alerts = [(name, None), ("ratio", name), ("total", name)]
            web.wait_for(lambda: all(it.pages(*alert) for alert in alerts), 12)  # noqa: B023
            spare = [round(due - pages[0]["at"]) if (pages := it.pages(*alert)) else None for alert in alerts]
            it.note(text := f"{name} crossed {after_s:.1f} s after `{how}`, and its pages had {spare} ms to spare")
            it.expect(None not in spare, text)
            it.expect(all(ms is None or ms >= 0 for ms in spare), text, "LATE")
            it.expect(not it.served("ratio", "SAFE", due - 9000, now_ms()), "SAFE beside a lost site")
            time.sleep(3.3)
        it.start([dark])
        time.sleep(14)
        it.finish()
        for alert in ("still", None), ("ratio", "still"), ("low", None):
            it.expect(not it.pages(*alert), f"still data paged: {it.pages(*alert)}")
        tickets = {one["page"]["alert"]["labels"]["rule"] for one in record["page"] if one["page"]["alert"]["kind"] == "unconfirmed"}
        it.expect(tickets == {"still", "ratio", "low"}, f"the crossings that wait should each have a ticket: {tickets}")
        it.await_status("shadow", "FIRING")
        it.expect(not it.pages("shadow"), "a shadow rule has paged")
        it.expect(len(it.pages("ratio")) == len(it.pages("total")) == ROUNDS, "each customer should have one page, and no resolution")
        it.judge_epochs()
        it.judge_acknowledgements()


def returned_site_leaves_with_the_leader(args: argparse.Namespace, folder: Path, record: Record) -> None:
    """The fleet was judged without a site, which then returns with the good records of a customer, and is lost again."""
    names = [f"c{nth}" for nth in range(8)]
    config = f'window = "1h"\nlease = "3s"\nunseen_for = "20m"\n{FIELDS}{LEDGER}' + "".join(map(own_rule, names))
    config += rule("ratio", "mean(failed)", KEYED, "above = 0.1")
    with Cluster(args.binary, folder, config, 5, 3, *Receiver(record).flags[:2]) as cluster:
        it, dark = Watched(cluster, record, args.seed), cluster.sites[-1]
        for site in cluster.sites:
            it.send(site.name, [one for name in names for one in requests(name, 10)])
            it.feed(site.name)
        it.await_status("ratio", "SAFE")
        it.stop([dark], "pause")
        for name in names:
            time.sleep(7)
            it.start([dark])
            it.send(dark.name, requests(name, 5000))
            it.await_status("ledger", "SAFE")
            time.sleep(2)
            it.send("site-0", requests(name, 0, 100))
            time.sleep(stay_s := it.dice.choice([2, 3.5, 5]))
            how = it.dice.choice(["kill", "pause", "all"])
            lose_leaders(it, how, [dark])
            time.sleep(7)
            for alert in (name, None), ("ratio", name):
                it.expect(not it.pages(*alert), f"{alert} paged on still data, after {stay_s} s and `{how}`: {it.pages(*alert)}")
        it.start([dark])
        time.sleep(5)
        it.finish()
        it.judge_acknowledgements()


def site_is_lost_with_the_leader(args: argparse.Namespace, folder: Path, record: Record) -> None:
    """Its good records keep a customer far from the limit. Some seconds after that customer's last failure, it is lost."""
    cases = {f"c{nth}": case for nth, case in enumerate(itertools.product([2, 5, 8], ["", "kill", "all"]))}
    config = f'window = "1h"\nlease = "3s"\n{FIELDS}{LEDGER}' + "".join(map(own_rule, cases))
    config += rule("ratio", "mean(failed)", KEYED, "above = 0.1")
    with Cluster(args.binary, folder, config, 3, 3, *Receiver(record).flags[:2]) as cluster:
        it, dark = Watched(cluster, record, args.seed), cluster.sites[-1]
        for site in cluster.sites:
            it.send(site.name, [one for name in cases for one in requests(name, 5000 if site is dark else 10)])
            it.feed(site.name)
        for name, (still_s, how) in cases.items():
            it.await_status("ledger", "SAFE")
            time.sleep(6)
            it.send("site-0", requests(name, 0, 100))
            time.sleep(still_s)
            lose_leaders(it, how, [dark]) if how else it.stop([dark])
            time.sleep(7)
            for alert in (name, None), ("ratio", name):
                it.expect(not it.pages(*alert), f"{alert} paged on data that had been still for {still_s} s, after `{how}`")
            it.start([dark])
        it.finish()


def status_outlives_no_lease(args: argparse.Namespace, folder: Path, record: Record) -> None:
    """A site blinks in a takeover, beside 1,500 open pages. Then it is lost, has lost its disk, or returns with a failure."""
    lease_ms = 4000
    config = f'window = "1h"\nlease = "4s"\n{FIELDS}{LEDGER}' + rule("quick", "mean(failed)", KEYED, "above = 0.1")
    config += rule("slow", "mean(failed)", KEYED, "above = 0.1", 'for = "4s"') + rule("calm", "sum(failed)", KEYED, "above = 1e9", 'for = "1m"')
    with Cluster(args.binary, folder, config, 5, 3, *Receiver(record).flags[:2]) as cluster:
        it = Watched(cluster, record, args.seed)
        calm = ["calm", "ledger", "slow/group?customer=calm1", "quick/group?customer=calm1"]
        for site in cluster.sites:
            it.send(site.name, [one for nth in range(750) for one in requests(f"storm{nth}", 2, 1)])
            it.feed(site.name)
        web.wait_for(lambda: len(it.pages("slow")) == 750, 40, 0.5)
        endings = [it.dice.choice(["lost", "lost", "failure"]) for _ in range(ROUNDS)]
        for nth, ending in enumerate([*endings, "empty"]):
            own = {name: f"{name}/group?customer=c{nth}" for name in ("quick", "slow")}
            it.paths = calm + list(own.values()) * (ending == "failure")
            it.await_status("calm", "SAFE")
            time.sleep(6)
            site, how = it.dice.choice(cluster.sites), it.dice.choice(["kill", "pause", "stop"])
            fault = threading.Timer(1, lose_leaders, (it, how))
            fault.start()
            time.sleep(it.dice.uniform(0, 2.5))
            if ending == "failure":
                it.send(site.name, requests(f"c{nth}", 0, 50))
            it.stop([site], "kill" if ending == "empty" else it.dice.choice(["kill", "pause", "stop"]))
            if ending == "empty":
                site.replace_disk("empty")
            time.sleep(it.dice.uniform(0, 2.5))
            it.start([site])
            it.await_ready([site])
            back = now_ms()
            if ending == "lost":
                time.sleep(it.dice.uniform(0, 2))
                it.stop([site], it.dice.choice(["kill", "pause"]))
                limits = dict.fromkeys(calm, now_ms() + lease_ms + 100)
            elif ending == "empty":
                limits = dict.fromkeys(calm, back + lease_ms + 100)
            else:
                limits = {own["quick"]: back + PROMISE_MS + 100, own["slow"]: back + 3 * lease_ms + 100}
            time.sleep((max(limits.values()) - now_ms()) / 1000 + 4)
            fault.join()
            margins = {}
            for path, limit in limits.items():
                safe = it.served(path, "SAFE", limit - 30_000, now_ms())
                margins[path] = round(limit - max(one["sent"] for one in safe)) if safe else None
                it.expect(not it.served(path, "SAFE", limit, now_ms()), f"round {nth}, {ending}: SAFE {margins[path]} ms before its limit: {safe[-1:]}")
            it.note(f"round {nth}, {ending}: the last SAFE had {margins} ms to spare")
            it.expect(ending != "failure" or all(it.pages(name, f"c{nth}") for name in own), f"c{nth} has not paged", "LATE")
            it.start([site])
            if nth == ROUNDS - 1:
                for name in own:
                    it.expect(len(it.pages(name)) == 750 + endings.count("failure"), f"{name} has had {len(it.pages(name))} openings and resolutions")
        it.finish()
        it.judge_epochs()


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as free:
        return f"127.0.0.1:{free.getsockname()[1]}"


class Site:
    """Two machines, each with a `--pair-file`, of which one runs as a lone site at first."""

    def __init__(self, it: Watched, first: Node) -> None:
        self.it, self.name, self.lone, self.other = it, first.name, first, first.duplicate()
        self.other.name, self.other.log_path = first.name, first.log_path.with_suffix(".b.log")
        it.stop([first], "stop")
        self.links = {first: free_address(), self.other: free_address()}
        for node, member in zip(self.links, "ab"):
            node.member = member
            node.argv += ["--pair-file", str(self.file(node))]
        it.cluster.nodes.append(self.other)
        it.cluster.sites.append(self.other)
        it.start([first])

    def file(self, node: Node) -> Path:
        return self.it.cluster.directory / f"{self.name}-{node.member}.flags"

    def give_flags(self, node: Node) -> None:
        partner = next(link for other, link in self.links.items() if other is not node)
        self.it.note(f"{self.name} {node.member} gets its flags")
        self.file(node).write_text(f"--member {node.member} --pair-listen {self.links[node]} --partner {partner}\n")

    def remove_flags(self, node: Node) -> None:
        self.it.note(f"{self.name} {node.member} loses its flags")
        self.file(node).unlink()

    def members(self) -> list[dict[str, object]]:
        return (self.it.ask(f"/v1/sites/{self.name}") or {}).get("members", [])

    def await_members(self, in_sync: list[bool]) -> None:
        is_met = web.wait_for(lambda: [one["in_sync"] for one in self.members()] == in_sync, 60, 0.1)
        if not is_met:
            raise RuntimeError(f"{self.name} should have members {in_sync}: {self.it.ask(f'/v1/sites/{self.name}')}")

    def await_pair(self) -> None:
        self.it.await_ready(self.links)
        self.await_members([True, True])

    def restart(self, node: Node, how: str) -> None:
        self.it.stop([node], how)
        time.sleep(self.it.dice.uniform(0, 2))
        self.it.start([node])

    def become_a_pair(self, mishap: str) -> None:
        self.it.note(f"== {self.name} becomes a pair, with `{mishap}`")
        if self.it.dice.random() < 0.5:
            self.other.replace_disk("empty")
        self.give_flags(self.other)
        self.it.start([self.other])
        time.sleep(self.it.dice.uniform(0, 1))
        self.give_flags(self.lone)
        time.sleep(self.it.dice.uniform(0.3, 1.2))
        if mishap == "leader":
            lose_leaders(self.it, "kill")
        elif mishap == "second thoughts":
            self.remove_flags(self.lone)
            time.sleep(2)
            self.give_flags(self.lone)
        elif mishap != "none":
            self.restart(self.lone if mishap == "old member" else self.other, self.it.dice.choice(["kill", "stop", "pause"]))
        self.await_pair()

    def hand_over(self, mishap: str) -> None:
        self.it.note(f"== {self.name} hands over, with `{mishap}`")
        active = [one["member"] for one in self.members() if one["active"]]
        first, second = sorted(self.links, key=lambda node: node.member not in active)
        others = {"no coordinators": self.it.cluster.coordinators[:], "leader": [self.it.cluster.leader()], "partner": [second]}.get(mishap, [])
        how = self.it.dice.choice(["pause", "kill", "stop"] if mishap == "partner" else ["pause", "kill"])
        fault = threading.Timer(self.it.dice.uniform(0, 0.1), self.it.stop, (others, how))
        fault.start()
        time.sleep(0.04)
        self.it.stop([first], mishap if mishap in ("kill", "pause") else "stop")
        fault.join()
        time.sleep(self.it.dice.uniform(0, 3))
        self.it.start([first, *others])
        self.it.await_ready(others)
        self.await_pair()

    def become_lone(self, mishap: str) -> None:
        self.it.note(f"== {self.name} becomes a lone site, with `{mishap}`")
        self.lone, self.other = self.it.dice.sample(list(self.links), 2)
        if mishap in ("flags first", "both flags"):
            for node in [self.lone] if mishap == "flags first" else self.links:
                self.remove_flags(node)
            time.sleep(3)
        self.it.stop([self.other], "kill" if mishap == "kill" else "stop")
        if self.file(self.lone).exists():
            self.remove_flags(self.lone)
        time.sleep(self.it.dice.uniform(0, 1))
        if mishap == "leader":
            lose_leaders(self.it, "kill")
        elif mishap == "restart":
            self.restart(self.lone, "kill")
        self.await_members([])
        if mishap == "other returns":
            self.restart(self.other, "kill")
            time.sleep(4)
            self.it.stop([self.other])
        self.it.await_ready([self.lone])


def lone_site_and_pair_in_turn(args: argparse.Namespace, folder: Path, record: Record) -> None:
    """No acknowledged record is lost or counted twice, and every query is right."""
    config = f'window = "1h"\n{FIELDS}{LEDGER}' + rule("errors", "mean(failed)", "above = 0.1")
    with Cluster(args.binary, folder, config, 2, 3, *Receiver(record).flags[:2]) as cluster:
        it = Watched(cluster, record, args.seed)
        it.paths, site = ["ledger", "errors"], Site(it, cluster.sites[0])
        for name in "site-0", "site-0", "site-0", "site-1":
            it.feed(name, pause_s=0.04, customers=30)
        it.keep_querying()
        joinings = ["none", "leader", "second thoughts", "old member", "new member", "old member", "none"]
        partings = ["none", "kill", "leader", "restart", "other returns", "flags first", "both flags"]
        try:
            for joining, parting in zip(it.dice.sample(joinings, 7), it.dice.sample(partings, 7)):
                it.await_status("ledger", "SAFE")
                site.become_a_pair(joining)
                for mishap in it.dice.sample(["none", "no coordinators", "leader", "partner", "kill", "pause"], 3):
                    time.sleep(1.5)
                    site.hand_over(mishap)
                time.sleep(1.5)
                site.become_lone(parting)
                time.sleep(2)
            it.await_status("ledger", "SAFE")
        finally:
            it.finish()
            it.judge_epochs()
            it.judge_acknowledgements()
            it.judge_queries()
        doubts = {one["status"]["reason_code"] for one in record["status"]} - {None, "missing_sites", "too_few_records"}
        it.expect(not doubts, f"the rules were in doubt for {doubts}")


if __name__ == "__main__":
    stories = [crossing_in_a_takeover, returned_site_leaves_with_the_leader, site_is_lost_with_the_leader, status_outlives_no_lease, lone_site_and_pair_in_turn]
    sys.exit(main(__doc__, stories))
