"""The times at which the disk or the cores that all nodes share stood still for longer than the promises assume.

A deadline does not run during such a stall, so it ends later by as much as the two overlap.
"""

from collections.abc import Iterable
from typing import Any

from record import TICK_MS

# The deadlines hold while the store answers within this: see "When an answer may be late" in the documents.
LONGEST_STALL_MS = 700


class Stalls:
    def __init__(self, measured: Iterable[dict[str, Any]]) -> None:
        self.spans: list[tuple[float, float]] = []
        for began, ended in sorted((it["at"], it["at"] + it["ms"] + TICK_MS) for it in measured if it["ms"] > LONGEST_STALL_MS):
            if self.spans and began <= self.spans[-1][1]:
                began, earlier_end = self.spans.pop()
                ended = max(ended, earlier_end)
            self.spans.append((began, ended))

    def within(self, start: float, end: float) -> list[tuple[float, float]]:
        return [(began, ended) for began, ended in self.spans if began <= end and ended >= start]

    def after(self, start: float, allowed_ms: float) -> float:
        """When a deadline ends that begins at `start`."""
        end = start + allowed_ms
        for began, ended in self.spans:
            if began <= end and ended > start:
                end += ended - max(began, start)
        return end

    def before(self, end: float, allowed_ms: float) -> float:
        """When a deadline began that ends at `end`."""
        start = end - allowed_ms
        for began, ended in reversed(self.spans):
            if ended >= start and began < end:
                start -= min(ended, end) - began
        return start
