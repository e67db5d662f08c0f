"""When a page may part from its status: a status leaves out a site on maintenance at once, and a page only after two minutes."""

from collections.abc import Iterator
from typing import Any

import options
import workload
from record import TICK_MS

ABSENCE_MS = 120_000


def value_with(alert: Any, tick: int, excused: frozenset[str], their_tick: int) -> Any:
    """The true value of the other sites at `tick`, together with what the excused ones had at `their_tick`."""
    truth = alert.truth
    parts = ((alert.sites - excused, tick), (excused, their_tick))
    if alert.name not in truth.option_rules:
        return workload.value_of(alert.rule, workload.total(truth.sums(at, sites) for sites, at in parts))
    rest, theirs = (truth.requests(sites, alert.customer).get(at, (0, 0)) for sites, at in parts)
    return alert.rule.value_of(rest[0] + theirs[0], rest[1] + theirs[1])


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


def absences(alert: Any, status: dict[str, Any]) -> Iterator[tuple[int, list[dict[str, Any]]]]:
    """The ticks at which excused sites can have held or withheld the page of this status, each with their outages.

    From the last of those, the page has its rule's own deadline to follow the status. It does not run while the value
    is between `recover_at` and the limit, where nothing fires or recovers.
    """
    truth, cut, is_held = alert.truth, status["cut_tick"], status["status"] == "SAFE"
    if is_held and status["incident"]["phase"] != "held":
        return
    deadline = alert.deadline_ms(fires=not is_held) // TICK_MS
    for tick in range(cut, first_tick_unsettled(alert, status, deadline) - 1, -1):
        start, end = tick * TICK_MS, (tick + 1) * TICK_MS
        # A cut leaves out a site that went before it could answer.
        away = truth.outages("site", start, status["changed_at_unix_ms"] if tick == cut else end)
        away = [it for it in away if it["node"] in alert.sites and start <= it["began"] + ABSENCE_MS]
        if away := [it for it in away if truth.may_be_in_maintenance(it["node"], it["began"], it["down"])]:
            yield tick, away


def explain_the_page(alert: Any, status: dict[str, Any]) -> bool:
    """Whether at such a tick the value was on the page's side with those sites, and on the other side without them."""
    is_held = status["status"] == "SAFE"

    def suits_the_page(value: Any) -> bool:
        return bool(options.is_beyond(alert.rule, value, is_firing=is_held) == is_held)

    for tick, away in absences(alert, status):
        sites = frozenset(it["node"] for it in away)
        first, last = min(it["began"] for it in away) - alert.truth.lease_ms, max(it["down"] for it in away)
        values = (value_with(alert, tick, sites, then) for then in range(int(first) // TICK_MS, int(last) // TICK_MS + 1))
        if not suits_the_page(alert.value(tick, alert.sites - sites)) and any(map(suits_the_page, values)):
            return True
    return False
