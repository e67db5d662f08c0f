"""Holds the record of `every_key.py` against the exact sums of every customer at every tick."""

import functools
import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from oracle import Oracle
from verdicts import Delivery, is_exact, longest_wait, repeats_can_be_dropped, stream_epochs_rise, summary, webhook_epochs_rise

SITES, KEYS, WINDOW_S, LEASE_S, FORGET_S, MIN_RECORDS = 6, 1500, 6, 3, 10, 40
WINDOW, LEASE, BEAT, DEADLINE = WINDOW_S * 10, LEASE_S * 10, 15, 30
# Records, failures and slow records, by tick and key, over a window of so many ticks.
Sums = Callable[[int], Any]
Json = dict[str, Any]


def region(site: int) -> str:
    return "eu" if site % 2 else "us"


def share(sums: Any, column: int = 1) -> Any:
    return sums[..., column] / np.where(sums[..., 0] > 0, sums[..., 0], np.nan)


def if_enough(sums: Sums, value: Any) -> Any:
    return np.where(sums(WINDOW)[..., 0] >= MIN_RECORDS, value, np.nan)


def errors(sums: Sums) -> Any:
    return if_enough(sums, share(sums(WINDOW)))


@dataclass
class Rule:
    text: str
    # It is across when above the limit, and NaN when the key has no value.
    value: Callable[[Sums], Any]
    limit: float
    recover_at: float | None = None
    wait: int = 0
    # What to multiply a reported value by, if that is comparable.
    sign: int = 1


BY, ENOUGH = 'by = ["customer"]\n', f"\nmin_records = {MIN_RECORDS}"
ERRORS = f'value = "mean(failed)"\nabove = 0.05{ENOUGH}'
RULES = {
    "errors": Rule(BY + ERRORS, errors, 0.05),
    "damped": Rule(f'{BY}{ERRORS}\nfor = "4s"\nrecover_at = 0.03', errors, 0.05, 0.03, 40),
    "regional": Rule(f'by = ["customer", "site.region"]\n{ERRORS}', errors, 0.05),
    "total": Rule(f'{BY}value = "sum(failed)"\nabove = 30', lambda sums: sums(WINDOW)[..., 1], 30),
    "p90": Rule(
        f'{BY}value = "quantile(ms, 0.9, [100, 250, 1000])"\nabove = 250{ENOUGH}', lambda sums: if_enough(sums, share(sums(WINDOW), 2)), 0.1, sign=0
    ),
    "burn": Rule(
        f'{BY}value = "min(mean(failed)[{WINDOW_S}s], mean(failed)[2s])"\nabove = 0.05{ENOUGH}',
        lambda sums: np.minimum(errors(sums), share(sums(20))),
        0.05,
    ),
    "silent": Rule(
        f'{BY}value = "count()"\nbelow = 3\nforget_after = "{FORGET_S}s"',
        lambda sums: np.where(sums(WINDOW + FORGET_S * 10)[..., 0] > 0, -sums(WINDOW)[..., 0], np.nan),
        -3,
        sign=-1,
    ),
}


@dataclass
class Record:
    down: set[int]
    batches: list[tuple[int, int, Any]] = field(default_factory=list)
    lists: list[tuple[float, float, str, Json, Json, Json]] = field(default_factory=list)
    statuses: list[tuple[float, float, Json]] = field(default_factory=list)
    events: list[tuple[float, Json]] = field(default_factory=list)
    explanations: list[tuple[float, Json, int, Any]] = field(default_factory=list)
    faults: list[tuple[float, float, str, int]] = field(default_factory=list)
    pages: list[tuple[tuple[str, str | None], float, float]] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)


def key_of(group: Json) -> int | None:
    """None for a flood's key."""
    name = group.get("customer") or ""
    return int(name[1:]) if name.startswith("c") else None


def may_have_waited(rule: Rule, values: Any, cut: int) -> bool:
    """Whether the value was across a whole wait before the cut, or then in a dip so short that it may have fallen between two beats."""
    is_across, began = values > (rule.recover_at or rule.limit), cut - rule.wait
    first = began + int(is_across[began:].argmax())
    is_unbroken = cut - longest_wait(cut, began, LEASE, is_across.item) == first
    return is_unbroken and bool(is_across[first - BEAT : began + 1].any())


class Judge:
    def __init__(self, record: Record) -> None:
        ticks = [tick for _, tick, _ in record.batches]
        self.record, self.first, self.length = record, min(ticks) - 400, max(ticks) - min(ticks) + 700
        self.last = max(ticks) - self.first
        self.oracle = Oracle(1, ((site, tick - self.first, [counts.astype(np.int32)]) for site, tick, counts in record.batches))
        self.verdicts: dict[str, list[tuple[float, str | None]]] = defaultdict(list)
        self.values: dict[tuple[str, str | None], Any] = {}
        for where in (None, "eu", "us"):
            sums = self.sums([site for site in range(SITES) if where in (None, region(site))])
            self.values |= {(name, where): rule.value(sums) for name, rule in RULES.items() if (name == "regional") == bool(where)}

    def sums_at(self, sites: list[int], tick: int, window: int) -> Any:
        return np.zeros((KEYS, 3), np.int32) + self.oracle.sums(sites, tick, window)[0]

    def sums(self, sites: list[int]) -> Sums:
        return functools.cache(lambda window: np.stack([self.sums_at(sites, tick, window) for tick in range(self.length)]))

    def tick(self, at: float) -> int:
        return int(at * 10) - self.first

    def check(self, promise: str, holds: object, at: float, detail: object) -> None:
        self.verdicts[promise].append((at, None if holds else str(detail)))

    def explain(self, at: float) -> str:
        near = [f"{fault}:{site} {began - at:+.1f}..{ended - at:+.1f}" for began, ended, fault, site in self.record.faults if began < at < ended + 20]
        return f"at {self.tick(at) / 10} s, after {near}"

    def is_quiet(self, since: int, until: int, kinds: tuple[str, ...]) -> bool:
        """Whether no such fault touches those ticks. A wiped disk and a flood last until they are forgotten."""
        lasts = {"site_wiped": WINDOW_S + FORGET_S, "flood": WINDOW_S + FORGET_S + LEASE_S}
        return until < self.last and not any(
            fault.startswith(kinds) and self.tick(began) <= until and since <= self.tick(ended + lasts.get(fault.removesuffix("_unseen"), 0) + 3)
            for began, ended, fault, _ in self.record.faults
        )

    def owed(self, name: str, where: str | None, since: int, until: int) -> tuple[Any, Any]:
        """The keys that must fire, and those that must not, if the status is true of any of those ticks."""
        rule, values = RULES[name], self.values[name, where]
        since -= LEASE if rule.wait else 0
        back = ~(values[since : until + 1] > (rule.recover_at or rule.limit)).any(0)
        return (values[since - rule.wait : until + 1] > rule.limit).all(0), back

    def evidence(self, status: Json, asked: float) -> int | None:
        """The oldest tick that a status may be true of, if it covers every site that has records."""
        if status["status"] != "UNCERTAIN":
            age = self.tick(asked) + self.first - status["checked_through_tick"]
            self.check("a status is no older than a lease and 3 s", age <= LEASE + DEADLINE + 2, asked, status)
            return self.tick(asked) - age - BEAT
        only_down = status["reason_code"] == "missing_sites" and status["missing_sites"] == [f"site-{site}" for site in self.record.down]
        since = self.tick(asked) - DEADLINE - LEASE
        return since if only_down and self.is_quiet(since - 70, self.tick(asked), ("site", "flood")) else None

    def statuses(self) -> None:
        for asked, answered, status in self.record.statuses:
            since, key = self.evidence(status, asked), key_of(status["group"])
            if since is not None and (status["status"] != "UNCERTAIN" or status.get("partial")):
                across, back = self.owed(status["rule"], status["group"].get("site.region"), since, self.tick(answered))
                fires = status["status"] == "FIRING" or (status.get("partial") or {}).get("across")
                self.check("a key's status is true", not (back if fires else across)[key], asked, status)
            if not self.record.down and self.tick(asked) > 550 and self.is_quiet(self.tick(asked) - 70, self.tick(answered), ("",)):
                self.check("a healthy fleet is never UNCERTAIN", status["status"] != "UNCERTAIN", asked, status)

    def lists(self) -> None:
        for asked, answered, name, before, listed, after in self.record.lists:
            since = self.evidence(before, asked)
            if since is None or before["epoch"] != after["epoch"] or len(before.get("reasons", [])) > len(self.record.down):
                continue
            for where in ("eu", "us") if name == "regional" else (None,):
                across, back = self.owed(name, where, since, self.tick(answered))
                keys = {key_of(it["group"]) for it in listed["groups"] if it["group"].get("site.region") == where} - {None}
                lacking, false = set(np.flatnonzero(across).tolist()) - keys, [key for key in keys if back[key]]
                self.check("every key that is across is listed", not lacking, asked, (name, where, sorted(lacking)[:9], before["status"]))
                self.check("no other key is", not false, asked, (name, where, false[:9], before["status"]))

    def order(self) -> None:
        for promise, verdicts in (
            ("epochs rise", stream_epochs_rise((at, event["epoch"]) for at, event in self.record.events)),
            ("also at the webhook", webhook_epochs_rise(self.record.deliveries)),
            ("a repeat can be dropped", repeats_can_be_dropped(self.record.deliveries)),
        ):
            for at, complaint in verdicts:
                self.check(promise, not complaint, at, complaint)

    def events(self) -> None:
        for at, event in self.record.events:
            epoch, key, rule = event["epoch"], key_of(event.get("group") or {}), RULES.get(event["rule"])
            if key is None or rule is None or event["cut_tick"] is None:
                continue
            values, cut = self.values[event["rule"], event["group"].get("site.region")][:, key], event["cut_tick"] - self.first
            value, incident = values[cut], event.get("incident") or {}
            if set(event["missing_sites"]) <= {f"site-{site}" for site in self.record.down} and self.is_quiet(cut - rule.wait, cut, ("site", "flood")):
                if incident.get("id") == epoch:
                    self.check("an incident opens only when across", value > rule.limit and may_have_waited(rule, values, cut), at, (value, event))
                if incident.get("state") == "ended" and rule.sign >= 0 and not event.get("lacks_a_live_site"):
                    self.check("and ends only when back", not value > (rule.recover_at or rule.limit), at, (value, event))
            if event["status"] == "UNCERTAIN" or event["value"] is None:
                continue
            if rule.sign and not (rule.sign < 0 and math.isnan(value)):
                self.check("a change has the true value", is_exact(rule.sign * event["value"], float(value)), at, (value, event))
            if not rule.wait and rule.sign >= 0:
                self.check("a change is on the true side", (value > rule.limit) == (event["status"] == "FIRING"), at, (value, event))

    def pages(self) -> None:
        for name, rule in RULES.items():
            if name == "regional":
                continue
            is_open = np.zeros((self.length, KEYS), np.int8)
            for (paged, customer), opened, resolved in self.record.pages:
                if paged == name and (key := key_of({"customer": customer})) is not None:
                    tick = self.tick(opened)
                    is_open[tick : self.tick(min(resolved, opened + 1e6)), key] += 1
                    if self.is_quiet(tick - 150, tick, ("site", "flood")):
                        # A pager that is starved delivers its backlog afterward. Such a page was true, and is late.
                        spells = ((self.tick(began), self.tick(ended)) for began, ended, fault, _ in self.record.faults if fault.startswith("starved"))
                        since = min([tick, *(began for began, ended in spells if tick <= ended + DEADLINE)]) - 120
                        self.check("no page is false", (self.values[name, None][since : tick + 1, key] > rule.limit).any(), opened, (name, key))
                        self.check("no page is a lease late", (self.values[name, None][tick - 120 : tick + 1, key] > rule.limit).any(), opened, (name, key))
            for tick in range(550, self.last, 10):
                since, at = tick - DEADLINE - LEASE, (tick + self.first) / 10
                if self.is_quiet(since - 30 - 2 * rule.wait, tick, ("site", "flood", "cold")):
                    across, back = self.owed(name, None, since, tick)
                    for promise, wrong in (("a failure has one page", across & (is_open[tick] != 1)), ("a page resolves", back & (is_open[tick] > 0))):
                        self.check(promise, not wrong.any(), at, (name, np.flatnonzero(wrong).tolist()[:9]))

    def explanations(self) -> None:
        for asked, question, code, answer in self.record.explanations:
            if code != 200 or not self.is_quiet(self.tick(asked), self.tick(asked) + 20, ("site_wiped", "flood")):
                continue
            parts = ([] if f"site-{site}" in answer["missing_sites"] else [site] for site in range(SITES))
            sums = np.stack([self.sums_at(sites, answer["tick"] - self.first, WINDOW) for sites in parts])
            if "group" in question:
                rows = {(row["values"]["site.name"], row["values"]["failed"]): row["records"] for row in answer["rows"]}
                cells = enumerate(sums[:, key_of(question["group"])].tolist())
                due = {(f"site-{site}", value): count for site, (n, failed, _) in cells for value, count in (("0", n - failed), ("1", failed)) if count}
                self.check("an explanation is exact", rows == due, asked, (due, answer))
                continue
            whole, keys = sums.sum(0), [key_of(row["values"]) for row in answer["rows"]]
            exact = all(row["records"] == whole[key, 0] and is_exact(row["value"], share(whole[key])) for key, row in zip(keys, answer["rows"]))
            self.check("an explanation is exact", exact and answer["records"] == whole[:, 0].sum(), asked, answer)
            pushes, proved = 20 * whole[:, 1] - whole[:, 0], answer["proved_rows"]
            best = sorted(pushes[whole[:, 0] > 0].tolist(), reverse=True)[:proved]
            self.check("its proved rows are the top ones", [pushes[key] for key in keys[:proved]] == best, asked, answer)


def judge(record: Record) -> int:
    it = Judge(record)
    for step in (it.statuses, it.lists, it.order, it.events, it.pages, it.explanations):
        step()
    print(f"{len(record.faults)} faults, {len(record.events)} changes, {len(record.pages)} pages")
    summaries = [summary(promise, verdicts, it.explain, apart=10) for promise, verdicts in it.verdicts.items()]
    print(*(line for lines, _ in summaries for line in lines), sep="\n")
    return int(any(complaints for _, complaints in summaries))
