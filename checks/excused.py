"""When a page may part from its status: a status leaves out a site on maintenance at once, and a page only after two minutes."""

from typing import Any

import options
import workload
from record import PROMISE_MS, TICK_MS

ABSENCE_MS = 120_000


def value_with(alert: Any, tick: int, excused: frozenset[str], their_tick: int) -> Any:
    """The true value of the other sites at `tick`, together with what the excused ones had at `their_tick`."""
    truth = alert.truth
    parts = ((alert.sites - excused, tick), (excused, their_tick))
    if alert.name not in truth.option_rules:
        return workload.value_of(alert.rule, workload.total(truth.sums(at, sites) for sites, at in parts))
    rest, theirs = (truth.requests(sites, alert.customer).get(at, (0, 0)) for sites, at in parts)
    return alert.rule.value_of(rest[0] + theirs[0], rest[1] + theirs[1])


def explain_the_page(alert: Any, status: dict[str, Any]) -> bool:
    """Whether sites that had only just left on maintenance truly kept a SAFE alert across, or a firing one from being so.

    From the last tick at which they did, the page has its rule's own deadline to follow the status.
    """
    truth, cut, is_held = alert.truth, status["cut_tick"], status["status"] == "SAFE"
    if is_held and status["incident"]["phase"] != "held":
        return False
    for tick in range(cut, cut - alert.deadline_ms(fires=not is_held) // TICK_MS - 1, -1):
        at = tick * TICK_MS
        away = [it for it in truth.outages("site", at, at) if it["node"] in alert.sites and at <= it["began"] + ABSENCE_MS]
        away = [it for it in away if truth.may_be_in_maintenance(it["node"], at, at)]
        if not away:
            continue
        since_last_heard = range(int(min(it["began"] for it in away) - truth.lease_ms) // TICK_MS, tick + 1)
        values = (value_with(alert, tick, frozenset(it["node"] for it in away), then) for then in since_last_heard)
        if any(options.is_beyond(alert.rule, value, is_firing=is_held) == is_held for value in values):
            return True
    return False
