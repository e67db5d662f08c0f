#!/usr/bin/env python3
"""Each story does one thing to a distinct rule, and gives the pages that must come of it, each with its last moment."""

import argparse
import json
import signal
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

import web
from cluster import Cluster
from receiver import Receiver
from record import PROMISE_MS, Record, now_ms

LEASE_MS = 3000
Page = tuple[str, str, float]


def visit(cluster: Cluster, site: int, visits: Iterable[tuple[str, int]]) -> float:
    """Gives the time of the acknowledgement."""
    body = json.dumps([{"customer": customer, "client": f"client-{nth}"} for customer, nth in visits])
    code, answer = web.Client(cluster.sites[site].url, 10).call("/v1/records", body, {"Content-Type": "application/json"})
    assert code == 200, answer
    return now_ms()


def shop(first: int, count: int) -> list[tuple[str, int]]:
    return [("shop", nth) for nth in range(first, first + count)]


def pause(cluster: Cluster, seconds: float) -> None:
    cluster.sites[0].signal(signal.SIGSTOP)
    time.sleep(seconds)
    cluster.sites[0].signal(signal.SIGCONT)


def botnet(cluster: Cluster) -> list[Page]:
    """Both customers have just the limit. No site sees 50 of the botnet, and each of the crowd uses three."""
    sites = len(cluster.sites)
    for site in range(sites):
        visit(cluster, site, shop(0, 1000)[site::sites] + [("crowd", nth) for nth in range(1000) if (nth + site) % sites < 3])
    time.sleep(5)
    cluster.restart(cluster.coordinators)
    time.sleep(5)
    assert web.get(cluster.leader().url, "/v1/rules/clients")[1]["status"] == "SAFE"
    return [("shop", "firing", visit(cluster, 0, shop(1000, 1)) + PROMISE_MS)]


def site_blinks_in_a_wait(cluster: Cluster) -> list[Page]:
    """The others are not across without it."""
    crossed = max(visit(cluster, site, shop(40 * site, 40)) for site in range(3))
    time.sleep(8)
    pause(cluster, 11)
    return [("shop", "firing", crossed + 25_000 + 2 * LEASE_MS)]


def failing_site_goes_dark(cluster: Cluster, shared: int = 0) -> list[Page]:
    """Another site is across too as it leaves, and recovers before it returns."""
    crossed = visit(cluster, 1, shop(0, 150))
    time.sleep(14)
    visit(cluster, 0, shop(150 - shared, 150))
    time.sleep(4)
    pause(cluster, 12)
    return [("shop", "firing", crossed + PROMISE_MS)]


def unlisted_keys_take_no_room(cluster: Cluster) -> list[Page]:
    cluster.sites[0].argv += ["--max-group-memory", "8MiB"]
    cluster.restart(cluster.sites[:1])
    (file := cluster.directory / "tiers.csv").write_text("customer,limit\nshop,100\n")
    cluster.run("tables", "apply", "tiers", file).check_returncode()
    time.sleep(4)
    for batch in range(6):
        visit(cluster, 0, [(f"junk-{batch}-{nth}", 0) for nth in range(10_000)])
    time.sleep(3)
    return [("shop", "firing", visit(cluster, 0, shop(0, 150)) + PROMISE_MS)]


def crowd_with_blips(cluster: Cluster, blips: list[int], seconds: int) -> float:
    """80 visitors keep using three sites each, and the first site is dark from the sixth second. Gives the time at which it began."""
    began = now_ms()
    for second in range(seconds):
        if second == 6:
            cluster.sites[0].signal(signal.SIGSTOP)
        for site in range(second >= 6, 4):
            blip = shop(1000 * second, 50) * (site == 1 and second in blips)
            visit(cluster, site, [("shop", nth) for nth in range(80) if (nth + site) % 4 < 3] + blip)
        time.sleep(max(0, (began - now_ms()) / 1000 + second + 1))
    return began


def crowd_keeps_no_wait_going(cluster: Cluster) -> list[Page]:
    crowd_with_blips(cluster, [1, 38], 45)
    return []


def crowd_keeps_no_page_open(cluster: Cluster) -> list[Page]:
    began = crowd_with_blips(cluster, [1], 30)
    return [("shop", "firing", began + 1000 + PROMISE_MS), ("shop", "resolved", began + 11_000 + LEASE_MS + PROMISE_MS)]


class Story(NamedTuple):
    play: Callable[[Cluster], list[Page]]
    settings: str
    sites: int = 3


STORIES = {
    "botnet": Story(botnet, "above = 1000", 24),
    "site-blinks-in-a-wait": Story(site_blinks_in_a_wait, 'above = 100\nfor = "25s"'),
    "failing-site-goes-dark": Story(failing_site_goes_dark, 'above = 100\nwindow = "25s"'),
    "dark-site-shares-its-botnet": Story(lambda it: failing_site_goes_dark(it, 150), 'above = 100\nwindow = "25s"'),
    "unlisted-keys-take-no-room": Story(unlisted_keys_take_no_room, 'table = "tiers"\nabove.column = "limit"'),
    "crowd-keeps-no-wait-going": Story(crowd_keeps_no_wait_going, 'above = 100\nfor = "30s"\nwindow = "10s"', 4),
    "crowd-keeps-no-page-open": Story(crowd_keeps_no_page_open, 'above = 100\nwindow = "10s"', 4),
}


def holds(name: str, binary: Path, out: Path, value: str) -> bool:
    story, record = STORIES[name], Record()
    config = f'lease = "{LEASE_MS}ms"\nfields = {{ customer.type = "string", client.type = "string" }}\n'
    config += f'[[rule]]\nname = "clients"\nvalue = "{value}"\nby = ["customer"]\n{story.settings}\n'
    out.mkdir(parents=True)
    with Cluster(binary, out, config, story.sites, 1, *Receiver(record).flags[:2]) as cluster:
        began, owed = now_ms(), story.play(cluster)
        time.sleep(max([4, *((due - now_ms()) / 1000 + 1 for *_, due in owed)]))
    record.save(out / "record.jsonl.gz")
    crossings = [it for it in record["page"] if it["page"]["alert"]["kind"] == "crossing"]
    told = [(it["page"]["alert"]["labels"]["customer"], it["page"]["state"], it["at"]) for it in crossings]
    is_kept = len(told) == len(owed) and all(ours[:2] == due[:2] and ours[2] <= due[2] for ours, due in zip(told, owed))
    shown = [[f"{customer} {state} {(at - began) / 1000:.1f} s" for customer, state, at in pages] for pages in (told, owed)]
    print(f"{name:<30}{'kept' if is_kept else 'BROKEN':<8}told {shown[0]}, due by {shown[1]}", flush=True)
    return is_kept


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the clusters and the records")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--story", action="append", choices=STORIES, help="all by default")
    parser.add_argument("--value", default="distinct(client)", help="with count(), the stories that have no crowd must hold too")
    args = parser.parse_args()
    kept = [holds(name, args.binary.resolve(), args.out.resolve() / name, args.value) for name in args.story or STORIES]
    sys.exit(not all(kept))
