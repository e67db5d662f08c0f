"""What clients of pairs saw, and the promises that it must keep."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from oracle import Oracle

WINDOW_TICKS, LIMIT, BURST = 60, 500, 600
LAST_STATUS, LAST_WEIGHT = 599, 10**9
RULES = ["errors", "customer-errors"]
CONFIG = f"""
window = "{WINDOW_TICKS // 10}s"

[fields]
status = {{ type = "number" }}
customer = {{ type = "string" }}

[[rule]]
name = "errors"
value = "sum(status >= 500)"
above = {LIMIT}

[[rule]]
name = "customer-errors"
value = "sum(status >= 500)"
by = ["customer"]
above = {LIMIT}

# The run's last record makes it fire, and its cut then counts every record.
[[rule]]
name = "everything"
value = "count() + {LAST_WEIGHT} * sum(status == {LAST_STATUS})"
window = "1h"
above = {LAST_WEIGHT}
"""
DEADLINE_S = 3
LONGEST_STOP_S = defaultdict(lambda: 2.0, pause=3.0, stop=0.5)


@dataclass
class Batch:
    site: str
    key: str
    records: int
    failed: list[str]
    answer: dict[str, Any]
    at: float


@dataclass
class Trial:
    fault: str
    site: str
    of_active: bool
    is_single: bool
    began_at: float
    crossed_at: float = 0
    ended_at: float = 0

    def __str__(self) -> str:
        return f"{self.fault} of {self.site}'s {'active' if self.of_active else 'standby'} member at {self.began_at:.1f}"


@dataclass
class Record:
    batches: list[Batch] = field(default_factory=list)
    statuses: list[tuple[float, str, dict[str, Any]]] = field(default_factory=list)
    trials: list[Trial] = field(default_factory=list)
    cuts: dict[int, dict[str, Any]] = field(default_factory=dict)
    audits: list[tuple[int, str, int, str]] = field(default_factory=list)
    oddities: list[str] = field(default_factory=list)


def judge(record: Record) -> list[str]:
    firsts: dict[str, Batch] = {}
    repeats = [
        f"{it.key} was answered {firsts[it.key].answer}, and then {it.answer}"
        for it in record.batches
        if firsts.setdefault(it.key, it).answer != it.answer
    ]
    logs = defaultdict(list)
    for batch in sorted(firsts.values(), key=lambda it: it.answer["position"]):
        logs[batch.site].append(batch)
    audits = [f"the audit of {epoch} at {member} says: {text}" for epoch, member, code, text in record.audits if code]
    timing = [it for trial in record.trials if trial.is_single for it in lateness(record, trial)]
    return [*record.oddities, *repeats, *holes(logs), *untruths(record, logs), *audits, *timing]


def holes(logs: dict[str, list[Batch]]) -> Iterator[str]:
    """Every batch was sent until it was acknowledged, so each position belongs to just one."""
    for site, log in logs.items():
        for before, batch in itertools.pairwise(log):
            old, new = before.answer, batch.answer
            if (old["log"], old["position"] + 1) != (new["log"], new["position"]) or old["tick"] > new["tick"]:
                yield f"{site} answered {old}, and next {new}"
        yield from (f"{it.key} of {it.records} got {it.answer}" for it in log if it.answer["accepted"] != it.records)


def untruths(record: Record, logs: dict[str, list[Batch]]) -> Iterator[str]:
    batches = list(itertools.chain(*logs.values()))
    oracle = Oracle(2, ((it.site, it.answer["tick"], (it.records, len(it.failed))) for it in batches))
    if not any(cut.get("rule") == "everything" for cut in record.cuts.values()):
        yield "no cut counts every record"
    for epoch, cut in record.cuts.items():
        rule, tick = cut.get("rule"), cut.get("tick", 0)
        if rule == "everything" and cut["value"] != (true := LAST_WEIGHT + oracle.sums(logs, tick, 36000)[0]):
            yield f"the last cut has {cut['value'] - true} more records than were acknowledged"
        if rule == "errors":
            if cut["value"] != (true := oracle.sums(logs, tick, WINDOW_TICKS)[1]):
                yield f"the cut of {epoch} has {cut['value']} for {true}"
            for part in cut["sites"]:
                within = [it.answer["position"] for it in logs[part["site"]] if 0 <= tick - it.answer["tick"] < WINDOW_TICKS]
                if (part["first"], part["last"]) != (min(within, default=None), max(within, default=None)):
                    yield f"the cut of {epoch} has {part} for {within[:1]} to {within[-1:]}"
    epochs: dict[tuple[str, str], int] = {}
    bursts = [it.answer["tick"] for it in batches if len(it.failed) > LIMIT]
    for _, node, status in record.statuses:
        if status["epoch"] < epochs.get((node, status["rule"]), 0):
            yield f"an epoch fell at {node}: {status}"
        epochs[node, status["rule"]] = status["epoch"]
        through = max(status["checked_through_tick"] or 0, status["cut_tick"] or 0)
        if status["status"] == "SAFE" and any(10 * DEADLINE_S <= through - tick < WINDOW_TICKS for tick in bursts):
            yield f"a wrong SAFE: {status}"


def lateness(record: Record, trial: Trial) -> Iterator[str]:
    statuses = [(at, status) for at, _, status in record.statuses if trial.began_at <= at <= trial.ended_at]
    if doubts := [(at, status) for at, status in statuses if status["status"] == "UNCERTAIN"]:
        first, last = (doubts[it][0] - trial.began_at for it in (0, -1))
        yield f"{trial}: UNCERTAIN from {first:.1f} to {last:.1f} s: {doubts[0][1]['reason']}"
    delays = []
    for rule in RULES:
        fired = (at for at, status in statuses if (status["rule"], status["status"]) == (rule, "FIRING"))
        delays.append(min(fired, default=float("inf")) - trial.crossed_at)
    times = sorted(it.at for it in record.batches if it.site == trial.site and trial.began_at - 1 <= it.at <= trial.ended_at)
    stop_s, since = max((later - earlier, earlier) for earlier, later in itertools.pairwise(times))
    print(f"{trial}: input stopped for {stop_s:.2f} s, and the crossing took {max(delays):.2f} s")
    if max(delays) > DEADLINE_S:
        yield f"{trial}: the crossing fired after {delays} s"
    if stop_s > LONGEST_STOP_S[trial.fault]:
        yield f"{trial}: input stopped for {stop_s:.2f} s, from {since - trial.began_at:.1f} s on"
