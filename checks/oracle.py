"""The true sums over any window, from the sites' acknowledgements alone and in exact arithmetic."""

import bisect
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence


class Oracle:
    def __init__(self, width: int, batches: Iterable[tuple[Hashable, int, Sequence[int]]]) -> None:
        """Each batch has what it counts for, such as a key at a site, its tick, and so many sums."""
        self.ticks: dict[Hashable, list[int]] = defaultdict(list)
        self.totals: dict[Hashable, list[list[int]]] = defaultdict(lambda: [[0] * width])
        self.width = width
        for part, tick, sums in sorted(batches, key=lambda batch: batch[1]):
            self.ticks[part].append(tick)
            self.totals[part].append([have + more for have, more in zip(self.totals[part][-1], sums, strict=True)])

    def sums(self, parts: Iterable[Hashable], tick: int, window_ticks: int) -> list[int]:
        total = [0] * self.width
        for part in parts:
            ticks, totals = self.ticks[part], self.totals[part]
            newest, gone = totals[bisect.bisect(ticks, tick)], totals[bisect.bisect(ticks, tick - window_ticks)]
            total = [have + new - old for have, new, old in zip(total, newest, gone)]
        return total
