"""The promises that need no truth, for every kind of record. Each judge yields, for each check, when it was and any complaint."""

import itertools
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

REMEMBERED_IDS = 1000
Verdicts = Iterator[tuple[float, str | None]]


class Delivery(NamedTuple):
    """A page that a webhook took."""

    at: float
    id: str
    epoch: int
    labels: dict[str, str]

    @classmethod
    def of(cls, at: float, page: dict[str, Any]) -> "Delivery":
        return cls(at, page["id"], page["epoch"], page["alert"]["labels"])


def stream_epochs_rise(epochs: Iterable[tuple[float, int]]) -> Verdicts:
    for (_, before), (at, epoch) in itertools.pairwise(epochs):
        yield at, None if epoch > before else f"the stream gave {epoch} after {before}"


def webhook_epochs_rise(deliveries: Iterable[Delivery]) -> Verdicts:
    for before, it in itertools.pairwise(deliveries):
        yield it.at, None if it.epoch >= before.epoch else f"the webhook got {it.epoch} after {before.epoch}"


def repeats_can_be_dropped(deliveries: Iterable[Delivery]) -> Verdicts:
    """By a receiver that remembers each alert's last id, and by one that remembers the last ones of all."""
    places: dict[str, int] = {}
    last_ids: dict[frozenset[tuple[str, str]], str] = {}
    for it in deliveries:
        alert = frozenset(it.labels.items())
        if it.id not in places:
            places[it.id], last_ids[alert] = len(places), it.id
        others = len(places) - places[it.id] - 1
        if last_ids.get(alert) != it.id:
            yield it.at, f"repeated: {it.labels}, after a later page of its own"
        else:
            yield it.at, None if others < REMEMBERED_IDS else f"repeated: {it.labels}, after {others} other pages"


def complaints_of_order(deliveries: list[Delivery]) -> list[str]:
    verdicts = itertools.chain(webhook_epochs_rise(deliveries), repeats_can_be_dropped(deliveries))
    return [f"{complaint}, at {at:.1f} s" for at, complaint in verdicts if complaint]
