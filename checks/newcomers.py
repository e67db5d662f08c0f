#!/usr/bin/env python3
"""New programs, new sites and new stores join a fleet that is running."""

import argparse
import functools
import json
import re
import subprocess
import sys
import time
from pathlib import Path

import on_call
import web
from cluster import Cluster, Node
from handovers import KEYED, LEDGER, lose_leaders
from receiver import Receiver
from record import Record, now_ms
from verdicts import complaints_of_order
from watched import FIELDS, Records, Watched, main, requests, rule

WAIT_S = 100
OLDER_ROUTES = "b222729a:deploy/alertmanager/alertmanager.yml"
CLIENTS = rule("clients", "distinct(client)", KEYED, "above = 100")


def replace(it: Watched, node: Node, binary: str) -> None:
    it.stop([node], "stop")
    node.argv[0] = binary
    it.start([node])
    it.await_ready([node])


def leader_last(cluster: Cluster) -> list[Node]:
    leader = cluster.leader()
    return sorted(cluster.coordinators, key=lambda node: node is leader)


def older_fleet_is_upgraded(args: argparse.Namespace, folder: Path, record: Record, coordinators: int = 3) -> None:
    """By the changelog's steps, with alerts that fire, wait, are held, keep firing, and are across only for lack of a site."""
    rules = rule("ratio", "mean(failed)", KEYED, "above = 0.1", "where = \"customer != 'waiting' and customer != 'kept'\"")
    for name, setting in ("firing", ""), ("held", ""), ("waiting", f'for = "{WAIT_S}s"'), ("kept", 'keep_firing_for = "80s"'):
        own = f"where = \"customer == '{name}'\"", "above = 0.1", setting
        rules += rule(name, "mean(failed)", *own) + rule(f"{name}-keyed", "mean(failed)", KEYED, *own)
    low = "where = \"customer == 'low'\"", "below = 100"
    config = f'window = "8s"\n{FIELDS}{LEDGER}{rules}'
    routes, on_call.EXAMPLE = on_call.EXAMPLE.read_text(), folder / "older.yml"
    on_call.EXAMPLE.write_text(subprocess.check_output(["git", "show", OLDER_ROUTES], text=True, cwd=Path(__file__).parent))
    with on_call.on_call(folder, lambda: now_ms() / 1000) as (flags, receivers), Cluster(args.older, folder, config, 6, coordinators, *flags) as cluster:
        it, dark = Watched(cluster, record, args.seed), cluster.sites[-1]
        it.paths, failing, lines = ["ledger", "firing", "held", "waiting"], set[str](), [0]
        for node in cluster.coordinators * (coordinators > 1):
            it.stop([node], "stop")
            del node.argv[(at := node.argv.index("--data")) : at + 2]
            node.replace_disk("empty")
            it.start([node])
            it.await_ready([node])

        def traffic(site: Node) -> Records:
            names = ["firing", "waiting", "kept", *(f"storm{nth}" for nth in range(150))] if site is not dark else []
            records = [one for name in names for one in requests(name, 2, int(name.rstrip("0123456789") in failing))]
            return records + requests("held", 5, 20 * (site is dark and "held" in failing)) + requests("low", 100 if site is dark else 5)

        def write_a_log() -> None:
            with open(folder / "access.log", "a", buffering=1) as log:
                while not it.is_over.wait(0.02):
                    lines[0] += 1
                    print(json.dumps({"customer": "logged", "failed": 0, "shipper": "tail", "nth": lines[0]}), file=log)

        it.spawn(write_a_log)
        for site in cluster.sites:
            it.feed(site.name, functools.partial(traffic, site), 0.5)
        argv = [args.older, "tail", str(folder / "access.log"), "--from-start", "--state", str(folder / "tail.state"), "--url", cluster.sites[0].url]
        tail = Node({"role": "tail", "name": "tail", "url": "", "argv": argv, "pid": None, "data": folder / "none"}, folder)
        cluster.nodes.append(tail)
        it.start([tail])
        time.sleep(12)
        it.apply(config + rule("low", "rate()", *low) + rule("low-keyed", "rate()", KEYED, *low))
        time.sleep(12)
        failing |= {"firing", "held", "kept", "storm"}
        time.sleep(14)
        failing.add("waiting")
        waits_from = now_ms() / 1000
        it.stop([dark])
        time.sleep(20)
        failing.remove("kept")
        kept_from = now_ms() / 1000
        time.sleep(15)

        def incidents() -> dict[tuple[str, str | None], dict[str, object]]:
            listed = it.ask("/v1/incidents?limit=10000")["incidents"]
            it.expect(len({(one["rule"], str(one.get("group"))) for one in listed}) == len(listed), "an alert has had two incidents")
            return {(one["rule"], (one.get("group") or {}).get("customer")): one for one in listed}

        def told() -> dict[str, set[tuple[object, float, float]]]:
            return {name: {(page.alert, page.opened, page.resolved) for page in pages.all} for name, pages in receivers.items()}

        before, told_before = incidents(), told()
        it.note(f"before: { {key: one for key, one in before.items() if 'storm' not in str(key)} }")
        it.expect(len(before) == 158, f"158 incidents should be open, and {len(before)} are", "SETUP")
        for node in leader_last(cluster) * (coordinators > 1):
            node.argv += ["--data", str(node.data)]
            replace(it, node, args.older)
        path = folder / "alertmanager.yml"
        path.write_text(routes.replace("http://pager.example.com", flags[1].removesuffix("/webhook")))
        it.expect(web.Client(flags[3], 10).call("/-/reload", "")[0] == 200, "Alertmanager did not reload", "SETUP")
        for node in leader_last(cluster) + cluster.sites[:-1]:
            replace(it, node, args.binary)
            if node is cluster.sites[0]:
                it.stop([tail], "stop")
                tail.argv[0] = args.binary
                it.start([tail])
            time.sleep(it.dice.uniform(0, 3))
        after = incidents()
        it.note(f"after: { {key: one for key, one in after.items() if 'storm' not in str(key)} }")
        for key, one in before.items():
            same = [field for field in ("id", "started_at_unix_ms", "ended_at_unix_ms") if after.get(key, {}).get(field) == one.get(field)]
            it.expect(len(same) == 3, f"{one} has become {after.get(key)}")
        it.expect(told() == told_before, f"the upgrade has paged: { {name: pages ^ told_before[name] for name, pages in told().items()} }")
        time.sleep(max(0, waits_from + WAIT_S + 10 - now_ms() / 1000))
        it.note(f"later: { {key: one for key, one in incidents().items() if 'storm' not in str(key)} }")
        dark.argv[0] = args.binary
        it.start([dark])
        time.sleep(25)
        failing.clear()
        mended = now_ms() / 1000
        time.sleep(25)
        it.await_status("ledger", "SAFE")
        it.finish()
        time.sleep(3)
        last = incidents()
        it.expect(all(last[key]["id"] == one["id"] for key, one in before.items()), "an incident has another id")
        for name, pages in receivers.items():
            it.expect(sorted(map(str, (page.alert for page in pages.all))) == sorted(map(str, last)), f"{name} has had {len(pages.all)} pages for {len(last)} incidents")
            it.expect(not pages.unheard and not complaints_of_order(pages.deliveries), f"{name} has had pages out of order")
            for page in pages.all:
                kind = page.alert[0].removesuffix("-keyed")
                least, most = (kept_from + 80, kept_from + 80 + 8 + 30) if kind == "kept" else (mended, mended + 25)
                it.expect(kind != "low" and least < page.resolved < most, f"{name}: {page} should end {least - page.resolved:.0f} to {most - page.resolved:.0f} s later")
                it.expect(kind != "waiting" or WAIT_S < page.opened - waits_from < WAIT_S + 24, f"{name}: {page} waited {page.opened - waits_from:.0f} s")
                if kind in ("waiting", "kept"):
                    it.note(f"{name}: {page.alert} opened after {page.opened - waits_from:.1f} s, and ended after {page.resolved - kept_from:.1f} s")
        it.expect(len(last) == 160, f"160 incidents should have been, and {len(last)} were")
        it.note(f"the webhook took {len(receivers['webhook'].deliveries)} requests, with {len({one.id for one in receivers['webhook'].deliveries})} ids")
        it.judge_epochs()
        it.judge_acknowledgements({"tail": lines[0]})


def older_lone_coordinator_is_upgraded(args: argparse.Namespace, folder: Path, record: Record) -> None:
    older_fleet_is_upgraded(args, folder, record, 1)


def visitors(customer: str, count: int) -> Records:
    return [{"customer": customer, "client": f"10.0.{nth // 256}.{nth % 256}", "failed": 0} for nth in range(count)]


def greet(it: Watched, site: Node) -> None:
    """Every site sees the same visitors, so hashes under two secrets would count each twice."""
    it.send(site.name, visitors("crowd", 80) + visitors("bot", 150))
    it.feed(site.name)


def expect_counts(it: Watched, when: str) -> None:
    it.note(f"== {when}")
    status = it.await_status("clients/group?customer=bot", "FIRING")
    it.await_status("clients/group?customer=crowd", "SAFE")
    it.expect(status.get("value") == 150, f"{when}, the botnet has {status}")
    answer = it.ask("/v1/query", {"value": "distinct(client)", "by": ["customer"], "top": 2}) or {"rows": []}
    it.expect([row["value"] for row in answer["rows"]] == [150, 80], f"{when}, a query gives {answer}")
    it.administer("audit", status.get("epoch"))
    it.expect(not it.pages("clients", "crowd"), f"{when}, the crowd has paged: {it.pages('clients', 'crowd')}")
    it.expect(not it.served("clients/group?customer=bot", "SAFE", 0, now_ms()), f"{when}, the botnet has been SAFE")
    it.paths = ["clients/group?customer=bot"]


def secret(it: Watched) -> list[str]:
    return re.findall(r"[0-9a-f]{32}", str(it.ask(f"/v1/config/{it.ask('/v1/config')['version']}")))


def add_site(it: Watched, binary: str, config: str) -> Node:
    site = it.cluster.sites[0].duplicate()
    site.name = f"site-{len(it.cluster.sites)}"
    site.data = site.old_disk = it.cluster.directory / site.name
    site.log_path, seed = site.data.with_suffix(".log"), site.data.with_suffix(".toml")
    seed.write_text(config)
    for flag, value in ("--name", site.name), ("--data", site.data), ("--config", seed):
        site.argv[site.argv.index(flag) + 1] = str(value)
    site.argv[0] = binary
    it.cluster.nodes.append(site)
    it.cluster.sites.append(site)
    it.start([site])
    greet(it, site)
    it.administer("sites", "add", site.name)
    return site


def secret_outlasts_restarts(args: argparse.Namespace, folder: Path, record: Record) -> None:
    config = f'window = "9m"\n{FIELDS}{LEDGER}{CLIENTS}'
    with Cluster(args.binary, folder, config, 4, 3, *Receiver(record).flags[:2]) as cluster:
        it = Watched(cluster, record, args.seed)
        for site in cluster.sites:
            greet(it, site)
        expect_counts(it, "at the start")
        first = secret(it)
        it.expect(len(first) == 1 and first[0] not in str(it.ask("/v1/config")), f"the secret is {first}")
        for how in "kill", "pause", "all", "stop":
            lose_leaders(it, how)
            it.apply(config + rule(f"spare-{how}", "distinct(shipper)", "above = 50"))
            expect_counts(it, f"after `{how}` and an edit")
        it.stop(cluster.nodes)
        it.start(cluster.nodes)
        it.await_ready(cluster.sites + cluster.coordinators)
        expect_counts(it, "after everything has restarted")
        add_site(it, args.binary, config)
        expect_counts(it, "with a new site that took records by its own file")
        it.apply((cluster.sites[0].data / "rules.toml").read_text())
        expect_counts(it, "with a site's copy of the rules")
        it.administer("store", "save", folder / "saved")
        it.expect(not any(first[0] in path.read_text() for path in (folder / "saved").rglob("*.*")), "`store save` shows the secret")
        it.expect(secret(it) == first, f"the secret was {first}, and is {secret(it)}")
        it.expect(len(it.pages("clients")) == 1, f"there should be one page: {it.pages('clients')}")
        it.stop([cluster.sites[1]], "pause")
        it.paths = []
        it.apply(f'window = "9m"\n{FIELDS}{LEDGER}')
        lose_leaders(it, "all")
        it.apply(config)
        time.sleep(3)
        it.start([cluster.sites[1]])
        expect_counts(it, "after the secret was changed, as the threat model says, while a site slept")
        it.expect(secret(it) not in ([], first), f"the secret was {first}, and is {secret(it)}")
        it.finish()
        it.judge_acknowledgements()


def secret_outlasts_restores(args: argparse.Namespace, folder: Path, record: Record) -> None:
    plain = f'window = "9m"\n{FIELDS}{LEDGER}'
    config = plain + CLIENTS
    with Cluster(args.binary, folder, plain, 4, 1, *Receiver(record).flags[:2]) as cluster:
        it, lone = Watched(cluster, record, args.seed), cluster.coordinators[0]

        def restart(meanwhile: str) -> None:
            it.stop([lone])
            lone.copy_disk() if meanwhile == "backup" else lone.replace_disk(meanwhile)
            it.start([lone])
            time.sleep(6)

        for site in cluster.sites:
            greet(it, site)
        restart("backup")
        it.apply(config)
        expect_counts(it, "at the start")
        for disk, sleeper in ("old", None), ("old", cluster.sites[1]), ("empty", cluster.sites[2]), ("empty", None):
            it.administer("store", "save", saved := folder / f"saved-{next(it.keys)}")
            first, sleepers = secret(it), [sleeper] if sleeper else []
            it.stop(sleepers, "pause")
            restart(disk)
            it.administer("store", "restore", saved)
            time.sleep(4)
            it.start(sleepers)
            expect_counts(it, f"after the store was {disk}, and `store restore`")
            it.await_status("ledger", "SAFE")
            it.note(f"the secret was {first}, and is {secret(it)}")
            restart("backup")
            it.apply(config + rule(f"spare-{next(it.keys)}", "count()", "above = 1e12"))
        add_site(it, args.binary, (cluster.sites[0].data / "rules.toml").read_text())
        expect_counts(it, "with a new site that began with another's rules")
        it.finish()
        it.expect(len(it.pages("clients")) <= 9, f"a restore should page once: {len(it.pages('clients'))} openings and resolutions")
        it.judge_acknowledgements()


def distinct_rule_beside_older_nodes(args: argparse.Namespace, folder: Path, record: Record) -> None:
    """The rule is applied too early. That may cost time, and never a right answer or a record."""
    plain = f'window = "9m"\n{FIELDS}{LEDGER}'
    with Cluster(args.older, folder, plain, 4, 3, *Receiver(record).flags[:2]) as cluster:
        it = Watched(cluster, record, args.seed)
        it.paths = ["clients/group?customer=bot", "clients/group?customer=crowd", "ledger"]
        for site in cluster.sites:
            greet(it, site)
        *standbys, leader = leader_last(cluster)
        for node in standbys + cluster.sites[:3]:
            replace(it, node, args.binary)
        replace(it, leader, args.older)
        (folder / "edited.toml").write_text(plain + CLIENTS)
        subprocess.run([args.binary, "rules", "apply", folder / "edited.toml", "--url", standbys[0].url], check=True, capture_output=True)
        for _ in range(3):
            time.sleep(12)
            for node in cluster.coordinators:
                it.note(f"{node.name} {node is leader}: {web.get(node.url, '/v1/rules/ledger')} {web.get(node.url, '/v1/rules/clients/group?customer=bot')}")
            lose_leaders(it, "kill")
            it.await_status("clients/group?customer=bot", "UNCERTAIN", 10)
        for node in leader, cluster.sites[3]:
            replace(it, node, args.binary)
        it.paths, cluster.binary = [], args.binary
        expect_counts(it, "after the last node's upgrade")
        it.await_status("ledger", "SAFE")
        it.finish()
        it.expect(len(it.pages("clients")) == 1, f"there should be one page: {it.pages('clients')}")
        it.judge_acknowledgements()


if __name__ == "__main__":
    stories = [older_fleet_is_upgraded, older_lone_coordinator_is_upgraded, secret_outlasts_restarts, secret_outlasts_restores, distinct_rule_beside_older_nodes]
    sys.exit(main(__doc__, stories))
