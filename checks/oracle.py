"""The true sums over any window, from the sites' acknowledgements alone and in exact arithmetic."""

import bisect
import sys
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from typing import Any


class Oracle:
    """A sum is a whole number, or a numpy array with one for each of many keys."""

    def __init__(self, width: int, batches: Iterable[tuple[Hashable, int, Sequence[Any]] | tuple[Hashable, int, Sequence[Any], int | None]] = ()) -> None:
        self.ticks: dict[Hashable, list[int]] = defaultdict(list)
        self.totals: dict[Hashable, list[list[Any]]] = defaultdict(lambda: [[0] * width])
        self.backdated: dict[Hashable, list[tuple[int, int, Sequence[Any]]]] = defaultdict(list)
        self.width = width
        for batch in sorted(batches, key=lambda batch: batch[1]):
            self.add(*batch)

    def add(self, part: Hashable, tick: int, sums: Sequence[Any], dated: int | None = None) -> None:
        """Counts a batch for a part, such as a key at a site, until its date leaves. Each part's batches come in order."""
        if dated is not None:
            self.backdated[part].append((tick, dated, sums))
            return
        self.ticks[part].append(tick)
        self.totals[part].append([have + more for have, more in zip(self.totals[part][-1], sums, strict=True)])

    def sums(self, parts: Iterable[Hashable], tick: int, window_ticks: int) -> list[Any]:
        total = [0] * self.width
        for part in parts:
            ticks, totals = self.ticks[part], self.totals[part]
            newest, gone = totals[bisect.bisect(ticks, tick)], totals[bisect.bisect(ticks, tick - window_ticks)]
            total = [have + new - old for have, new, old in zip(total, newest, gone)]
            for came, dated, sums in self.backdated[part]:
                if came <= tick < dated + window_ticks:
                    total = [have + more for have, more in zip(total, sums)]
        return total

    def whole(self, parts: Iterable[Hashable]) -> list[Any]:
        """The sums over a window that nothing has left."""
        return self.sums(parts, sys.maxsize, sys.maxsize)
