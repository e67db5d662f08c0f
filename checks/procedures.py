"""The trials of operations.py. Each does one kind of thing to a fleet for a minute or so, while alerts fire, wait and recover."""

import time
from dataclasses import dataclass
from typing import Callable

import web
from customers import LEASE_S, MAX_GROUPS, SLOW_FOR_S, WINDOW_S

# Long enough for what is due after a site's return to be due before the next site goes.
REST_S = 4.5
# By then the first alerts of the slow rule fire, and the next ones wait.
SLOW_S = SLOW_FOR_S + 2 * LEASE_S + 2


def for_seconds(seconds):
    end = time.time() + seconds
    while time.time() < end:
        yield


def await_page(fleet, customer):
    seen = len(fleet.record["page"])
    web.wait_for(lambda: any(it["page"]["alert"]["labels"].get("customer") == customer for it in fleet.record["page"][seen:]), 10)


def runs_of_edits(fleet):
    """Scripts that edit as fast as they can, and touch nothing that the judged rules depend on."""
    site = fleet.dice.choice(fleet.cluster.sites[1:])
    for _ in for_seconds(15):
        fleet.edit_another_rule()
    time.sleep(REST_S)
    for _ in for_seconds(15):
        with fleet.noting("maintenance of a site that is there"):
            fleet.insist("sites", "maintenance", site.name, "--for", "1h")
    fleet.insist("sites", "maintenance", site.name, "--end")
    time.sleep(REST_S)
    for _ in for_seconds(15):
        with fleet.noting("label", site=site.name):
            fleet.insist("sites", "label", site.name, f"rack={fleet.dice.randrange(10**6)}")


def edits_and_restarts(fleet):
    """Edits of rules that fire, wait and remember silent keys. A restart or a takeover follows each."""

    def lengthen_for_of_a_fresh_page():
        fleet.load.failing.add("fresh")
        await_page(fleet, "fresh-0")
        fleet.edit("customers", **{"for": 60})
        time.sleep(2 * LEASE_S)
        fleet.edit("customers", **{"for": 0})

    edits = [
        lengthen_for_of_a_fresh_page,
        lambda: fleet.edit("silence", **{"and": " and status < 600"}),
        lambda: fleet.edit("slow", max_groups=MAX_GROUPS + 1),
        lambda: fleet.edit("customers", max_groups=MAX_GROUPS - 1, above=0.26),
        lambda: fleet.edit("ledger", window=43200),
        fleet.reorder_origins,
    ]
    time.sleep(3)
    for edit in fleet.dice.sample(edits, len(edits)):
        edit()
        time.sleep(fleet.dice.uniform(0, 3))
        fleet.restart(fleet.dice.choice([fleet.cluster.leader(), *fleet.cluster.sites[1:3]]))
        time.sleep(REST_S)
    for site in fleet.cluster.sites:
        fleet.restart(site)
        time.sleep(1)


def edits_of_a_long_window(fleet):
    """A site keeps records for ten minutes. After that only its sums have the ledger's first ones, and an edit must not drop those."""
    for site in fleet.cluster.sites:
        site.argv += ["--audit-retention", "0s"]
    roll(fleet, fleet.cluster.sites)
    time.sleep(630)
    for edit in lambda: fleet.edit("ledger", window=43200), fleet.reorder_origins:
        edit()
        roll(fleet, [fleet.dice.choice(fleet.cluster.sites)])


def roll(fleet, nodes, binary=None):
    for node in nodes:
        fleet.restart(node, binary)
        time.sleep(REST_S)


def runbook_order(fleet):
    leader = fleet.cluster.leader()
    return [*(node for node in fleet.cluster.coordinators if node is not leader), leader, *fleet.cluster.sites[::-1]]


def rolling_restart(fleet):
    time.sleep(8)
    roll(fleet, runbook_order(fleet) + fleet.cluster.etcd)


def restarts_during_a_long_wait(fleet):
    """The sites that restart have no record of the waiting customers. Nothing else changes, so the leader has no other reason to ask."""
    fleet.load.has_tides = False
    for site in fleet.dice.sample(fleet.cluster.sites[2:], 3):
        time.sleep(fleet.dice.uniform(18, 24))
        fleet.restart(site)
    time.sleep(10)


def sites_come_and_go(fleet):
    site = fleet.dice.choice(fleet.cluster.sites[1:])
    fleet.load.failing_sites = {site.name}
    for step in fleet.retire, fleet.add_again, lambda site: fleet.move(site, {"eu": "us", "us": "eu"}[fleet.regions[site.name]]):
        time.sleep(WINDOW_S)
        step(site)
    time.sleep(WINDOW_S)
    fleet.load.failing_sites = {(site := fleet.add_site(fleet.dice.choice(["eu", "us"]))).name}
    for step in fleet.retire, lambda _: fleet.restart(fleet.cluster.leader()), fleet.add_again:
        time.sleep(WINDOW_S)
        step(site)


def floods(fleet):
    """More keys than a site's table holds; the same with a restart; more than it can list; and keys that all fail."""
    sites = fleet.cluster.sites
    for nth, _ in enumerate(for_seconds(24)):
        fleet.flood(sites[1:4], MAX_GROUPS, is_failing=False)
        if nth in (4, 8):
            fleet.restart(sites[1] if nth == 4 else fleet.cluster.leader())
        time.sleep(2)
    for _ in range(3):
        fleet.flood([sites[2]], 20_000, is_failing=False)
    time.sleep(WINDOW_S + 2 * LEASE_S)
    fleet.flood(sites[3:], 300, is_failing=True)
    time.sleep(WINDOW_S + LEASE_S)


def empty_store(fleet):
    """The rules, the labels and one failing site are all newer than the coordinators' flags."""
    fleet.load.failing_sites = {fleet.add_site("eu").name}
    time.sleep(SLOW_S)
    fleet.empty_the_store(unnoticed_s=10)
    time.sleep(SLOW_S)


def restored_store(fleet):
    """The backup is from before the slow rule fired, and from before several incidents that are over."""
    fleet.back_up_the_store()
    time.sleep(SLOW_S)
    # A site that has restarted cannot tell a new leader how long a key has been across.
    roll(fleet, fleet.cluster.sites[-1:])
    fleet.restore_the_store(is_cold=True)
    time.sleep(SLOW_S)


def restored_under_a_leader(fleet):
    """The coordinators keep running. Nothing changes meanwhile, so the leader has no reason to write over what was restored."""
    fleet.load.has_waiters = False
    fleet.back_up_the_store()
    time.sleep(SLOW_S)
    fleet.load.has_tides = False
    time.sleep(SLOW_S)
    fleet.restore_the_store(is_cold=False)
    time.sleep(12)


def leader_without_etcd(fleet):
    for _ in range(3):
        time.sleep(fleet.dice.uniform(5, 7))
        fleet.cut_off(fleet.cluster.leader(), fleet.cluster.etcd, 5)
    # Now a page is waiting when the link is cut, and no later change comes whose commit could stall.
    fleet.load.calm_down()
    time.sleep(WINDOW_S)
    for silent, change_s in ({"lull"}, WINDOW_S + 2), (set(), 2):
        with fleet.refusing("webhook"):
            fleet.load.failing = silent
            time.sleep(change_s)
            leader = fleet.cluster.leader()
            fleet.network.set_cut([leader], fleet.cluster.etcd, True)
            time.sleep(0.4)
        fleet.cut_off(leader, fleet.cluster.etcd, 8)
        time.sleep(REST_S)


def leader_without_receivers(fleet):
    for _ in range(2):
        time.sleep(6)
        with fleet.noting("leader cut off from its receivers"):
            fleet.receiver.unheard = fleet.cluster.leader()
            time.sleep(22)
            fleet.receiver.unheard = None


def receivers_refuse(fleet):
    for whom in "webhook", "alertmanager":
        time.sleep(6)
        with fleet.refusing(whom):
            time.sleep(8)
    time.sleep(REST_S)
    with fleet.refusing("poison-0"):
        time.sleep(20)
        fleet.restart(fleet.cluster.leader())
        time.sleep(12)


def power_losses(fleet):
    cluster = fleet.cluster
    for nth, _ in enumerate(for_seconds(60)):
        time.sleep(REST_S + fleet.dice.random())
        some_sites = fleet.dice.sample(cluster.sites, 2)
        fleet.lose_power([some_sites[:1], [cluster.leader(), *cluster.etcd_leader()], some_sites, cluster.nodes][nth % 4])


def upgrade(fleet, order=runbook_order):
    time.sleep(SLOW_S - 10)
    roll(fleet, order(fleet), fleet.record.setup["binary"])


def upgrade_sites_first(fleet):
    upgrade(fleet, lambda fleet: runbook_order(fleet)[::-1])


@dataclass
class Procedure:
    play: Callable
    coordinators: int = 3
    starts_older: bool = False
    needs_older: bool = False
    needs_disks: bool = False
    is_long: bool = False


PROCEDURES = {
    "runs-of-edits": Procedure(runs_of_edits),
    "edits-and-restarts": Procedure(edits_and_restarts),
    "long-window-edits": Procedure(edits_of_a_long_window, 1, is_long=True),
    "rolling-restart": Procedure(rolling_restart),
    "long-wait": Procedure(restarts_during_a_long_wait, 1),
    "sites-come-and-go": Procedure(sites_come_and_go),
    "floods": Procedure(floods),
    "empty-store": Procedure(empty_store),
    "lone-empty-store": Procedure(empty_store, 1),
    "restored-store": Procedure(restored_store),
    "restored-under-a-leader": Procedure(restored_under_a_leader),
    "lone-restored-store": Procedure(restored_store, 1),
    "leader-without-etcd": Procedure(leader_without_etcd),
    "leader-without-receivers": Procedure(leader_without_receivers),
    "receivers-refuse": Procedure(receivers_refuse),
    "power-losses": Procedure(power_losses, needs_disks=True),
    "lone-power-losses": Procedure(power_losses, 1, needs_disks=True),
    "upgrade": Procedure(upgrade, starts_older=True, needs_older=True),
    "upgrade-sites-first": Procedure(upgrade_sites_first, starts_older=True, needs_older=True),
}
