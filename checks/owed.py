"""What was true in a trial of operations.py, from the acknowledgements alone, and what was owed at each tick."""

import functools
import itertools
from collections import defaultdict

from customers import COHORTS, LEASE_S, MAX_GROUPS, RULES, WINDOW_S
from judge_groups import BEAT, DEADLINE, tick_at, ticks_in
from oracle import Oracle
from record import PROMISE_MS
from verdicts import due_ticks, longest_wait

LEASE = 10 * LEASE_S


def span(deed, before=0, after=DEADLINE):
    return tick_at(deed["began"]) - before, tick_at(deed.get("back") or deed["at"]) + 1 + after


class History:
    """The sums of each cohort at each site, and what was done to the fleet. Durations are in ticks."""

    def __init__(self, record):
        self.begin, self.end = (tick_at(record[kind][0]["at"]) for kind in ("begin", "end"))
        self.deeds, self.first_regions = defaultdict(list), record.setup["regions"]
        for deed in record["deed"]:
            self.deeds[deed["what"]].append(deed)
        self.site_outages = [outage for outage in record["outage"] if outage["role"] == "site"]
        self.coordinator_outages = [outage for outage in record["outage"] if outage["role"] == "coordinator"]
        self.batches, counted = defaultdict(list), []
        for ack in sorted(record["ack"], key=lambda ack: ack["answer"]["position"]):
            self.batches[ack["site"]].append(ack["answer"])
            for cohort, (size, count, errors) in ack["shapes"].items():
                for key, sums in ((cohort, (count, errors, 0)), ("all", (0, 0, size * count * ack["weight"]))):
                    counted.append(((key, ack["site"]), ack["answer"]["tick"], sums))
        self.oracle = Oracle(3, counted)
        self.sums, self.regions = functools.cache(self.sums), functools.cache(self.regions)
        self.alert = functools.cache(lambda rule, group: Alert(self, rule, group))

    def sums(self, cohort, site, tick, window):
        return self.oracle.sums([(cohort, site)], tick, window)

    def regions(self, tick, margin):
        """The regions that each site may be counted in. None stands for no member."""
        regions = {site: {self.first_regions.get(site)} for site in self.batches}
        for deed in self.deeds["membership"]:
            first, last = span(deed, margin)
            if tick >= first:
                regions[deed["site"]] = {deed["region"]} | (regions[deed["site"]] if tick <= last else set())
        return regions

    def during(self, *kinds, after=DEADLINE):
        return ticks_in(span(deed, after=after) for kind in kinds for deed in self.deeds[kind])


class Alert:
    """One rule, or one group of it."""

    def __init__(self, history, name, group):
        self.history, self.name, self.group, self.rule = history, name, group, RULES[name]
        is_keyed = self.rule.get("by") == ["customer"]
        self.cohort = group.split("-")[0] if is_keyed else self.rule.get("origin", "all")
        self.region, self.window = None if is_keyed else group, 10 * self.rule.get("window", WINDOW_S)
        self.edits = [edit for edit in history.deeds["edit"] if edit["rule"] == name or edit["rule"] is None and self.rule.keys() & {"origin", "where"}]
        self.settings, self.sides = functools.cache(self.settings), functools.cache(self.sides)
        self.is_known = self.cohort in COHORTS or not is_keyed

        outages = ticks_in(map(span, history.site_outages))
        edits = ticks_in(map(span, self.edits))
        # A store that is lost takes the waits with it, so what is across may be UNCERTAIN until `for` is over again.
        self.lost_waits = history.during("lost store", after=self.wait(history.end) + self.grace(history.end))
        self.may_be_old = outages | edits | history.during("membership")
        self.may_be_late = self.may_be_old | history.during("blackout") | self.lost_waits
        self.may_be_uncertain = self.may_be_late | history.during("label") | (self.without_room() if is_keyed and "origin" not in self.rule else set())
        self.breaks = history.during("blackout", "lost store", "membership", "label", after=0)
        self.breaks |= ticks_in(span(edit, after=0) for edit in self.edits if {"above", "for"} & edit["settings"].keys())
        self.stalls = ticks_in(span(deed, after=0) for deed in history.site_outages + self.edits)

    def without_room(self):
        """The ticks at which a key may be unwatched, because it came back to some site's window during a flood of more keys than a table holds, or just before."""
        arrivals = (self.history.oracle.ticks[self.cohort, site] for site in self.history.batches)
        returns = [tick for ticks in arrivals for before, tick in itertools.pairwise(ticks) if tick - before >= self.window]
        floods, news = [span(flood, after=self.window) for flood in self.history.deeds["flood"] if flood["size"] >= MAX_GROUPS], LEASE + DEADLINE
        return ticks_in((max(tick, first), last + self.window + news) for first, last in floods for tick in returns if first - news <= tick <= last)

    def settings(self, key, tick):
        """Each value of a setting that the tick may have been judged by."""
        values = {self.rule.get(key, 0)}
        for edit in self.edits:
            first, last = span(edit, 2 * LEASE)
            if key in edit["settings"] and tick >= first:
                values = {edit["settings"][key]} | (values if tick <= last else set())
        return values

    def wait(self, tick):
        return 10 * max(self.settings("for", tick))

    def grace(self, tick):
        return 2 * LEASE if self.wait(tick) >= LEASE else DEADLINE

    def members(self, tick):
        """The sites that surely count, and those that may."""
        wanted = {self.region} if self.region else {"eu", "us"}
        regions = self.history.regions(tick, 2 * LEASE).items()
        return {site for site, its in regions if its <= wanted}, {site for site, its in regions if its & wanted}

    def value(self, tick, sites):
        count, errors, weight = map(sum, zip((0, 0, 0), *(self.history.sums(self.cohort, site, tick, self.window) for site in sites)))
        return {"count()": count, "sum(bytes)": weight, "mean(status >= 500)": errors / count if count else None}[self.rule["value"]]

    def sides_of(self, value, tick):
        if "below" in self.rule:
            return {value < self.rule["below"]}
        return {value is not None and value > limit for limit in self.settings("above", tick)}

    def sides(self, tick):
        """Whether it is across, in every finding that a leader may have made over at least one site."""
        sure, possible = self.members(tick)
        for outage in self.history.site_outages:
            first, last = span(outage, self.grace(tick))
            sure -= {outage["node"]} if first <= tick <= last else set()
        extras = (some for size in range(len(possible - sure) + 1) for some in itertools.combinations(possible - sure, size))
        return {side for some in extras if sure or some for side in self.sides_of(self.value(tick, sure.union(some)), tick)}

    def due(self, is_across, excused):
        """The ticks from when that side is due, for as long as it surely lasts."""

        def lasts(tick: int) -> bool:
            return self.sides(tick) == {is_across}

        def waits(tick: int, since: int | None) -> bool:
            # A wait goes on through a restart or an edit if it had surely been seen to begin.
            is_broken = tick in self.breaks or tick in self.stalls and not (since and since + self.grace(tick) < tick)
            return lasts(tick) and not (is_broken and self.wait(tick))

        return due_ticks(range(self.history.begin, self.history.end), waits, lasts, lambda tick: self.wait(tick) * is_across + self.grace(tick), excused)

    @functools.cached_property
    def not_safe(self):
        return self.due(True, self.may_be_old)

    @functools.cached_property
    def not_firing(self):
        return self.due(False, self.may_be_old)

    @functools.cached_property
    def owed(self):
        """The spans in which an alert or a partial finding must be open, and those in which none may be."""
        owed = dict.fromkeys(self.due(True, self.may_be_late) - self.may_be_late, True)
        owed |= dict.fromkeys(self.due(False, self.may_be_uncertain) - self.may_be_uncertain, False)
        return owed

    def may_have_been_back(self, after, through):
        return any(False in self.sides(tick) for tick in range(after + 1, through + 1))

    def forgotten(self, before):
        """The spans of time whose pages nobody can resolve: no store or coordinator remembers them, and they were over too soon to fire anew."""
        spans, history = [], self.history
        for loss in (it for it in history.deeds["lost store"] if it["began"] < before):
            is_cold = any(loss["began"] <= it["began"] <= loss["at"] for it in history.coordinator_outages)
            if is_cold and self.may_have_been_back(*span(loss, DEADLINE, self.wait(history.end) + self.grace(history.end))):
                spans.append((max((it["began"] - PROMISE_MS for it in history.deeds["backup"]), default=0), loss["began"]))
        return spans

    def may_have_waited(self, cut):
        """A dip between two looks does not restart a wait."""
        gap = LEASE if self.wait(cut) >= LEASE or cut in self.may_be_late else BEAT
        first = cut - longest_wait(cut, self.history.begin, gap, lambda tick: True in self.sides(tick))
        shortest = min(min(self.settings("for", tick)) for tick in range(first, cut + 1))
        return True in self.sides(cut) and cut - first >= 10 * shortest
