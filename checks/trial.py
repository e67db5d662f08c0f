"""A trial: one cluster under load, and episodes that each inject a fault around a crossing."""

import contextlib
import random
import threading
import time
from dataclasses import dataclass

import clocks
import faults
import lost_edits
import options
import web
import workload
from cluster import Cluster
from network import Network
from receiver import Receiver
from record import TICK_MS, Record, now_ms
from senders import Load
from watchers import Watchers, spawn

BEAT_S = 1.5
# The promises assume one lost coordinator in any 3 s.
REST_S = 3.3


@dataclass
class Plan:
    coordinators: int
    window_s: int
    lease_s: int
    episodes: str
    is_relayed: bool = False
    option_rules: str = ""  # Words that choose among the rules of options.py, by their names.
    site_count: int = 12

    def steps_clocks(self):
        return "clock" in self.episodes


PLANS = {
    "failovers": Plan(3, 5, 3, "both_leaders leader both_leaders etcd_leader both_leaders any_coordinator"),
    "long-window": Plan(3, 600, 10, "both_leaders leader site_briefly nothing site_past_its_lease site_and_leader"),
    "stragglers": Plan(3, 20, 10, "both_leaders site_briefly site_past_its_lease site_and_leader site_disk nothing"),
    "disasters": Plan(3, 5, 3, "store_disks store_disks etcd_quorum site_disk site_and_leader everything"),
    "lone": Plan(1, 20, 10, "leader site_briefly site_past_its_lease site_and_leader store_disks site_disk nothing"),
    "lone-short": Plan(1, 2, 3, "leader site_briefly site_past_its_lease site_and_leader store_disks site_disk everything"),
    "partitions": Plan(3, 5, 3, "leader_from_sites leader_from_one_site leader_from_peers leader_from_etcd leader_from_all", True),
    "distant": Plan(3, 20, 10, "both_leaders leader_from_sites leader_from_one_site leader_from_all site_from_all", True),
    "ambushes": Plan(3, 10, 3, "leader_first site_first site_first_then_leader leader_with_pages_waiting old_store_with_pages_waiting"),
    "lone-ambushes": Plan(1, 10, 10, "leader_first leader_first site_from_all leader_with_pages_waiting old_store_with_pages_waiting", True),
    "lone-naps": Plan(1, 5, 10, "leader_in_a_cut", True),
    "lost-stores": Plan(1, 10, 3, "old_store_that_missed_a_recovery site_disk_then_store nothing nothing"),
    "options-failovers": Plan(3, 5, 3, "both_leaders leader both_leaders leader_first any_coordinator everything", option_rules="-"),
    "options-stragglers": Plan(3, 5, 3, "site_for_long site_briefly site_and_leader site_disk site_first_then_leader", option_rules="-"),
    "options-partitions": Plan(3, 5, 3, "leader_from_sites leader_from_one_site leader_from_all site_from_all both_leaders", True, "keyed-bare regional-bare slow"),
    "slow-rules": Plan(3, 10, 10, "both_leaders leader nothing site_past_its_lease leader_clock", option_rules="slow"),
    "lone-groups": Plan(1, 5, 10, "leader leader_first site_briefly site_disk leader_clock nothing", option_rules="keyed-bare regional-bare"),
    "clocks": Plan(3, 5, 3, "leader_clock coordinator_clock site_clock clock_then_leader clock_then_site", option_rules="bare damped"),
    "maintenance": Plan(3, 5, 3, "maintenance maintenance_and_leader maintenance_that_ends", option_rules="bare brief damped"),
    "duplicates": Plan(3, 5, 3, "duplicate_site duplicate_site_and_leader", option_rules="bare damped"),
}
# Each of its episodes once, on a fleet that two cores can run.
SHORT_PLAN = Plan(
    3, 5, 3, "both_leaders leader_from_all leader_clock site_clock site_disk site_first duplicate_site maintenance_that_ends",
    is_relayed=True, option_rules="bare damped", site_count=7,
)


class Trial:
    def __init__(self, record, cluster, receiver, network, plan, seed):
        self.receiver, self.network = receiver, network
        self.record, self.cluster, self.plan, self.random = record, cluster, plan, random.Random(seed)
        self.chooser = faults.Chooser(cluster, self.random, plan.lease_s)
        self.load = Load(record, cluster.sites, plan.window_s, seed)
        self.option_rules = options.rules(plan.lease_s, plan.option_rules)
        # A record is late only if it is so by the site's own clock too.
        late_by_s = 2 * max(faults.CLOCK_STEPS_S) if plan.steps_clocks() else options.MAX_AGE_S + 5
        self.traffic = options.Traffic(random.Random(seed), plan.lease_s, late_by_s)
        if self.option_rules:
            self.load.send_requests(self.traffic, record.setup["regions"])
        self.watchers = Watchers(record, cluster, self.option_rules)
        spawn(lost_edits.administer, record, cluster)

    def run(self, duration_s):
        """With no duration, it goes through the episodes once."""
        deadline = time.monotonic() + (duration_s or 0)
        time.sleep(min(self.plan.window_s, 20))
        kinds = self.plan.episodes.split()
        deck = self.random.sample(kinds, len(kinds))
        while time.monotonic() < deadline if duration_s else deck:
            deck = deck or self.random.sample(kinds, len(kinds))
            self.episode(deck.pop())
        self.record.add("end", at=now_ms())
        self.watchers.look_back()
        self.load.stop()

    def episode(self, kind):
        chosen = getattr(self.chooser, kind)()
        old_disks = [fault for fault in chosen if fault.disk == "old"]
        with contextlib.ExitStack() as refusal:
            if kind.endswith("with_pages_waiting"):
                refusal.enter_context(self.receiver.refusing())
                self.cross(gently=False)
                time.sleep(REST_S)
            if kind == "old_store_that_missed_a_recovery":
                time.sleep(self.plan.window_s)
                self.settle_on("across")
            for fault in old_disks:
                faults.copy_disks(self.record, fault)
                refusal.close()
                # A rollback can be noticed only once the site has reported a later position.
                time.sleep(REST_S if fault.how == "duplicate" else self.plan.lease_s + 8)
            if kind == "old_store_with_pages_waiting":
                self.cross(gently=False)
                time.sleep(REST_S)
            if kind == "old_store_that_missed_a_recovery":
                self.settle_on("safe")
            if self.random.random() < 0.25:
                threading.Thread(target=self.apply_a_rule, daemon=True).start()
            if self.random.random() < 0.15:
                self.hover(6)
            self.inject_around_a_crossing(kind, chosen)
        time.sleep(REST_S)
        self.audit()

    def inject_around_a_crossing(self, kind, chosen):
        mode, head_start_s = self.mode(), max((fault.head_start_s for fault in chosen), default=0)
        for fault in chosen:
            if fault.maintenance_s:
                faults.ask_for_maintenance(self.record, self.cluster, fault)
        self.traffic.upset()
        timers = [self.inject(0, fault) for fault in chosen if fault.head_start_s]
        time.sleep(head_start_s)
        self.cross(gently=self.random.random() < 0.5 and self.plan.window_s <= 20 and not timers)
        self.record.add("episode", at=now_ms(), episode=kind, mode=mode)
        delay_s = self.random.uniform(0, 1.6)
        timers += [self.inject(delay_s, fault) for fault in chosen if not fault.head_start_s]
        for timer in timers:
            timer.join()

    def inject(self, delay_s, fault):
        how = {"cut": faults.cut, "step": faults.step_clock, "duplicate": faults.run_duplicate}.get(fault.how, faults.inject)
        means = self.network if fault.how == "cut" else self.load
        if fault.waits_for_a_beat:
            delay_s = BEAT_S - (time.time() - TICK_MS / 1000) % BEAT_S
        timer = threading.Timer(delay_s, how, (self.record, means, fault))
        timer.start()
        return timer

    def cross(self, gently):
        """Returns about when the steered rule crosses: along a trend, or with no warning."""
        self.load.mix, sign = ("across", 1) if self.load.excess() < 0 else ("safe", -1)
        if gently:
            web.wait_for(lambda: sign * self.load.excess() > -0.03, self.plan.window_s)
            return
        while sign * self.load.excess() < 0.03:
            self.load.burst(f"far-{self.load.mix}")

    def settle_on(self, side):
        while (self.load.excess() > 0) != (side == "across"):
            self.cross(gently=False)
        self.load.mix = side
        time.sleep(REST_S)

    def hover(self, seconds):
        for _ in range(seconds * 10):
            self.load.mix = "across" if self.load.excess() < 0 else "safe"
            time.sleep(0.1)

    def mode(self):
        """Whether floors or pushing are about to be tested. It is only reported."""
        code, listing = web.get(self.cluster.coordinators[0].url, "/v1/rules")
        return listing["rules"][0].get("mode") if code == 200 else None

    def apply_a_rule(self):
        name = f"added-{int(now_ms())}"
        path = self.cluster.directory / f"{name}.toml"
        path.write_text(workload.config(self.plan.window_s, self.plan.lease_s, self.option_rules, name))
        sent = now_ms()
        self.record.add("apply", rule=name, sent=sent, code=self.cluster.run("rules", "apply", path).returncode, at=now_ms())

    def audit(self):
        for cut in [cut for cut in self.record["cut"] if cut["code"] != 200 or cut["cut"]["value"] is not None][-1:]:
            result = self.cluster.run("audit", str(cut["epoch"]))
            said = result.stdout + result.stderr
            self.record.add("audit", epoch=cut["epoch"], at=now_ms(), code=result.returncode, said=said)


def run(name, plan, binary, directory, seed, duration_s):
    record = Record()
    directory.mkdir(parents=True)
    config = workload.config(plan.window_s, plan.lease_s, options.rules(plan.lease_s, plan.option_rules))
    receiver = Receiver(record)
    threading.excepthook = lambda crash: record.add("trouble", what=f"the check itself failed: {crash.exc_value!r}")
    with Cluster(binary, directory, config, plan.site_count, plan.coordinators, *receiver.flags) as cluster:
        if plan.steps_clocks():
            clocks.install(cluster)
        network = Network(cluster, random.Random(seed)) if plan.is_relayed else None
        sites = [site.name for site in cluster.sites]
        regions = options.regions_of(sites) if plan.option_rules else {}
        for site, region in regions.items():
            cluster.run("sites", "label", site, f"region={region}").check_returncode()
        record.add("setup", name=name, seed=seed, sites=sites, regions=regions, **vars(plan))
        Trial(record, cluster, receiver, network, plan, f"{name}/{seed}").run(duration_s)
        for node in cluster.nodes:
            if not node.is_alive():
                record.add("trouble", what=f"{node.name} died by itself, with status {node.child and node.child.poll()}")
        record.save(directory / "record.jsonl.gz")
