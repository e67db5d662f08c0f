"""What the rules of docs/paging.md give while a site is unseen, or has a hole.

A record has every site's true sums. It does not show which report of a site the leader had last, nor the very tick at which a hole
began and closed. A *reading* fixes those, within what the record does show, and the rules then give one seen and one filled value.
"""

import dataclasses
import itertools
from collections.abc import Iterator
from typing import Any, NamedTuple

import options
import workload
from record import PROMISE_MS, TICK_MS

UNSEEN_FOR_MS = 120_000
# A longer one is a hole in input with no name, as a restart is: see docs/reference/sources.md.
LONGEST_PAUSE_MS = 2_000
# Rule 1: holes over this part of a window are long.
LONG = 0.1
# Rule 3: a new leader may have only the store's copy of the last words, which is up to this old.
STORED_WORDS_MS = 10_000
Outage = dict[str, Any]
Sums = list[Any]


class Lack(NamedTuple):
    """What an outage leaves to be filled in at one tick."""

    outage: Outage
    # Whether the cut has none of the site's records. Otherwise the site has a hole.
    is_away: bool


class Reading(NamedTuple):
    seen: Sums
    # A page opens if any is across. One that is open stays so while none is back.
    filled: list[Sums]


def sums_of(alert: Any, tick: int, sites: frozenset[str]) -> Sums:
    truth = alert.truth
    return list(truth.requests(sites, alert.customer).get(tick, (0, 0)) if alert.name in truth.option_rules else truth.sums(tick, sites))


def value_of(alert: Any, sums: Sums) -> Any:
    return alert.rule.value_of(*sums) if alert.name in alert.truth.option_rules else workload.value_of(alert.rule, sums)


def first_tick_unsettled(alert: Any, status: dict[str, Any], deadline: int) -> int:
    """From this tick to the status's cut, the true value over all sites has never been on the status's side for `deadline` ticks on end."""
    tick = cut = int(status["cut_tick"])
    first, is_held = cut - deadline, status["status"] == "SAFE"
    if alert.rule.recover_at is None:
        return first
    while tick >= max(first, status["incident"]["started_at_unix_ms"] // TICK_MS if is_held else 0):
        value = alert.value(tick)
        if options.is_beyond(alert.rule, value, is_firing=True) and (is_held or not options.is_beyond(alert.rule, value)):
            first = tick - deadline
        tick -= 1
    return first


def seen_again(truth: Any, outage: Outage) -> float:
    """The hole of a restart or a pause grows until the site's first batch."""
    first_batch = next((ack["at"] for ack in truth.acks[outage["node"]] if ack["at"] > outage["up"]), truth.ended)
    return float(max(outage["back"], first_batch))


def first_cut_without(alert: Any, outage: Outage) -> range:
    """The ticks that it may be of. The change that first lacks a site may still name a cut with it, and the next cut may be no news."""
    for status in (event["status"] for event in alert.events):
        is_lacking = outage["node"] in status["missing_sites"] + status["excluded_sites"]
        if is_lacking and status["cut_tick"] and outage["began"] <= status["changed_at_unix_ms"] <= outage["back"]:
            cut, left = status["cut_tick"], int(outage["began"]) // TICK_MS
            return range(cut, cut + 1) if cut >= left else range(left, status["changed_at_unix_ms"] // TICK_MS)
    return range(0)


def holes_of(truth: Any, outage: Outage) -> list[tuple[float, float]]:
    """The shortest and the longest that its hole can be. A killed site knows only its last batch, and an empty disk has no past."""
    last_batch = max((ack["sent"] for ack in truth.acks[outage["node"]] if ack["at"] < outage["began"]), default=0)
    began = max(last_batch, outage["began"] - truth.lease_ms) if outage["disk"] == "kept" else outage["began"] - truth.lease_ms
    return [(outage["down"] + TICK_MS, outage["up"] - TICK_MS), (began - TICK_MS, seen_again(truth, outage) + TICK_MS)]


def part_of_window(truth: Any, hole: tuple[float, float], tick: int) -> float:
    end = (tick + 1) * TICK_MS
    return float(max(0, min(end, hole[1]) - max(end - truth.window_ms, hole[0])) / truth.window_ms)


def lacks(alert: Any, tick: int, until_ms: float) -> Iterator[Lack]:
    """What only a page fills in at a tick that is cut by then: a site that is away on maintenance, and a hole."""
    truth, start = alert.truth, tick * TICK_MS
    span = (start - truth.window_ms - PROMISE_MS, until_ms)
    # To a site, a long stall of the machine is a pause like any other.
    stalls = [(began, ended) for began, ended in truth.stalls.within(*span) if ended - began > LONGEST_PAUSE_MS]
    pauses = [{"node": site, "how": "pause", "disk": "kept", "began": at, "down": at, "up": end, "back": end} for at, end in stalls for site in alert.sites]
    for it in truth.outages("site", *span) + pauses:
        if it["node"] not in alert.sites:
            continue
        if start <= min(it["back"], it["began"] + UNSEEN_FOR_MS) and truth.may_be_in_maintenance(it["node"], it["began"], it["down"]):
            yield Lack(it, is_away=True)
        is_brief_pause = it["how"].startswith("pause") and it["up"] - it["began"] <= LONGEST_PAUSE_MS
        leaves_a_hole = not it["how"].startswith("cut") and not is_brief_pause
        if it["up"] <= until_ms and leaves_a_hole and part_of_window(truth, holes_of(truth, it)[1], tick):
            yield Lack(it, is_away=False)


def absences(alert: Any, status: dict[str, Any]) -> Iterator[tuple[int, list[Lack]]]:
    """The ticks at which such outages can have kept the page of this status from following it, each with those.

    From the last of those, the page has its rule's own deadline to follow the status. It does not run while the value
    is between `recover_at` and the limit, where nothing fires or recovers.
    """
    cut, fires, changed_ms = status["cut_tick"], status["status"] != "SAFE", status["changed_at_unix_ms"]
    deadline_ms = alert.deadline_ms(fires=fires)
    judging_ms = deadline_ms - 1000 * (alert.rule.for_s if fires else alert.rule.keep_s)
    for tick in range(cut, first_tick_unsettled(alert, status, deadline_ms // TICK_MS) - 1, -1):
        # A tick is cut after it has ended. Its cut leaves out a site that has gone meanwhile, and has one that has returned.
        if lacking := list(lacks(alert, tick, changed_ms if tick == cut else min(changed_ms, (tick + 1) * TICK_MS + judging_ms))):
            yield tick, lacking


def has_stored_word(alert: Any, outage: Outage, tick: int) -> bool:
    """Rule 3: whether a leader with no mirror took over after the site's last report, and before the cut of this tick.

    A rule with customers has a mirror, if a standby has stayed up.
    """
    truth, began = alert.truth, outage["began"]
    times = [at for at in truth.takeovers if began - truth.lease_ms <= at <= (tick + 1) * TICK_MS + PROMISE_MS]
    return any(not (alert.customer and truth.coordinators_can_work(at - 2 * PROMISE_MS, at)) for at in times)


def ticks_of_words(alert: Any, tick: int, lacking: list[Lack]) -> range:
    """A site reports at least once in each lease."""
    first = min(it["began"] - alert.truth.lease_ms - STORED_WORDS_MS * has_stored_word(alert, it, tick) for it, _ in lacking)
    return range(int(first) // TICK_MS, int(max(it["down"] for it, _ in lacking)) // TICK_MS + 1)


def stand_ins(alert: Any, tick: int, lack: Lack, hole: tuple[float, float], word: Sums, counts_its_word: bool, is_open: bool) -> list[Sums]:
    """Rule 1: what the filled value adds for one site. If there are two, a page opens or ends by either."""
    if lack.is_away:
        return [word]
    truth, part = alert.truth, part_of_window(alert.truth, hole, tick)
    by_word = [round(part * it) for it in word]
    if lack.outage["disk"] != "kept" or tick * TICK_MS < hole[1] + truth.lease_ms or part == 1:
        return [by_word]
    is_low_total = alert.rule.side == "below" and alert.rule.value.startswith(("count(", "sum("))
    if is_low_total and part > LONG and tick * TICK_MS < hole[1] + UNSEEN_FOR_MS:
        return [by_word]
    own = sums_of(alert, tick, frozenset([lack.outage["node"]]))
    stretched = [round(it * part / (1 - part)) for it in own]
    if not counts_its_word or part <= LONG:
        return [stretched]
    has_too_few = alert.name in truth.option_rules and own[0] < (alert.rule.min_records if is_open else 1)
    return [by_word] if has_too_few else [stretched, by_word]


def word_counts(alert: Any, tick: int, outage: Outage, opened_ms: float | None) -> tuple[bool, bool]:
    """Whether a site that is back surely has a word that counts, and whether it may have.

    A page that is open must have been so as the leader last heard of it. Of a customer, or after a takeover, there may be no word.
    """
    if opened_ms is None:
        return False, True
    is_sure = opened_ms < outage["began"] - alert.truth.lease_ms and not alert.customer and not has_stored_word(alert, outage, tick)
    return is_sure, opened_ms <= outage["down"] + TICK_MS


def readings(alert: Any, tick: int, lacking: list[Lack], opened_ms: float | None) -> Iterator[Reading]:
    """Of a cut that lacks just these. `opened_ms` is when the alert's page opened, if one is open."""
    seen = sums_of(alert, tick, alert.sites - {it["node"] for it, is_away in lacking if is_away})
    if not lacking:
        yield Reading(seen, [seen])
        return
    holes = [holes_of(alert.truth, it) for it, _ in lacking]
    counts = [word_counts(alert, tick, it, opened_ms) for it, _ in lacking]
    for then, begins, ends, lax in itertools.product(ticks_of_words(alert, tick, lacking), (0, 1), (0, 1), (0, 1)):
        words = [sums_of(alert, then, frozenset([it["node"]])) for it, _ in lacking]
        each = zip(lacking, holes, words, counts)
        added = [stand_ins(alert, tick, lack, (hole[begins][0], hole[ends][1]), word, does[lax], opened_ms is not None) for lack, hole, word, does in each]
        yield Reading(seen, [[sum(parts) for parts in zip(seen, *(it[nth] for it in added))] for nth in (0, -1)])


def is_across(alert: Any, sums: Sums, is_open: bool) -> bool:
    """While a page is open, that is whatever is not back."""
    return bool(options.is_beyond(alert.rule, value_of(alert, sums), is_firing=is_open))


def is_filled_across(alert: Any, reading: Reading, is_open: bool) -> bool:
    return (all if is_open else any)(is_across(alert, it, is_open) for it in reading.filled)


def ticks_of_leaving(outage: Outage) -> range:
    return range(int(outage["began"]) // TICK_MS - 1, int(outage["down"]) // TICK_MS + 1)


def explains_a_crossing(alert: Any, tick: int, outage: Outage, others: frozenset[str]) -> bool:
    """Rule 3: the leader has no word of the site, and the others were across without it as it left, but not with it."""
    if not alert.customer and not has_stored_word(alert, outage, tick):
        return False
    left = ticks_of_leaving(outage)
    # Only a leader that took over as the site left cannot know how the others were then.
    cannot_know = has_stored_word(alert, outage, left.stop + alert.truth.lease_ms // TICK_MS)
    were_across = any(is_across(alert, sums_of(alert, it, others), False) for it in [*left, *(first_cut_without(alert, outage) if cannot_know else [])])
    return were_across and not all(is_across(alert, sums_of(alert, it, alert.sites), False) for it in left)


def took_the_failure(alert: Any, outage: Outage, others: frozenset[str]) -> bool:
    """Rule 6: as the site left, the others were back without it, and the value had been across within the page's deadline.

    A site that was failing itself is taken to go on failing, so for that one it is enough that the others were back at the first cut without it.
    """

    def was_failing(word: Sums, rest: Sums) -> bool:
        """No one site need reach the limit of a total. It fails if all would with as much, or if it takes the others across."""
        return is_across(alert, [len(alert.sites) * it for it in word], True) or is_across(alert, [a + b for a, b in zip(word, rest)], True)

    left = ticks_of_leaving(outage)
    lately = range(left.start - PROMISE_MS // TICK_MS, left.stop)
    words = [sums_of(alert, it, frozenset([outage["node"]])) for it in lately]
    first_cuts = [cut for cut in first_cut_without(alert, outage) if any(was_failing(word, sums_of(alert, cut, others)) for word in words)]
    were_back = not all(is_across(alert, sums_of(alert, it, others), True) for it in [*left, *first_cuts])
    return were_back and any(is_across(alert, sums_of(alert, it, alert.sites), True) for it in lately)


def is_short_of_records(alert: Any, seen: Sums, unseen: list[Outage], opened_ms: float) -> bool:
    """Rule 5: a customer's few records are failing, and a site that left during its page is unseen."""
    if not (alert.customer and any(it["down"] >= opened_ms - TICK_MS for it in unseen)):
        return False
    lax = dataclasses.replace(alert.rule, min_records=0)
    return bool(options.is_beyond(lax, lax.value_of(*seen), is_firing=True))


def pages_at(alert: Any, tick: int, lacking: list[Lack], opened_ms: float | None) -> set[bool]:
    """Whether the rules leave a page open after a cut that lacks these, under each reading."""
    is_open, given = opened_ms is not None, set()
    unseen = [it for it, is_away in lacking if is_away or tick * TICK_MS <= seen_again(alert.truth, it)]
    others = alert.sites - {it["node"] for it in unseen}
    for reading in readings(alert, tick, lacking, opened_ms):
        both = is_across(alert, reading.seen, is_open), is_filled_across(alert, reading, is_open)
        given.add(any(both) if is_open else all(both))
    if opened_ms is None:
        return given | ({False} if any(explains_a_crossing(alert, tick, it, others) for it in unseen) else set())
    is_held = is_short_of_records(alert, reading.seen, unseen, opened_ms) or any(took_the_failure(alert, it, others) for it in unseen)
    return given | ({True} if is_held else set())


def lacks_lost_records(alert: Any, tick: int, losses: list[Outage], is_open: bool) -> bool:
    """Rule 1. The sums here count lost records, which a finding lacks. Both they and their site's last word are on the page's side."""
    words = [sums_of(alert, int(it["began"]) // TICK_MS - 1, frozenset([it["node"]])) for it in losses]
    others = sums_of(alert, tick, alert.sites - {it["node"] for it in losses})
    both = sums_of(alert, tick, alert.sites), [sum(parts) for parts in zip(others, *words)]
    return bool(losses) and all(is_across(alert, it, is_open) == is_open for it in both)


def explain_the_page(alert: Any, status: dict[str, Any]) -> bool:
    """Whether, at a tick of `absences`, the seen value was on the status's side and the rules left the page on the other."""
    is_open = status["status"] == "SAFE"
    opened_ms = status["incident"]["started_at_unix_ms"] if is_open else None
    for tick, lacking in absences(alert, status):
        losses = [it for it, _ in lacking if it["disk"] != "kept"]
        if tick == status["cut_tick"] and status.get("reason_code") == "lost_input" and lacks_lost_records(alert, tick, losses, is_open):
            return True
        # The cut may be from before a site on maintenance had been heard again, or from after.
        for away in {frozenset(it["node"] for it, is_away in lacking if is_away), frozenset()}:
            own = [it for it in lacking if it.is_away == (it.outage["node"] in away)]
            if is_across(alert, sums_of(alert, tick, alert.sites - away), is_open) != is_open and is_open in pages_at(alert, tick, own, opened_ms):
                return True
    return False


def turns(alert: Any, status: dict[str, Any], opened_ms: float | None) -> set[bool] | None:
    """The same as `pages_at`, for the cut of a change that opens or ends a page. None if the record cannot tell.

    It cannot where the leader may have no word or has dropped one, and where the cut lacks records that were acknowledged.
    """
    truth, tick, changed_ms = alert.truth, status["cut_tick"], status["changed_at_unix_ms"]
    away = set(status["missing_sites"] + status["excluded_sites"]) & alert.sites
    lacking = [it for it in lacks(alert, tick, changed_ms) if not it.is_away and it.outage["node"] not in away]
    lacking += [Lack(it, is_away=True) for it in truth.outages("site", tick * TICK_MS - PROMISE_MS, changed_ms) if it["node"] in away]
    is_unknown = any(it["how"] == "duplicate" or has_stored_word(alert, it, tick) for it, _ in lacking) or truth.lost_input(tick * TICK_MS, changed_ms)
    if alert.customer or is_unknown or not lacking or sorted(away) != sorted(it["node"] for it, is_away in lacking if is_away):
        return None
    return pages_at(alert, tick, lacking, opened_ms)


def is_held_in_time(alert: Any, status: dict[str, Any], until_ms: float) -> bool:
    """Rule 7, of a SAFE that was the last change until then: its page is held or over once the seen value has been back for a lease."""
    truth, since_ms = alert.truth, status["changed_at_unix_ms"]
    due_ms = since_ms + truth.lease_ms + alert.deadline_ms(fires=False) - alert.rule.keep_s * 1000
    # Rule 5: records that are too few for a value are not back if they are across.
    lax = dataclasses.replace(alert.rule, min_records=0) if alert.name in truth.option_rules else None
    at_hand = alert.sites - set(status["excluded_sites"])

    def is_back_at(tick: int) -> bool:
        are_failing = lax and options.is_beyond(lax, lax.value_of(*sums_of(alert, tick, at_hand)), is_firing=True)
        return bool(alert.calls_for(False, tick, at_hand) and not are_failing)

    is_back = all(map(is_back_at, range(status["cut_tick"], due_ms // TICK_MS + 1)))
    # A takeover starts the lease again.
    is_undisturbed = not truth.may_have_failed_over(since_ms, due_ms)
    return bool(status["incident"]["phase"] == "held" or until_ms <= due_ms or not is_back or not is_undisturbed)
