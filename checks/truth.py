"""What was true, worked out from a record: the values from the acknowledgements, and who was away."""

import bisect
import itertools
from collections import defaultdict

import workload
from record import TICK_MS

PROMISE_MS = 3000
SKEW_MS = 100


class Truth:
    def __init__(self, record):
        self.record, setup = record, record.setup
        self.window_ms, self.lease_ms = setup["window_s"] * 1000, setup["lease_s"] * 1000
        self.began, self.ended = setup["at"], record["end"][0]["at"]
        self.ticks = range(int(self.began / TICK_MS), int(self.ended / TICK_MS))
        self.acks = defaultdict(list)
        for ack in sorted(record["ack"], key=lambda ack: (ack["answer"]["tick"], ack["answer"]["position"])):
            self.acks[ack["site"]].append(ack)
        self.prefixes = {site: self.prefix_sums(self.acks[site]) for site in setup["sites"]}
        self.statuses = {rule: {} for rule in workload.RULES}
        for tick in self.ticks:
            sums = self.sums(tick, setup["sites"])
            for name, rule in workload.RULES.items():
                self.statuses[name][tick] = workload.status_of(rule, workload.value_of(rule, sums))

    def prefix_sums(self, acks):
        rows = (self.record["body"][ack["body"]]["sums"] for ack in acks)
        return list(itertools.accumulate(rows, lambda a, b: workload.total([a, b]), initial=workload.total([])))

    def span(self, site, tick):
        """The range of the site's acknowledgements that is in the window at this tick."""
        edges = (tick - self.window_ms // TICK_MS, tick)
        return [bisect.bisect_right(self.acks[site], edge, key=lambda ack: ack["answer"]["tick"]) for edge in edges]

    def sums(self, tick, sites):
        rows = []
        for site in sites:
            first, end = self.span(site, tick)
            rows.append([after - before for before, after in zip(self.prefixes[site][first], self.prefixes[site][end])])
        return workload.total(rows)

    def steady_status(self, rule, first_tick):
        """The true status, if it is the same from this tick until 3 s after its end."""
        ticks = range(first_tick, first_tick + PROMISE_MS // TICK_MS + 1)
        statuses = {self.statuses[rule].get(tick) for tick in ticks}
        return statuses.pop() if len(statuses) == 1 else None

    def outages(self, role, start, end):
        return [o for o in self.record["outage"] if o["role"] == role and o["began"] <= end and o["back"] >= start]

    def losses(self, start, end):
        """Outages whose lost records may be in the window. A site learns of its loss within a second or so."""
        return [outage for outage in self.outages("site", start - self.window_ms - 1000, end) if outage["disk"] != "kept"]

    def lost_input(self, start, end):
        return {loss["node"] for loss in self.losses(start, end)}

    def lost_store(self, start, end):
        outages = self.outages("etcd", start, end) + self.outages("coordinator", start, end)
        return any(outage["disk"] != "kept" for outage in outages)

    def fleet_is_whole(self, start, end):
        return start >= self.began and not self.outages("site", start, end) and not self.lost_input(start, end)

    def stragglers(self):
        """Each spell in which one site is surely missing: the site, and the ticks that begin 3 s with all others up."""
        for outage in self.outages("site", self.began, self.ended):
            start, end = outage["down"] + self.lease_ms + SKEW_MS, outage["up"] - PROMISE_MS
            if self.outages("site", start, outage["up"]) == [outage] and not self.lost_input(start, outage["up"]):
                yield outage["node"], range(int(start / TICK_MS), int(end / TICK_MS) - 1)

    def was_refusing(self, start, end):
        """The webhook's receiver, whose sender may then wait 2 s before it tries again."""
        return any(refusal["began"] <= end and start <= refusal["ended"] + 2000 for refusal in self.record["refusal"])

    def coordinators_can_work(self, start, end):
        """Within the timing model: a lone one is up, or at most one of three and one member of etcd is lost."""
        may_lose = 0 if self.record.setup["coordinators"] == 1 else 1
        lost = ({outage["node"] for outage in self.outages(role, start, end)} for role in ("coordinator", "etcd"))
        return all(len(nodes) <= may_lose for nodes in lost)
