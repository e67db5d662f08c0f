"""What was true, worked out from a record: the values from the acknowledgements, and who was away."""

import bisect
import itertools
from collections import defaultdict
from functools import cache, cached_property

import lost_edits
import options
import workload
from alerts import Alert, group_of
from oracle import Oracle
from record import PROMISE_MS, TICK_MS
from stalls import Stalls

SKEW_MS = 100
STORM_PAGES = 20
EPOCHS_PER_TERM = 1_000_000


class Truth:
    def __init__(self, record):
        self.record, setup = record, record.setup
        self.window_ms, self.lease_ms = setup["window_s"] * 1000, setup["lease_s"] * 1000
        self.began, self.ended = setup["at"], record["end"][0]["at"]
        self.ticks = range(int(self.began / TICK_MS), int(self.ended / TICK_MS))
        self.stalls = Stalls(record["stall"])
        self.acks = defaultdict(list)
        for ack in sorted(record["ack"], key=lambda ack: (ack["answer"]["tick"], ack["answer"]["position"])):
            self.acks[ack["site"]].append(ack)
        self.sites, self.regions = frozenset(setup["sites"]), setup["regions"]
        self.option_rules = options.rules(setup["lease_s"], setup["option_rules"])
        for name in ("alert", "alerts_of", "requests", "first_tick_of", "sums"):
            setattr(self, name, cache(getattr(self, name)))
        self.plain_alerts = [self.alert(name, ()) for name in workload.RULES]
        self.option_alerts = [alert for name in self.option_rules for alert in self.alerts_of(name)]

    def rule_named(self, name):
        return self.option_rules.get(name) or workload.rule_named(name)

    def alert(self, name, group):
        return Alert(self, name, group)

    def alert_of(self, status):
        return self.alert(status["rule"], group_of(status))

    def alerts_of(self, name):
        return [self.alert(name, group) for group in self.rule_named(name).groups()]

    @cached_property
    def first_events(self):
        """When each of an alert's changes first reached a stream, leaving out any that was already outdated."""
        events = defaultdict(list)
        for event in sorted(self.record["event"], key=lambda event: event["at"]):
            earlier = events[event["status"]["rule"], group_of(event["status"])]
            if not earlier or event["status"]["epoch"] > earlier[-1]["status"]["epoch"]:
                earlier.append(event)
        return events

    def uncertain_events(self, name, start, end):
        return [event for event in self.alert(name, ()).events if start <= event["at"] <= end and event["status"]["status"] == "UNCERTAIN"]

    @cached_property
    def statuses(self):
        """Those of the rules without options, at each tick."""
        return {alert.name: {tick: workload.status_of(alert.rule, alert.value(tick)) for tick in self.ticks} for alert in self.plain_alerts}

    @cached_property
    def oracle(self):
        acks, bodies = self.record["ack"], self.record["body"]
        return Oracle(workload.SUMS, ((ack["site"], ack["answer"]["tick"], bodies[ack["body"]]["sums"]) for ack in acks))

    def requests(self, sites, customer):
        """For each tick, the requests and the errors in the window. With no customer, those of all."""
        sent = ((ack["answer"], self.record["body"][ack["body"]]["requests"]) for site in sites for ack in self.acks[site])
        oracle = Oracle(2, ((customer, answer["tick"], counts, answer.get("dated_tick")) for answer, body in sent for name, counts in body.items() if customer in (None, name)))
        # The load and the streams go on for a while after the trial's end.
        last_ms = max([self.ended, *(event["at"] for event in self.record["event"])])
        return {tick: oracle.sums([customer], tick, self.window_ms // TICK_MS) for tick in range(self.ticks.start, int(last_ms / TICK_MS))}

    def first_tick_of(self, customer):
        """Nobody can know of a key before its first record."""
        if customer is None:
            return self.ticks.start
        return next((tick for tick, counts in self.requests(self.sites, customer).items() if counts[0]), self.ticks.stop)

    def span(self, site, tick):
        """The range of the site's acknowledgements that came within the window at this tick."""
        edges = (tick - self.window_ms // TICK_MS, tick)
        return [bisect.bisect_right(self.acks[site], edge, key=lambda ack: ack["answer"]["tick"]) for edge in edges]

    def has_left(self, ack, tick):
        return ack["answer"].get("dated_tick", ack["answer"]["tick"]) <= tick - self.window_ms // TICK_MS

    def was_mostly_late(self, site, start, end):
        """Whether, at the tick of a late batch in this time, most of the window's or the last 10 s's records were late. After a long pause one batch can be."""
        def surplus(tick, span_ms):
            answers = (it["answer"] for it in self.acks[site] if 0 <= tick - it["answer"]["tick"] < span_ms // TICK_MS)
            return sum(it.get("late", 0) - it["accepted"] for it in answers)

        ticks = (ack["answer"]["tick"] for ack in self.acks[site] if ack["answer"].get("late") and start <= ack["at"] <= end)
        return any(surplus(tick, span_ms) > 0 for tick in ticks for span_ms in (self.window_ms, 10_000))

    def sums(self, tick, sites):
        return self.oracle.sums(sites, tick, self.window_ms // TICK_MS)

    def steady_status(self, rule, first_tick):
        """The true status, if it is the same from this tick until 3 s after its end."""
        ticks = range(first_tick, int(self.stalls.after((first_tick + 1) * TICK_MS, PROMISE_MS) // TICK_MS))
        statuses = {self.statuses[rule].get(tick) for tick in ticks}
        return statuses.pop() if len(statuses) == 1 else None

    def outages(self, role, start, end):
        return [o for o in self.record["outage"] if o["role"] == role and o["began"] <= end and o["back"] >= start]

    def may_have_failed_over(self, start, end):
        """A leader also gives way when the machine stalls."""
        return bool(self.outages("coordinator", start, end) or self.outages("etcd", start, end) or self.stalls.within(start, end))

    @cached_property
    def takeovers(self):
        """When each term after the first had its first change."""
        statuses = sorted((event["status"] for event in self.record["event"]), key=lambda it: it["epoch"])
        return [next(of_term)["changed_at_unix_ms"] for _, of_term in itertools.groupby(statuses, lambda it: it["epoch"] // EPOCHS_PER_TERM)][1:]

    def losses(self, start, end):
        """Outages whose lost records may be in the window."""
        outages = self.outages("site", start - self.window_ms - PROMISE_MS, end)
        return [outage for outage in outages if outage["disk"] != "kept" and self.noticed(outage) + self.window_ms >= start]

    def noticed(self, loss):
        """A site learns of an empty disk within a second or so. It has learnt of an old one once its log has a new id."""
        renamed = self.renamings.get((loss["node"], loss["back"]), 0)
        return max(loss["back"] + 1000, min(renamed + TICK_MS, loss["back"] + PROMISE_MS))

    @cached_property
    def renamings(self):
        """For each return on an old disk, when the site last answered with the id that the disk had."""
        times = {}
        for loss in self.record["outage"]:
            if loss["role"] == "site" and loss["disk"] == "old":
                before = {ack["answer"]["log"] for ack in self.acks[loss["node"]] if ack["at"] < loss["down"]}
                times[loss["node"], loss["back"]] = max((ack["at"] for ack in self.acks[loss["node"]] if ack["answer"]["log"] in before), default=0)
        return times

    def lost_input(self, start, end):
        return {loss["node"] for loss in self.losses(start, end)}

    def store_losses(self, start, end):
        outages = self.outages("etcd", start, end) + self.outages("coordinator", start, end)
        return [outage for outage in outages if outage["disk"] != "kept"]

    def lost_store(self, start, end):
        return bool(self.store_losses(start, end))

    @cached_property
    def lacks(self):
        return lost_edits.lacks(self.record)

    def lacks_an_edit(self, start, end):
        """Whether the store surely did, for all of this time."""
        return any(lack.up <= start and end < lack.asked for lack in self.lacks)

    def may_lack_an_edit(self, start, end):
        return any(lack.began <= end and start <= lack.mended for lack in self.lacks)

    def fleet_is_whole(self, start, end, sites=None):
        troubled = {outage["node"] for outage in self.outages("site", start, end)} | self.lost_input(start, end)
        return start >= self.began and not (troubled if sites is None else troubled & sites)

    def is_in_maintenance(self, site, start, end):
        return any(each["site"] == site and each["granted"] <= start and end < each["until"] - SKEW_MS for each in self.record["maintenance"])

    def may_be_in_maintenance(self, site, start, end):
        return any(each["site"] == site and each["asked"] <= end and start <= each["until_at_most"] + SKEW_MS for each in self.record["maintenance"])

    def may_be_excluded(self, site, start, end):
        return self.may_be_in_maintenance(site, start, end) and (not self.fleet_is_whole(start, end, {site}) or bool(self.stalls.within(start, end)))

    def stragglers(self):
        """Each spell in which one site is surely missing: its outage, and the ticks that begin 3 s with all others up."""
        for outage in self.outages("site", self.began, self.ended):
            start, end = outage["down"] + self.lease_ms + SKEW_MS, outage["up"] - PROMISE_MS
            if self.may_be_in_maintenance(outage["node"], start, end):
                continue
            if self.outages("site", start, outage["up"]) == [outage] and not self.lost_input(start, outage["up"]):
                yield outage, range(int(start / TICK_MS), int(end / TICK_MS) - 1)

    def was_refusing(self, start, end):
        """The webhook's receiver, whose sender may then wait 2 s before it tries again."""
        return any(refusal["began"] <= end and start <= refusal["ended"] + 2000 for refusal in self.record["refusal"])

    def webhook_is_held_up(self, start, end):
        """Pages come one at a time, so in a storm one may still wait its turn. Three plain rules make no storm."""
        later = self.pages[bisect.bisect(self.pages, (start,)) : bisect.bisect(self.pages, (end + PROMISE_MS,))]
        ahead = sum(made <= start for _, made in later)
        return self.was_refusing(start, end) or bool(self.option_rules) and ahead >= STORM_PAGES

    @cached_property
    def pages(self):
        """When each came, and when it was called for."""
        alerts = ((page["at"], page["page"]["alert"]) for page in self.record["page"])
        return sorted((at, alert["ends_at_unix_ms"] or alert["starts_at_unix_ms"]) for at, alert in alerts)

    def coordinators_can_work(self, start, end):
        """Within the timing model: a lone one is up, or at most one of three and one member of etcd is lost."""
        may_lose = 0 if self.record.setup["coordinators"] == 1 else 1
        lost = ({outage["node"] for outage in self.outages(role, start, end)} for role in ("coordinator", "etcd"))
        return all(len(nodes) <= may_lose for nodes in lost)
