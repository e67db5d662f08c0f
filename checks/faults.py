"""Faults. Each is chosen ahead of a crossing, so that injecting it takes no time."""

import contextlib
import signal
import time
from dataclasses import dataclass, replace

import clocks
import lost_edits
import web
from record import now_ms

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "stop": signal.SIGTERM}
YEAR_S = 365 * 86400
CLOCK_STEPS_S = [5, 60, 3600, 10 * YEAR_S]


@dataclass
class Fault:
    nodes: list
    how: str
    seconds: float
    disk: str = "kept"  # or "wiped", or "old"
    cut_from: tuple = ()  # where `how` is "cut"
    head_start_s: float = 0  # If it has one, it begins that long before the crossing. If not, just after it.
    waits_for_a_beat: bool = False
    step_s: int = 0  # where `how` is "step"
    maintenance_s: int = 0  # It is asked for just before the fault.


class Chooser:
    """One method for each kind of episode. Sites take turns."""

    def __init__(self, cluster, random, lease_s):
        self.cluster, self.random, self.lease_s, self.turn = cluster, random, lease_s, 0

    def next_site(self):
        self.turn += 1
        return [self.cluster.sites[self.turn % len(self.cluster.sites)]]

    def any_way(self, nodes, seconds):
        return Fault(nodes, self.random.choice(["kill", "kill", "pause", "pause", "stop"]), seconds)

    def nothing(self):
        return []

    def leader(self):
        return [self.any_way([self.cluster.leader()], self.random.choice([0.3, 0.6, 3.2]))]

    def both_leaders(self):
        return [self.any_way([self.cluster.leader(), *self.cluster.etcd_leader()], 3.2)]

    def etcd_leader(self):
        return [self.any_way(self.cluster.etcd_leader(), 3.2)]

    def any_coordinator(self):
        return [self.any_way([self.random.choice(self.cluster.coordinators)], 3.2)]

    def site_briefly(self):
        return [self.any_way(self.next_site(), self.random.choice([0, 0.5]))]

    def site_past_its_lease(self):
        return [self.any_way(self.next_site(), self.lease_s + 2)]

    def site_and_leader(self):
        """The leader is away while the site's lease ends, or returns just before."""
        away_s = self.lease_s + self.random.choice([-0.5, 0.5])
        return [self.any_way(self.next_site(), self.lease_s + 3), self.any_way([self.cluster.leader()], away_s)]

    def site_disk(self):
        return [Fault(self.next_site(), "kill", self.random.choice([0, 2]), self.random.choice(["wiped", "old"]))]

    def everything(self):
        return [Fault(self.cluster.nodes, "kill", 1)]

    def etcd_quorum(self):
        return [self.any_way(self.random.sample(self.cluster.etcd, 2), 4)]

    def store_disks(self):
        """All of the store comes back old or empty, with or without a coordinator that remembers."""
        nodes = self.cluster.etcd + self.random.choice([[], self.cluster.coordinators])
        return [Fault(nodes or self.cluster.coordinators, "kill", 0.5, self.random.choice(["wiped", "old"]))]

    def leader_first(self):
        """The whole crossing happens behind the leader's back."""
        return [Fault([self.cluster.leader()], self.random.choice(["pause", "pause", "kill"]), 4.5, head_start_s=0.2)]

    def leader_in_a_cut(self):
        """It falls asleep while the sites' answers are on their way, and sleeps past their deadline."""
        return [Fault([self.cluster.leader()], "pause", 2, waits_for_a_beat=True)]

    def site_first(self):
        """The rest of the fleet crosses while a site is missing."""
        head_start_s = self.lease_s + 0.5
        return [replace(self.any_way(self.next_site(), head_start_s + 5), head_start_s=head_start_s)]

    def site_first_then_leader(self):
        site = self.site_first()
        return [*site, self.any_way([self.cluster.leader(), *self.cluster.etcd_leader()], 3.2)]

    def leader_with_pages_waiting(self):
        return self.leader()

    def old_store_with_pages_waiting(self):
        return [Fault(self.cluster.etcd + self.cluster.coordinators, "kill", 0.5, "old")]

    def old_store_that_missed_a_recovery(self):
        """It shows the alert as paged already, and the next crossing comes while it is away."""
        return [Fault(self.cluster.etcd + self.cluster.coordinators, "kill", 2.5, "old", head_start_s=0.2)]

    def site_disk_then_store(self):
        site = Fault(self.next_site(), "kill", 0, "wiped", head_start_s=3)
        return [site, Fault(self.cluster.etcd + self.cluster.coordinators, "kill", 0.5, "wiped")]

    def leader_cut_from(self, others):
        return [Fault([self.cluster.leader()], "cut", 6, cut_from=others, head_start_s=self.random.choice([0, 0.1, 2]))]

    def leader_from_sites(self):
        return self.leader_cut_from(self.cluster.sites)

    def leader_from_one_site(self):
        """For longer than the lease. The site is still reachable, so this excuses nothing."""
        return [replace(fault, seconds=self.lease_s + 4) for fault in self.leader_cut_from(self.next_site())]

    def leader_from_peers(self):
        return self.leader_cut_from(self.cluster.coordinators)

    def leader_from_etcd(self):
        return self.leader_cut_from(self.cluster.etcd)

    def leader_from_all(self):
        return self.leader_cut_from(self.cluster.nodes)

    def site_from_all(self):
        """It goes on acknowledging records, which must count once it is back."""
        return [replace(fault, how="cut", cut_from=self.cluster.coordinators) for fault in self.site_first()]

    def site_for_long(self):
        """Long enough for its alert, and for a partial finding to wait out `for`."""
        return [replace(fault, seconds=4 * self.lease_s + 8) for fault in self.site_first()]

    def clock_of(self, nodes):
        step_s = self.random.choice(CLOCK_STEPS_S) * self.random.choice([-1, 1])
        return [Fault(nodes, "step", 7, step_s=step_s, head_start_s=self.random.choice([0, 0.1, 3]))]

    def leader_clock(self):
        return self.clock_of([self.cluster.leader()])

    def coordinator_clock(self):
        return self.clock_of([self.random.choice(self.cluster.coordinators)])

    def site_clock(self):
        return self.clock_of(self.next_site())

    def clock_then_leader(self):
        """The leader comes back to a wrong clock, or a standby with one may take over."""
        return [replace(self.coordinator_clock()[0], head_start_s=0.1), *self.leader()]

    def clock_then_site(self):
        step = replace(self.site_clock()[0], head_start_s=0.1)
        return [step, self.any_way(step.nodes, 0.5)]

    def duplicate_site(self):
        return [Fault(self.next_site(), "duplicate", 7, self.random.choice(["wiped", "old"]), head_start_s=self.random.choice([0, 2]))]

    def duplicate_site_and_leader(self):
        return [*self.duplicate_site(), *self.leader()]

    def maintenance(self):
        return [replace(fault, maintenance_s=int(fault.seconds) + 8) for fault in self.site_for_long()]

    def maintenance_and_leader(self):
        return [*self.maintenance(), *self.both_leaders()]

    def maintenance_that_ends(self):
        """The site stays away for longer than was asked."""
        return [replace(fault, seconds=fault.seconds + 4, maintenance_s=int(fault.seconds)) for fault in self.site_first()]


def ask_for_maintenance(record, cluster, fault):
    """It surely holds from `granted` to `until`, and possibly from `asked` to `until_at_most`."""
    for site in fault.nodes:
        asked, span_ms = now_ms(), fault.maintenance_s * 1000
        result = cluster.run("sites", "maintenance", site.name, "--for", f"{fault.maintenance_s}s")
        if result.returncode:
            record.add("trouble", what=f"maintenance was refused: {result.stderr}")
        record.add("maintenance", site=site.name, asked=asked, granted=now_ms(), until=asked + span_ms, until_at_most=now_ms() + span_ms)


def step_clock(record, _, fault):
    """It is no outage, since it excuses nothing."""
    (node,), began = fault.nodes, now_ms()
    clocks.set_step(node, fault.step_s)
    time.sleep(fault.seconds)
    shown_s = clocks.step_shown_by(node)
    clocks.set_step(node, 0)
    record.add("clock_step", node=node.name, step_s=fault.step_s, shown_s=shown_s, began=began, ended=now_ms())
    # The header is cached until the clock passes it, so only a step forward is sure to show.
    if shown_s is not None and fault.step_s > 0 and shown_s < fault.step_s - 3:
        record.add("trouble", what=f"the check failed to step the clock of {node.name}")


def run_duplicate(record, _, fault):
    """The real site goes on taking records. It counts as possibly away until the duplicate has been silent for a lease."""
    (site,), began = fault.nodes, now_ms()
    duplicate = site.duplicate()
    duplicate.start()
    try:
        if not web.wait_for(duplicate.answers, 20):
            record.add("trouble", what=f"{duplicate.name} did not start")
        serving = now_ms()
        time.sleep(fault.seconds)
    finally:
        killed = now_ms()
        duplicate.signal(signal.SIGKILL)
        duplicate.await_death()
        duplicate.replace_disk("wiped")
    time.sleep(record.setup["lease_s"])
    record.add("duplicate", site=site.name, serving=serving, killed=killed)
    record.add("outage", node=site.name, role="site", how="duplicate", disk="kept", began=began, down=began, up=began, back=now_ms())


def cut(record, network, fault):
    began = now_ms()
    network.set_cut(fault.nodes, fault.cut_from, True)
    down = now_ms()
    time.sleep(fault.seconds)
    up = now_ms()
    network.set_cut(fault.nodes, fault.cut_from, False)
    how = "cut from " + "+".join(sorted({node.role for node in fault.cut_from}))
    for node in fault.nodes:
        record.add("outage", node=node.name, role=node.role, how=how, disk="kept", began=began, down=down, up=up, back=now_ms())


def copy_disks(record, fault):
    """Copies the disks as a snapshot would: while nothing writes."""
    with outage(record, Fault(fault.nodes, "pause", 0)):
        for node in fault.nodes:
            node.copy_disk()
        if fault.nodes[0].role != "site":
            record.add("backup", at=now_ms())


def inject(record, load, fault):
    with contextlib.ExitStack() as gates:
        sites = [node for node in fault.nodes if node.role == "site"]
        if fault.disk != "kept":
            # An unanswered batch on a disk that is then lost has no tick that a client could learn.
            for site in sites:
                gates.enter_context(load.gates[site.name])
        with outage(record, fault) as began:
            gates.close()
            time.sleep(fault.seconds)
            if fault.disk != "kept" and any(node.role == "coordinator" for node in fault.nodes):
                followed = [lost_edits.added_rule(text) for text in lost_edits.files_of(load.sites)]
                record.add("cold_store", began=began, at=now_ms(), disk=fault.disk, followed=followed)
    if fault.disk == "kept":
        for site in sites:
            load.repeat_keys(site, began)


@contextlib.contextmanager
def outage(record, fault):
    """Records for each node when it was surely away (`down` to `up`), and possibly (`began` to `back`)."""
    began = now_ms()
    for node in fault.nodes:
        node.signal(SIGNALS[fault.how])
    for node in fault.nodes:
        if fault.how == "pause":
            web.wait_for(lambda: node.state() == "T", 1)
        elif web.wait_for(lambda: not node.is_alive(), 10) is None:
            node.signal(signal.SIGKILL)
            record.add("trouble", what=f"{node.name} outlived its {fault.how} by 10 s")
    down = now_ms()
    yield began
    if fault.how != "pause":
        for node in fault.nodes:
            node.await_death()
            if fault.disk != "kept":
                node.replace_disk(fault.disk)
    up = now_ms()
    for node in fault.nodes:
        node.signal(signal.SIGCONT) if fault.how == "pause" else node.start()
    for node in fault.nodes:
        if not web.wait_for(node.answers, 20):
            record.add("trouble", what=f"{node.name} did not come back from its {fault.how}")
        times = dict(began=began, down=down, up=up, back=now_ms())
        record.add("outage", node=node.name, role=node.role, how=fault.how, disk=fault.disk, **times)
