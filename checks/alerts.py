"""One alert of a record, that is a rule or one of its groups: what was true of it, and what clients were told."""

import bisect
import itertools
from functools import cached_property

import options
import workload
from record import TICK_MS
from unseen import sums_of, value_of
from verdicts import Heard


def group_of(status):
    return tuple(sorted((status.get("group") or {}).items()))


def open_incident(status):
    """Its id, as a page's label has it."""
    incident = status.get("incident")
    return str(incident["id"]) if incident and incident["state"] == "open" else None


def owed_pages(events):
    """Each event that opens or ends an incident, with the event before it, that incident, and whether it fires."""
    for before, event in zip([None, *events], events):
        old, new = before and open_incident(before["status"]), open_incident(event["status"])
        yield from ((before or event, event, incident, fires) for incident, fires in ((new, True), (old, False)) if incident and old != new)


def partial_is_across(status):
    return bool((status.get("partial") or {}).get("across"))


class Alert:
    def __init__(self, truth, name, group):
        self.truth, self.name, self.group, self.rule = truth, name, group, truth.rule_named(name)
        self.customer, region = dict(group).get("customer"), dict(group).get("site.region", self.rule.region)
        self.sites = frozenset(site for site in truth.sites if region in (None, truth.regions.get(site)))
        if "site.region" in self.rule.by:
            self.sites &= frozenset(truth.regions)
        # The status of a grouped rule itself sums up its groups, and has no value.
        self.is_summary = bool(self.rule.by) and not group
        self.spells = {}

    def __str__(self):
        return self.name + (str(dict(self.group)) if self.group else "")

    def value(self, tick, sites=None):
        sites = self.sites if sites is None else sites
        if self.name not in self.truth.option_rules:
            return workload.value_of(self.rule, self.truth.sums(tick, sites))
        return self.rule.value_of(*self.truth.requests(sites, self.customer).get(tick, (0, 0)))

    def value_of_bodies(self, bodies):
        if self.name not in self.truth.option_rules:
            return workload.value_of(self.rule, workload.total(body["sums"] for body in bodies))
        counts = [count for body in bodies for name, count in body["requests"].items() if self.customer in (None, name)]
        return self.rule.value_of(sum(count[0] for count in counts), sum(count[1] for count in counts))

    def calls_for(self, fires, tick, sites=None):
        """Whether the value at this tick is across the limit, or else back from `recover_at`."""
        value = self.value(tick, sites)
        is_known = tick >= self.truth.first_tick_of(self.customer) and (value is not None or bool(self.group))
        return is_known and options.is_beyond(self.rule, value, is_firing=not fires) == fires

    def spell_ends(self, fires, sites=None):
        """For each tick that calls for that side, the last tick of its unbroken spell."""
        if (fires, sites) not in self.spells:
            ends = self.spells[fires, sites] = {}
            for tick in reversed(self.truth.ticks):
                if self.calls_for(fires, tick, sites):
                    ends[tick] = ends.get(tick + 1, tick)
        return self.spells[fires, sites]

    def key_losses(self, start, end):
        """Lost disks that may have held a silent key which would still be remembered, if silence fires this alert."""
        fires_when_silent = self.name in self.truth.option_rules and "customer" in self.rule.by and options.is_beyond(self.rule, self.rule.value_of(0, 0))
        losses = self.truth.losses(start - options.FORGET_AFTER_MS, end) if fires_when_silent else []
        return [loss for loss in losses if loss["node"] in self.sites]

    def is_certain_enough(self, status, start, end):
        """Whether it is SAFE or FIRING, or UNCERTAIN only for such a loss, or for a site whose records were mostly late."""
        return status["status"] != "UNCERTAIN" or self.is_rightly_blind(status, start, end) or status["reason_code"] == "lost_input" and bool(self.key_losses(start, end))

    def is_rightly_blind(self, status, start, end):
        """Such a status stands in for SAFE, and may do so for a lease and 3 s after the records were late."""
        is_blind = status["status"] == "UNCERTAIN" and status["reason_code"] == "late_records"
        return is_blind and any(self.truth.was_mostly_late(site, start - self.truth.lease_ms, end) for site in self.sites)

    def deadline_ms(self, fires):
        return options.deadline_ms(self.rule, self.truth.lease_ms, fires)

    def debts(self, fires, sites=None):
        """Each span of time that begins as a tick ends, and for which the value stays on that side up to the deadline."""
        for tick, last in self.spell_ends(fires, sites).items():
            end = self.truth.stalls.after((tick + 1) * TICK_MS, self.deadline_ms(fires))
            if (last + 1) * TICK_MS >= end:
                yield (tick + 1) * TICK_MS, end

    def is_owed(self, fires, sent, at):
        """Whether an answer that was asked for and given at these times had to show that side."""
        start = self.truth.stalls.before(sent, self.deadline_ms(fires)) - TICK_MS
        if self.spell_ends(fires).get(int(start / TICK_MS), 0) < int(at / TICK_MS):
            return False
        # Coordinators that cannot work may answer 503, but never with an old status. Only a wait may have started again.
        waits = self.rule.for_s if fires else self.rule.keep_s
        return self.truth.fleet_is_whole(start, at, self.sites) and (not waits or self.truth.coordinators_can_work(start, at))

    @cached_property
    def events(self):
        return self.truth.first_events.get((self.name, self.group), [])

    @cached_property
    def heard(self):
        return Heard({"status": "SAFE" if self.customer else "UNCERTAIN", "reason_code": None}, ((event["at"], event["status"]) for event in self.events))

    def wait_ms(self, start, is_due):
        return self.heard.wait_ms(start, is_due)

    def statuses_before(self, epoch):
        """Newest first."""
        return (event["status"] for event in reversed(self.events) if event["status"]["epoch"] < epoch)

    def was_firing_before(self, epoch):
        """A partial finding may open an incident, and end one."""
        for each in self.statuses_before(epoch):
            if each["status"] == "FIRING" or partial_is_across(each):
                return True
            if each["status"] == "SAFE" or (each.get("partial") or each["reason_code"] == "late_records") and each.get("incident") and not open_incident(each):
                break
        return False

    def has_recovered_unseen(self, status):
        """Whether the last finding before this one was partial and back, and truly so for `keep_firing_for`. Its page may have stayed open."""
        last = next((each for each in self.statuses_before(status["epoch"]) if each["status"] != "UNCERTAIN" or each.get("partial")), None)
        if not last or not last.get("partial") or partial_is_across(last):
            return False
        keep = self.rule.keep_s * 1000 // TICK_MS
        return any(self.spell_ends(False).get(tick - keep, 0) >= tick for tick in range(last["cut_tick"], status["cut_tick"]))

    def may_be_explained(self, outage, start, end):
        """Whether, at some tick in that time, the value is not across with what the absent site had in the lease before it left."""
        own = frozenset([outage["node"]])
        last = {tuple(sums_of(self, tick, own)) for tick in range(int(outage["began"] - self.truth.lease_ms) // TICK_MS, int(outage["down"]) // TICK_MS)}
        now = {tuple(sums_of(self, tick, self.sites - own)) for tick in range(int(start) // TICK_MS - 1, int(end) // TICK_MS)}
        return any(not options.is_beyond(self.rule, value_of(self, [a + b for a, b in zip(rest, word)])) for rest in now for word in last)
