"""When a page may part from its status, by the rules of docs/paging.md.

A status leaves out a site on maintenance, and the records that a site missed while it restarted or was paused. A page fills both in.
"""

import dataclasses
from collections.abc import Iterator
from typing import Any

import options
import workload
from record import PROMISE_MS, TICK_MS

UNSEEN_FOR_MS = 120_000
# A longer one is a hole in input with no name, as a restart is: see docs/reference/sources.md.
LONGEST_PAUSE_MS = 2_000
Outage = dict[str, Any]


def sums_of(alert: Any, tick: int, sites: frozenset[str]) -> list[Any]:
    truth = alert.truth
    return list(truth.requests(sites, alert.customer).get(tick, (0, 0)) if alert.name in truth.option_rules else truth.sums(tick, sites))


def value_of(alert: Any, sums: list[Any]) -> Any:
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


def lacks(alert: Any, tick: int, until_ms: float) -> Iterator[tuple[Outage, bool, float]]:
    """Each outage that only a page fills in at a tick: whether its site is away on maintenance, and the largest part of the window that it lacks."""
    truth, start = alert.truth, tick * TICK_MS
    for it in truth.outages("site", start - truth.window_ms - PROMISE_MS, until_ms):
        if it["node"] not in alert.sites:
            continue
        if start <= min(it["back"], it["began"] + UNSEEN_FOR_MS) and truth.may_be_in_maintenance(it["node"], it["began"], it["down"]):
            yield it, True, 1
        is_brief_pause = it["how"].startswith("pause") and it["up"] - it["began"] <= LONGEST_PAUSE_MS
        if it["up"] <= until_ms and not it["how"].startswith("cut") and not is_brief_pause:
            lacked_ms = min(start, seen_again(truth, it)) - max(it["began"] - truth.lease_ms, start - truth.window_ms)
            if lacked_ms > 0:
                yield it, False, min(1, lacked_ms / truth.window_ms)


def absences(alert: Any, status: dict[str, Any]) -> Iterator[tuple[int, list[tuple[Outage, bool, float]]]]:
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


def explain_the_page(alert: Any, status: dict[str, Any]) -> bool:
    """Whether at such a tick the seen value was on the status's side, and the rules kept the page on the other."""
    is_open = status["status"] == "SAFE"

    def suits_the_page(sums: list[Any]) -> bool:
        return bool(options.is_beyond(alert.rule, value_of(alert, sums), is_firing=is_open) == is_open)

    def was_failing(word: list[Any], others: list[Any]) -> bool:
        """No one site need reach the limit of a total. It fails if all would with as much, or if it takes the others across."""
        return suits_the_page([len(alert.sites) * it for it in word]) or suits_the_page([a + b for a, b in zip(word, others)])

    def is_short_of_records(seen: list[Any], unseen: list[Outage]) -> bool:
        """Rule 5: a customer's few records are failing, and a site that left during its page is unseen."""
        if not (is_open and alert.customer and any(it["down"] >= status["incident"]["started_at_unix_ms"] - TICK_MS for it in unseen)):
            return False
        lax = dataclasses.replace(alert.rule, min_records=0)
        return bool(options.is_beyond(lax, lax.value_of(*seen), is_firing=True))

    def lacks_lost_records(tick: int, losses: list[Outage]) -> bool:
        """Rule 1. The sums here count lost records, which a finding lacks. Both they and their site's last word suit the page."""
        if not (losses and status.get("reason_code") == "lost_input" and suits_the_page(sums_of(alert, tick, alert.sites))):
            return False
        words = [sums_of(alert, int(it["began"]) // TICK_MS - 1, frozenset([it["node"]])) for it in losses]
        others = sums_of(alert, tick, alert.sites - {it["node"] for it in losses})
        return suits_the_page([sum(parts) for parts in zip(others, *words)])

    def was_theirs(outage: Outage, unseen: set[str]) -> bool:
        """Rules 3 and 6: as the site left, the other sites were on the status's side, and the page was not.

        An open page may be so for its deadline after the value is back. A site that was failing itself is taken to go on failing,
        so for that one it is enough that the others were back at the first cut without it.
        """
        left = list(range(int(outage["began"]) // TICK_MS - 1, int(outage["down"]) // TICK_MS + 1))
        lately = range(left[0] - (PROMISE_MS // TICK_MS if is_open else 0), left[-1] + 1)
        if is_open:
            words = [sums_of(alert, it, frozenset([outage["node"]])) for it in lately]
            left += [cut for cut in first_cut_without(alert, outage) if any(was_failing(word, sums_of(alert, cut, alert.sites - unseen)) for word in words)]
        return any(not suits_the_page(sums_of(alert, it, alert.sites - unseen)) for it in left) and any(suits_the_page(sums_of(alert, it, alert.sites)) for it in lately)

    for tick, lacking in absences(alert, status):
        if tick == status["cut_tick"] and lacks_lost_records(tick, [it for it, _, _ in lacking if it["disk"] != "kept"]):
            return True
        first, last = min(it["began"] for it, _, _ in lacking) - alert.truth.lease_ms, max(it["down"] for it, _, _ in lacking)
        unseen = [it for it, is_away, _ in lacking if is_away or tick * TICK_MS <= seen_again(alert.truth, it)]
        for away in {frozenset(it["node"] for it, is_away, _ in lacking if is_away), frozenset()}:
            if suits_the_page(seen := sums_of(alert, tick, alert.sites - away)):
                continue
            if is_short_of_records(seen, unseen) or any(was_theirs(it, {it["node"] for it in unseen}) for it in unseen):
                return True
            parts = {it["node"]: part for it, is_away, part in lacking if is_away == (it["node"] in away)}
            for then in range(int(first) // TICK_MS, int(last) // TICK_MS + 1):
                words = {site: sums_of(alert, then, frozenset([site])) for site in parts}
                if suits_the_page([own + sum(round(part * words[site][nth]) for site, part in parts.items()) for nth, own in enumerate(seen)]):
                    return True
    return False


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
    is_undisturbed = not truth.outages("coordinator", since_ms, due_ms) and not truth.outages("etcd", since_ms, due_ms)
    return bool(status["incident"]["phase"] == "held" or until_ms <= due_ms or not is_back or not is_undisturbed)
