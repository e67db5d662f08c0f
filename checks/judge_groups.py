"""Holds the record of groups.py against the promises. The truth is added up from the acknowledgements, at every tick."""

import bisect
import functools
import itertools
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from alerts import open_incident, owed_pages
from oracle import Oracle
from record import Record
from verdicts import Delivery, Heard, Verdicts, answers_come, due_ticks, is_exact, longest_wait, owed_spans
from verdicts import repeats_can_be_dropped, stream_epochs_rise, summary, webhook_epochs_rise

TICK_MS, DEADLINE, BEAT, MAX_KEY_BYTES = 100, 30, 15, 256


def tick_at(ms):
    """The last tick that had ended."""
    return int(ms) // TICK_MS - 1


def ticks_in(spans):
    return {tick for first, last in spans for tick in range(first, last + 1)}


class Truth:
    """What the sites acknowledged, and the faults. Durations are in ticks."""

    def __init__(self, record):
        self.plan, self.faults = record["plan"][0], record["fault"]
        self.lease, self.window = 10 * self.plan["lease"], 10 * self.plan["window"]
        self.begin, self.end = (tick_at(step["at"]) for step in record["step"])
        self.rules = {rule["name"]: rule for rule in self.plan["rules"]}
        self.cohorts = self.plan["cohorts"] | {it["cohort"]: it for it in record["cohort"]}
        self.oracle = Oracle(2, (((cohort, ack["site"]), ack["tick"], sums) for ack in record["ack"] for cohort, sums in ack["sums"].items()))
        self.arrivals = self.oracle.ticks
        for fault in self.faults:
            fault["first"], fault["last"] = tick_at(fault["began"]), tick_at(fault["at"]) + 1
        self.has_dropped_pages = bool(record["dropped"])
        self.blackouts = [fault for fault in self.faults if fault.get("is_total")]
        self.alert = functools.cache(lambda *which: Alert(self, *which))
        self.scope = functools.cache(lambda *which: Scope(self, *which))

    def alert_of(self, rule, group):
        return self.alert(rule, group["customer"].split("-")[0], group.get("site.region"))


class Scope:
    """What befell one rule's sites in one region, as sets of ticks."""

    def __init__(self, truth, name, region):
        rule = truth.rules[name]
        regions = {"eu", "us"} & {region or "eu", region or "us"} & ({"eu"} if "sites" in rule else {"eu", "us"})
        self.sites = frozenset(site for site in range(6) if ("eu", "us")[site % 2] in regions)
        self.wait, self.keep, self.memory = (10 * rule.get(key, 0) for key in ("for", "keep_firing_for", "forget_after"))
        self.is_slow = self.wait >= truth.lease
        self.grace = 2 * truth.lease if self.is_slow else DEADLINE
        self.outages = [fault for fault in truth.faults if fault.get("site") in self.sites]
        self.edits = [fault for fault in truth.faults if fault.get("rule") == name]
        self.away = {}
        for fault in self.outages:
            expired, lifted = fault["first"] + truth.lease + 4, tick_at(fault["began"] + 1000 * fault["seconds"])
            self.away |= {tick: fault for tick in range(expired, lifted)}
        self.missing = {tick: fault["site"] for tick, fault in self.away.items() if not fault["is_planned"]}
        self.excluded = {tick: fault["site"] for tick, fault in self.away.items() if fault["is_planned"]}

        def spans(faults, before=0, after=0):
            return ticks_in((fault["first"] - before, fault["last"] + after) for fault in faults)

        planned = [fault for fault in self.outages if fault["is_planned"]]
        # A fault of the first kind may break a wait. One of the second may not, while every finding is across.
        self.breaks = spans(truth.blackouts + planned + [it for it in self.edits if it["how"] == "limit"]) - self.excluded.keys() | spans(truth.blackouts)
        self.stalls = spans(self.outages + self.edits) - self.excluded.keys() | spans(self.edits)
        self.excused = ticks_in((tick, tick + DEADLINE) for tick in self.breaks | self.stalls)
        self.no_findings = spans(truth.blackouts + self.edits, 0, DEADLINE)
        self.near_fault = spans(truth.faults, DEADLINE + max(self.wait, self.keep), DEADLINE + max(self.wait, self.keep))
        self.may_lack = defaultdict(set)
        for fault in self.outages:
            for tick in range(fault["first"] - self.grace - self.wait * self.is_slow, fault["last"] + DEADLINE):
                self.may_lack[tick].add(fault["site"])
        # The keys fit again once the made-up ones are forgotten, and the excuse lasts as long again.
        floods, reach = [fault for fault in truth.faults if fault["what"] == "flood"], truth.window + self.memory
        self.floods = [(it["first"], it["last"] + 2 * reach + truth.lease + DEADLINE) for it in floods if not it["is_too_long"]]
        self.limits, self.may_be_limits = {}, defaultdict(set)
        edits = [it for it in self.edits if it["how"] == "limit"]
        for limit, before, after in zip([rule.get("above"), *(it["limit"] for it in edits)], [None, *edits], [*edits, None]):
            first, last = before["first"] if before else truth.begin - 400, after["last"] if after else truth.end + 100
            self.limits |= dict.fromkeys(range(first, last), limit)
            for tick in range(first - self.grace, last + DEADLINE):
                self.may_be_limits[tick].add(limit)


class Alert:
    """One cohort under one rule, in one region or in all."""

    def __init__(self, truth, name, cohort, region):
        self.truth, self.rule, self.cohort, self.scope = truth, truth.rules[name], cohort, truth.scope(name, region)
        self.is_too_long = truth.cohorts[cohort]["bytes"] > MAX_KEY_BYTES
        self.sites = self.scope.sites & set(truth.cohorts[cohort]["sites"])
        arrivals = [truth.arrivals[cohort, site] for site in truth.cohorts[cohort]["sites"]]
        entries = [tick for ticks in arrivals for before, tick in zip([0, *ticks], ticks) if tick - before >= truth.window]
        # A key that is across when it finds room is UNCERTAIN until its `for` is over.
        exposed = ((max(first, tick) - DEADLINE, last + self.scope.wait) for first, last in self.scope.floods for tick in entries if first - truth.lease - DEADLINE <= tick <= last)
        self.unwatched = ticks_in([(truth.begin, truth.end)] if self.is_too_long else exposed)
        self.sides, self.may = functools.cache(self.sides), functools.cache(self.may)

    def value(self, tick, without, more=(0, 0)):
        sums = [more, self.truth.oracle.sums(((self.cohort, site) for site in self.sites - without), tick, self.truth.window)]
        count, errors = sum(it[0] for it in sums), sum(it[1] for it in sums)
        return {"count()": count, "sum(status >= 500)": errors, "mean(status >= 500)": errors / count if count else None}[self.rule["value"]]

    def silence(self, tick, sites):
        """For how long the key has been out of the window."""
        arrivals = (self.truth.arrivals[self.cohort, site] for site in sites)
        return tick - self.truth.window - max((ticks[nth - 1] for ticks in arrivals if (nth := bisect.bisect(ticks, tick))), default=0)

    def sides(self, tick, without, limit):
        """Whether it is across, and whether it keeps firing, or both answers if either is right."""
        value = self.value(tick, without)
        if limit is None:
            # A slow rule's sites forget a key at a heartbeat.
            slacks = -2 - self.truth.lease * self.scope.is_slow, 2
            ages = (self.silence(tick, sites) + slack for sites in (self.sites, self.sites - without) for slack in slacks)
            return {(value == 0 and age < self.scope.memory,) * 2 for age in ages}
        return {(value is not None and value > limit, value is not None and value > self.rule.get("recover_at", limit))}

    def may_be_explained(self, tick):
        """Whether it is not across with what the missing site had in the lease before it left."""
        fault, limit = self.scope.away[tick], self.scope.limits[tick]
        last = {tuple(self.truth.oracle.sums([(self.cohort, fault["site"])], then, self.truth.window)) for then in range(fault["first"] - self.truth.lease, fault["first"] + 1)}
        values = (self.value(tick, {fault["site"]}, sums) for sums in last)
        return any(value != 0 if limit is None else value is None or value <= limit for value in values)

    def whole(self, tick):
        away = self.scope.excluded.get(tick)
        return self.sides(tick, frozenset([] if away is None else [away]), self.scope.limits[tick])

    def may(self, tick):
        """Every finding that a leader may have made."""
        lacking = self.scope.may_lack.get(tick, ())
        subsets = [frozenset(some) for size in range(len(lacking) + 1) for some in itertools.combinations(lacking, size)]
        return {side for without in subsets for limit in self.scope.may_be_limits[tick] for side in self.sides(tick, without, limit)}

    def due(self, begins, lasts, wait, breaks):
        """The ticks from when a change is due for as long as it must last."""
        scope = self.scope

        def sides_at(tick: int) -> set[tuple[bool, bool]]:
            return self.may(tick) if tick in scope.stalls else self.whole(tick)

        def is_so(test: Callable[[tuple[bool, bool]], bool], tick: int) -> bool:
            return tick not in breaks and tick not in scope.breaks and all(map(test, sides_at(tick)))

        def waits(tick: int, since: int | None) -> bool:
            has_begun = since is not None and since + scope.grace < tick
            return is_so(begins, tick) and (tick not in scope.stalls or has_begun and (True, True) in sides_at(tick))

        return due_ticks(range(self.truth.begin, self.truth.end), waits, functools.partial(is_so, lasts), lambda _: wait + scope.grace, scope.excused)

    @functools.cached_property
    def not_safe(self):
        """Watched or not. The news of a key that is too long may wait for a heartbeat."""
        due = self.due(lambda side: side[0], lambda side: side[1], self.scope.wait, ())
        return {tick for tick in due if tick - self.truth.lease in due} if self.is_too_long else due

    @functools.cached_property
    def not_firing(self):
        return self.due(lambda side: not side[1], lambda side: not side[0], self.scope.keep, self.unwatched)

    @functools.cached_property
    def owed(self):
        """The status that is owed at each tick. ACROSS and BACK are partial findings."""
        scope = self.scope
        firing = self.due(lambda side: side[0], lambda side: side[1], scope.wait, self.unwatched)
        owed = dict.fromkeys(firing - scope.excused, "FIRING") | dict.fromkeys(self.not_firing - scope.excused, "SAFE")
        for word, wait, holds in ("ACROSS", scope.wait, lambda side: side[0]), ("BACK", scope.keep, lambda side: not side[1]):
            length = 0
            for tick, site in sorted(scope.missing.items()):
                is_so = all(map(holds, self.sides(tick, frozenset([site]), scope.limits[tick]))) and tick not in self.unwatched and tick not in scope.no_findings
                is_so = is_so and not (word == "ACROSS" and self.may_be_explained(tick))
                length = (length * (tick - 1 in scope.missing) + 1) * is_so
                owed |= {tick: word} if length > wait + scope.grace else {}
        return owed

    @functools.cached_property
    def owed_spans(self):
        return list(owed_spans(range(self.truth.begin, self.truth.end), self.owed.get))

    def may_have_waited(self, cut, wait, counts):
        gap = self.truth.lease if self.scope.is_slow or cut in self.scope.near_fault else BEAT
        return longest_wait(cut, cut - wait - gap, gap, lambda tick: any(map(counts, self.may(tick)))) >= wait


def word_of(status):
    return status["status"] if not status.get("partial") else "ACROSS" if status["partial"]["across"] else "BACK"


def site_numbers(names):
    return frozenset(int(name.removeprefix("site-")) for name in names)


def changes_are_true(truth, groups):
    for alert, events in groups.values():
        for at, status in events:
            word, tick = word_of(status), status["cut_tick"]
            if word != "UNCERTAIN" and not (status.get("partial") and tick in alert.unwatched):
                told, value = (status.get("partial") or status)["value"], alert.value(tick, status["without"])
                is_equal = is_exact(told or 0, value or 0)
                sides = {side for limit in alert.scope.may_be_limits[tick] for side in alert.sides(tick, status["without"], limit)}
                is_side = word in ("SAFE", "BACK") and (alert.scope.wait or any(not across for across, _ in sides))
                is_side = is_side or word in ("FIRING", "ACROSS") and (alert.scope.keep or any(keeps for _, keeps in sides))
                yield at, not (is_equal and is_side) and f"the value was {value}: {status}"


def no_wait_is_cut_short(truth, groups):
    for alert, events in groups.values():
        has_paged = False
        for at, status in events:
            word, tick = word_of(status), status["cut_tick"]
            if word in ("FIRING", "ACROSS") and not has_paged and not (word == "ACROSS" and tick in alert.unwatched):
                yield at, not (alert.may_have_waited(tick, alert.scope.wait, lambda side: side[0]) and any(side[0] for side in alert.may(tick))) and f"too soon: {status}"
            has_ended = word == "SAFE" or word == "BACK" and not open_incident(status)
            if has_ended and has_paged:
                yield at, not (alert.may_have_waited(tick, alert.scope.keep, lambda side: not side[1]) and any(not side[1] for side in alert.may(tick))) and f"too soon: {status}"
            has_paged = word in ("FIRING", "ACROSS") or has_paged and not has_ended


def no_incident_ends_on_a_missing_site(truth, groups):
    """Findings that lack a site do not show that the value has been back for `keep_firing_for`."""
    for alert, events in groups.values():
        whole = [(at, status) for at, status in events if status["status"] != "UNCERTAIN"]
        for (_, before), (at, status) in itertools.pairwise(whole):
            if (before["status"], status["status"]) == ("FIRING", "SAFE") and alert.scope.keep:
                ticks, away = range(status["cut_tick"] - alert.scope.keep, status["cut_tick"]), [frozenset(), *(frozenset([it["site"]]) for it in alert.scope.outages if it["is_planned"])]
                is_across = [all(side[1] for without in away for limit in alert.scope.may_be_limits[tick] for side in alert.sides(tick, without, limit)) for tick in ticks]
                longest = max((len(list(run)) for is_so, run in itertools.groupby(is_across) if is_so), default=0)
                yield at, longest > max(DEADLINE, alert.truth.lease * alert.scope.is_slow) and f"it was across for {longest} ticks of its wait: {status}"


def the_stream_keeps_each_deadline(truth, groups):
    for which, (alert, events) in groups.items():
        heard = Heard("SAFE", ((at, word_of(status)) for at, status in events))
        for word, due, until in alert.owed_spans:
            yield heard.holds(f"{short(which)} {word}", {"BACK", "SAFE", "UNCERTAIN"} if word == "BACK" else {word}, due, until)


def short(which):
    return f"{which[0]} {which[1][:14]} {which[2] or ''}"


def incidents(events):
    """The pages that a group's changes call for, as docs/reference/pages.md has them: (when, incident, fires)."""
    return [(event["at"], incident, fires) for _, event, incident, fires in owed_pages([{"at": at, "status": status} for at, status in events])]


def by_alert(pages):
    told = defaultdict(list)
    for page in pages:
        if "customer" in (labels := page["labels"]) and labels["rule"] != "extra":
            told[labels["rule"], labels["customer"], labels.get("site_region")].append(page)
    return told


def the_webhook_hears_each_incident_once(truth, groups, pages):
    told, is_drained = by_alert(pages), not pages or tick_at(pages[-1]["at"]) < truth.end - DEADLINE
    if truth.has_dropped_pages:
        return
    for which in groups.keys() | told.keys():
        wanted = [(at, fires) for at, _, fires in incidents(groups.get(which, (None, []))[1])]
        got = [next(same) for _, same in itertools.groupby(told.get(which, []), lambda page: page["id"])]
        again = [b for a, b in itertools.pairwise(got) if a["fires"] and b["fires"] and any(it["began"] < b["at"] < it["at"] + 60_000 for it in truth.blackouts)]
        got = [(page["at"], page["fires"]) for page in got if page not in again]
        for want, have in itertools.zip_longest(wanted, got):
            is_kept = want and (have[1] == want[1] and have[0] > want[0] - 3000 if have else not is_drained or tick_at(want[0]) > truth.end - DEADLINE)
            yield (want or have)[0], not is_kept and f"{short(which)}: {spell(truth, wanted)} was called for, and {spell(truth, got)} came"
            if not is_kept:
                break


def spell(truth, pages):
    return [f"{'+' if fires else '-'}{(tick_at(at) - truth.begin) / 10}" for at, fires in pages]


def alertmanager_is_told_within_3_s(truth, groups, turns):
    told = by_alert(turns)
    for which in groups.keys() | told.keys():
        sides = [(0, False), *((at, bool(open_incident(status))) for at, status in groups.get(which, (None, []))[1])]
        wanted = [side for before, side in itertools.pairwise(sides) if side[1] != before[1]]
        got, states = [], {}
        for turn in told.get(which, []):
            states[turn["labels"].get("incident")] = turn["fires"]
            got.append((turn["at"], any(states.values())))
        for (since, fires), (until, _) in itertools.pairwise([(0, False), *wanted, (truth.end * TICK_MS + 3000, None)]):
            due = max([since, *(it["at"] for it in truth.blackouts if it["began"] < since + 3000)]) + 3000
            # The stand-in takes about 2,000 alerts a second, so it cannot time a flood's own.
            if due < until - 3000 and (wanted or got) and (which[1][0] != "j" or until > truth.end * TICK_MS > due + 20_000):
                due += 20_000 * (which[1][0] == "j")
                at, complaint = Heard(False, got).holds(f"{short(which)} {'open' if fires else 'over'}", [fires], due, until - 3000)
                yield max(at, truth.begin * TICK_MS), complaint


def order(record: dict[str, list[Any]]) -> Iterator[tuple[str, Verdicts]]:
    deliveries = [Delivery(*map(page.get, Delivery._fields)) for page in record["page"]]
    yield "the stream's epochs rise", stream_epochs_rise((it["at"], it["status"]["epoch"]) for it in record["event"])
    yield "the webhook's epochs rise", webhook_epochs_rise(deliveries)
    yield "a repeat can be dropped", repeats_can_be_dropped(deliveries)


def verdicts(record, truth):
    groups, covered = {}, {cut["epoch"]: cut["sites"] for cut in record["cut"]}
    for event in record["event"]:
        if (status := event["status"]).get("group") and status["rule"] in truth.rules:
            status["without"] = site_numbers(status["missing_sites"] + status["excluded_sites"])
            if (sites := covered.get(status["epoch"])) is not None:
                status["without"] = frozenset(range(6)) - site_numbers(sites)
            which = status["rule"], status["group"]["customer"], status["group"].get("site.region")
            groups.setdefault(which, (truth.alert_of(status["rule"], status["group"]), []))[1].append((event["at"], status))
    mentioned = defaultdict(int)
    for alert, _ in groups.values():
        mentioned[alert] += 1
    for (name, rule), (cohort, shape) in itertools.product(truth.rules.items(), truth.plan["cohorts"].items()):
        for region in ("eu", "us") if "site.region" in rule["by"] else (None,):
            if mentioned[alert := truth.alert(name, cohort, region)] < shape["size"] and alert.scope.sites:
                groups[name, f"{cohort}-unmentioned", region] = alert, []

    yield "a change is true at its cut", changes_are_true(truth, groups)
    yield "no wait is cut short", no_wait_is_cut_short(truth, groups)
    yield "no incident ends on a missing site", no_incident_ends_on_a_missing_site(truth, groups)
    yield "the stream keeps each group's deadline", the_stream_keeps_each_deadline(truth, groups)
    yield from order(record)

    answers = [poll for poll in record["poll"] if poll["code"] == 200 and truth.begin < tick_at(poll["sent"]) and tick_at(poll["at"]) < truth.end]
    polls = [(truth.alert_of(poll["rule"], poll["group"]), poll, range(tick_at(poll["sent"]), tick_at(poll["at"]) + 2)) for poll in answers if poll["group"]]
    polls = [it for it in polls if it[0].scope.sites]

    def holds(applies, test):
        for alert, poll, ticks in polls:
            if all(applies(alert, tick) for tick in ticks):
                yield poll["at"], not test(alert, word_of(poll["status"]), ticks[0]) and f"{alert.owed.get(ticks[0])} was owed: {poll['status']}"

    yield "no old SAFE is served", holds(lambda alert, tick: tick in alert.not_safe, lambda _, word, __: word != "SAFE")
    yield "no old FIRING is served", holds(lambda alert, tick: tick in alert.not_firing, lambda _, word, __: word != "FIRING")
    yield "a site past its lease means UNCERTAIN", holds(lambda alert, tick: tick in alert.scope.missing, lambda _, word, __: word not in ("SAFE", "FIRING"))
    yield "a partial finding is served in time", holds(lambda alert, tick: alert.owed.get(tick) == "ACROSS", lambda _, word, __: word == "ACROSS")
    yield "a healthy group is never UNCERTAIN", holds(lambda alert, tick: tick not in alert.scope.excused and tick not in alert.unwatched, lambda _, word, __: word in ("SAFE", "FIRING"))
    for name, rule in truth.rules.items():
        rule["not_safe"] = set().union(*(alert.not_safe for alert, _ in {id(it[0]): it for it in groups.values()}.values() if alert.rule is rule))
    own = [poll for poll in answers if not poll["group"] and {tick_at(poll["sent"]), tick_at(poll["at"]) + 1} <= truth.rules[poll["rule"]]["not_safe"]]
    yield "a rule is not SAFE while a group fires", ((poll["at"], poll["status"]["status"] == "SAFE" and str(poll["status"])) for poll in own)
    is_dark = lambda start, end: any(it["began"] < end and start < it["at"] for it in truth.blackouts)
    yield "some replica answers in any 3 s", answers_come((poll["at"] for poll in answers), is_dark)
    yield "the webhook hears of each incident once", the_webhook_hears_each_incident_once(truth, groups, record["page"])
    yield "Alertmanager is told within 3 s", alertmanager_is_told_within_3_s(truth, groups, record["alertmanager_turn"])


def read(out):
    record = Record.of_logs(out).entries
    # A receiver that is 50,000 incidents behind gets a summary of those that are over, so the rest follow no change one by one.
    record["dropped"] = [path for path in out.glob("coordinator*.log") if "a receiver is far behind" in path.read_text()]
    for kind in "event", "page", "alertmanager_turn":
        record[kind] = [entry for entry in record[kind] if entry["at"] < record["step"][-1]["at"]]
    return record


def judge(out):
    truth, broken = Truth(record := read(out)), 0
    kinds = {what: sum(fault["what"] == what for fault in truth.faults) for what in ("coordinator", "site", "edit", "flood")}
    print(f"{sum(ack['records'] for ack in record['ack']):,} records, {len(record['event']):,} events, {len(record['page']):,} pages, {kinds}")
    print(f"lease {truth.plan['lease']} s, window {truth.plan['window']} s, {truth.plan['coordinators']} coordinators, worst stall {max([0, *(it['ms'] for it in record['stall'])]):.0f} ms")

    def explain(at: float) -> str:
        near = [f"{it['what']} {it.get('site', it.get('rule') or '')}{' planned' * it.get('is_planned', 0)} {it['how']} {(it['began'] - at) / 1000:+.1f}..{(it['at'] - at) / 1000:+.1f}" for it in truth.faults if it["began"] - 3000 < at < it["at"] + 15_000]
        near += [f"a stall of {it['ms']:.0f} ms" for it in record["stall"] if abs(it["at"] - at) < 4000 and it["ms"] > 500]
        return f"at {(tick_at(at) - truth.begin) / 10} s, near {near}"

    for promise, checks in verdicts(record, truth):
        lines, complaints = summary(promise, ((at, it and re.sub("[0-9a-f]{30,}", "", it)) for at, it in checks), explain, 10_000)
        print(*lines, sep="\n")
        broken += bool(complaints)
    return 1 if broken else 0
