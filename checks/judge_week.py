"""Holds the pages that a receiver got against the incidents that were staged, one by one."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from verdicts import Delivery, complaints_of_order

WINDOW_S, LEASE_S, DEADLINE_S = 6, 3, 3

# A rule's name, and a customer's if it is grouped.
Alert = tuple[str, str | None]


@dataclass
class Incident:
    alert: Alert
    culprits: set[int]
    wait_s: int
    began: float
    # For a culprit that went dark while failing, this is when it was started again.
    mended: float = math.inf
    # A later incident that began while this one's culprit was dark.
    successor: "Incident | None" = None


@dataclass
class Outage:
    site: int
    began: float
    # For an empty disk, this is a window after the start.
    ended: float = math.inf


@dataclass
class Page:
    alert: Alert
    opened: float
    resolved: float = math.inf


@dataclass
class Pages:
    """What one receiver has been told."""

    lag_s: float
    answers_after_s: float = 0
    refuses: bool = False
    all: list[Page] = field(default_factory=list)
    unheard: list[Page] = field(default_factory=list)
    latest: dict[frozenset[tuple[str, str]], Page] = field(default_factory=dict)
    deliveries: list[Delivery] = field(default_factory=list)

    def hear(self, labels: dict[str, str], fires: bool, at: float) -> None:
        alert, key = (labels["rule"], labels.get("customer")), frozenset(labels.items())
        page = self.latest.get(key)
        if fires and (page is None or page.resolved < math.inf):
            self.latest[key] = Page(alert, at)
            self.all.append(self.latest[key])
        elif page is None:
            self.unheard.append(Page(alert, at, at))
        elif not fires:
            page.resolved = min(page.resolved, at)


def seen_well(site: int, after: float, outages: list[Outage]) -> float:
    """When a site begins its first whole lease after that time."""
    for outage in sorted(outages, key=lambda outage: outage.began):
        if outage.site == site and outage.began < after + LEASE_S:
            after = max(after, outage.ended)
    return after


def complaints(incidents: list[Incident], outages: list[Outage], pages: Pages) -> Iterator[str]:
    unexplained = list(pages.all)
    for incident in incidents:
        successor, name = incident.successor, f"{incident.alert} from {incident.began:.1f} s"
        over = successor.began if successor else incident.mended + WINDOW_S
        own = [page for page in unexplained if page.alert == incident.alert and incident.began <= page.opened < over]
        if not own:
            yield f"missed: {name}"
            continue
        page = own[0]
        unexplained.remove(page)

        # Every incident is across within a window, whichever few sites are missing.
        allowed_s = WINDOW_S + (incident.wait_s + 2 * LEASE_S if incident.wait_s else DEADLINE_S)
        if page.opened > incident.began + allowed_s + pages.lag_s:
            yield f"late: {name} paged at {page.opened:.1f} s"
        if page.opened < incident.began + incident.wait_s:
            yield f"early: {name} paged at {page.opened:.1f} s, before its wait was over"
        if page.resolved < (successor.began if successor else incident.mended):
            yield f"resolved early: {name} at {page.resolved:.1f} s, and was mended at {incident.mended:.1f} s"
        due = max(seen_well(site, incident.mended + WINDOW_S, outages) for site in incident.culprits)
        due += LEASE_S + (2 * LEASE_S if incident.wait_s else DEADLINE_S) + pages.lag_s
        if page.resolved > due:
            yield f"stuck: {name} was due to resolve by {due:.1f} s, and did at {page.resolved:.1f} s"
    yield from (f"false: {page.alert} paged at {page.opened:.1f} s" for page in unexplained)
    yield from (f"unheard: {page.alert} resolved at {page.resolved:.1f} s, and had not fired" for page in pages.unheard)
    yield from complaints_of_order(pages.deliveries)
