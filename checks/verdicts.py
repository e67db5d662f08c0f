"""The judge of every kind of record: what is due when, and whether clients had it.

A verdict is the time of a check, and any complaint. Each `judge*.py` says what was true, excused and told in its own record.
"""

import bisect
import itertools
import math
import operator
from collections.abc import Callable, Container, Iterable, Iterator
from fractions import Fraction
from typing import Any, Generic, NamedTuple, TypeVar

from record import PROMISE_MS, TICK_MS

TOLERANCE = Fraction("1e-9")
Verdicts = Iterator[tuple[float, str | None]]
Word = TypeVar("Word")


def is_exact(told: float | None, true: float | Fraction | None) -> bool:
    if told is None or true is None or not math.isfinite(true):
        return told == true
    return abs(Fraction(told) - Fraction(true)) <= TOLERANCE * abs(Fraction(true))


def due_ticks(
    ticks: range, waits: Callable[[int, int | None], bool], lasts: Callable[[int], bool], deadline: Callable[[int], int], excused: Container[int]
) -> set[int]:
    """Those from when a change is due, for as long as it `lasts`.

    `waits` says whether its wait goes on at a tick, given when that began, and `deadline` how long after that it is due.
    """
    since, is_due, due = None, False, set()
    for tick in ticks:
        if not waits(tick, since):
            since = None
        elif since is None:
            since = tick
        is_due = is_due and lasts(tick) or since is not None and tick >= since + deadline(tick) and tick not in excused
        if is_due:
            due.add(tick)
    return due


def owed_spans(ticks: range, owed: Callable[[int], Word | None]) -> Iterator[tuple[Word, int, int]]:
    """Each word that is owed at some ticks in a row, from the end of the first to the end of the last."""
    for word, same in itertools.groupby(ticks, owed):
        if word is not None:
            run = list(same)
            yield word, (run[0] + 1) * TICK_MS, (run[-1] + 1) * TICK_MS


def longest_wait(cut: int, oldest: int, gap: int, counts: Callable[[int], bool]) -> int:
    """For how many ticks a wait may have gone on by a cut, if two looks at ticks that count may be a `gap` apart."""
    first = cut
    for tick in range(cut, oldest - 1, -1):
        if first - tick > gap:
            break
        if counts(tick):
            first = tick
    return cut - first


class Heard(Generic[Word]):
    """What a client held of one alert: a first word, and then each that came, in order of time."""

    def __init__(self, first: Word, words: Iterable[tuple[float, Word]]) -> None:
        self.words = [(-math.inf, first), *words]

    def since(self, start: float) -> Iterator[tuple[float, Word]]:
        held = bisect.bisect(self.words, start, key=lambda it: it[0]) - 1
        return ((max(at, start), word) for at, word in itertools.islice(self.words, held, None))

    def wait_ms(self, start: float, is_right: Callable[[Word], object]) -> float:
        return next((at - start for at, word in self.since(start) if is_right(word)), math.inf)

    def holds(self, what: str, right: Container[Word], due: float, until: float) -> tuple[float, str | None]:
        """The verdict on whether it held only right words throughout a span."""
        for at, word in itertools.takewhile(lambda it: it[0] <= until, self.since(due)):
            if word not in right:
                return at, f"{what} was due for {until - at:.0f} ms more, and {word} was held for {self.wait_ms(at, right.__contains__):.0f} ms"
        return due, None


def answers_come(
    times: Iterable[float], is_excused: Callable[[float, float], bool] = lambda *_: False, after: Callable[[float, float], float] = operator.add
) -> Verdicts:
    """Between each two of these times, there are no 3 s that are not excused. `after` says when 3 s have passed."""
    for before, at in itertools.pairwise(sorted(times)):
        starts = (before + nth * TICK_MS for nth in range(math.ceil((at - before - PROMISE_MS) / TICK_MS)))
        is_kept = all((end := after(start, PROMISE_MS)) >= at or is_excused(start, end) for start in starts)
        yield before, None if is_kept else f"no replica answered for {at - before:.0f} ms"


def summary(
    promise: str, verdicts: Iterable[tuple[float, Any]], explain: Callable[[float], str], apart: float = 2000
) -> tuple[list[str], list[tuple[float, str]]]:
    """The lines to print of one promise, and its complaints. Those that it shows are `apart` in time, each with what `explain` knows of then."""
    checks = list(verdicts)
    complaints, shown = sorted(it for it in checks if it[1]), -math.inf
    lines = [f"  {promise:<58}{len(checks):>8} checks  {f'{len(complaints)} BROKEN' if complaints else 'kept' if checks else 'not tried'}"]
    for at, complaint in complaints:
        if at - shown > apart:
            shown = at
            lines += [f"      {complaint[:700]}", f"        {explain(at)}"]
    return lines, complaints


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
    """By a receiver that remembers each alert's last id."""
    ids: set[str] = set()
    last_ids: dict[frozenset[tuple[str, str]], str] = {}
    for it in deliveries:
        alert = frozenset(it.labels.items())
        if it.id not in ids:
            ids.add(it.id)
            last_ids[alert] = it.id
        yield it.at, None if last_ids.get(alert) == it.id else f"repeated: {it.labels}, after a later page of its own"


def complaints_of_order(deliveries: list[Delivery]) -> list[str]:
    verdicts = itertools.chain(webhook_epochs_rise(deliveries), repeats_can_be_dropped(deliveries))
    return [f"{complaint}, at {at:.1f} s" for at, complaint in verdicts if complaint]
