"""A trial: one cluster under load, and episodes that each strike a fault around a crossing."""

import contextlib
import random
import threading
import time
from dataclasses import dataclass

import faults
import web
import workload
from cluster import Cluster
from network import Network
from receiver import Receiver
from record import TICK_MS, Record, now_ms
from senders import Load
from watchers import Watchers

SITES = 12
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
}


class Trial:
    def __init__(self, record, cluster, receiver, network, plan, seed):
        self.receiver, self.network = receiver, network
        self.record, self.cluster, self.plan, self.random = record, cluster, plan, random.Random(seed)
        self.chooser = faults.Chooser(cluster, self.random, plan.lease_s)
        self.load = Load(record, cluster.sites, plan.window_s, seed)
        self.watchers = Watchers(record, cluster)

    def run(self, duration_s):
        deadline = time.monotonic() + duration_s
        time.sleep(min(self.plan.window_s, 20))
        deck = []
        while time.monotonic() < deadline:
            kinds = self.plan.episodes.split()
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
                time.sleep(self.plan.lease_s + 8)
            if kind == "old_store_with_pages_waiting":
                self.cross(gently=False)
                time.sleep(REST_S)
            if kind == "old_store_that_missed_a_recovery":
                self.settle_on("safe")
            if self.random.random() < 0.25:
                threading.Thread(target=self.apply_a_rule, daemon=True).start()
            if self.random.random() < 0.15:
                self.hover(6)
            self.strike_around_a_crossing(kind, chosen)
        time.sleep(REST_S)
        self.audit()

    def strike_around_a_crossing(self, kind, chosen):
        mode, head_start_s = self.mode(), max((fault.head_start_s for fault in chosen), default=0)
        strikes = [self.strike(0, fault) for fault in chosen if fault.head_start_s]
        time.sleep(head_start_s)
        self.cross(gently=self.random.random() < 0.5 and self.plan.window_s <= 20 and not strikes)
        self.record.add("episode", at=now_ms(), episode=kind, mode=mode)
        delay_s = self.random.uniform(0, 1.6)
        strikes += [self.strike(delay_s, fault) for fault in chosen if not fault.head_start_s]
        for strike in strikes:
            strike.join()

    def strike(self, delay_s, fault):
        how, means = (faults.cut, self.network) if fault.how == "cut" else (faults.strike, self.load)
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
            self.load.shove(f"far-{self.load.mix}")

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
        """Whether floors or pacing are about to be tested. It is only reported."""
        code, listing = web.get(self.cluster.coordinators[0].url, "/v1/rules")
        return listing["rules"][0].get("mode") if code == 200 else None

    def apply_a_rule(self):
        name = f"added-{int(now_ms())}"
        path = self.cluster.directory / f"{name}.toml"
        path.write_text(workload.config(self.plan.window_s, self.plan.lease_s, name))
        sent = now_ms()
        self.record.add("apply", rule=name, sent=sent, code=self.cluster.run("rules", "apply", path).returncode, at=now_ms())

    def audit(self):
        for cut in self.record["cut"][-1:]:
            result = self.cluster.run("audit", str(cut["epoch"]))
            said = result.stdout + result.stderr
            self.record.add("audit", epoch=cut["epoch"], at=now_ms(), code=result.returncode, said=said)


def run(name, binary, directory, seed, duration_s):
    plan, record = PLANS[name], Record()
    directory.mkdir(parents=True)
    config = workload.config(plan.window_s, plan.lease_s)
    receiver = Receiver(record)
    threading.excepthook = lambda crash: record.add("trouble", what=f"the check itself failed: {crash.exc_value!r}")
    with Cluster(binary, directory, config, SITES, plan.coordinators, *receiver.flags) as cluster:
        network = Network(cluster, random.Random(seed)) if plan.is_relayed else None
        sites = [site.name for site in cluster.sites]
        record.add("setup", name=name, seed=seed, at=now_ms(), sites=sites, **vars(plan))
        Trial(record, cluster, receiver, network, plan, f"{name}/{seed}").run(duration_s)
        for node in cluster.nodes:
            if not node.is_alive():
                record.add("trouble", what=f"{node.name} died by itself")
        record.save(directory / "record.jsonl.gz")
