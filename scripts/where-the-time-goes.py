#!/usr/bin/env python3
"""Says where the time of a test bed's run went, phase by phase. docs/internals/testbed.md says what the run must record."""

import argparse
import itertools
import json
import re
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

Span = tuple[float, float]
HOST_COLUMNS = {"user": (0, 1), "kernel": (2, 5, 6), "disk": (4,), "stolen": (7,), "idle": (3,)}
CUT = re.compile(r"the cut at tick (\d+) changes \S+: .* at ([+-]\d+) ms, .* at \+(\d+) ms, .* at \+(\d+) ms, .* at \+(\d+) ms")


@dataclass
class Round:
    """One keyed rule's round at one leader. Times are Unix seconds."""

    rule: str
    began: float
    closed: float | None = None
    # When no more than half, a tenth and none of the sites still had to send their updates.
    heard: dict[float, float] = field(default_factory=dict)
    waits: Counter[str] = field(default_factory=Counter)  # milliseconds
    last_site: int | None = None


@dataclass
class Log:
    """What the coordinators have logged."""

    rounds: list[Round] = field(default_factory=list)
    steps: list[tuple[float, str, float, float]] = field(default_factory=list)  # of leaders: end, name, step, inputs
    commits: list[tuple[float, float]] = field(default_factory=list)
    cuts: list[tuple[float, ...]] = field(default_factory=list)
    served: dict[str, list[Span]] = field(default_factory=dict)
    messages: list[tuple[float, str, int]] = field(default_factory=list)  # when, of which kind, how many

    def read(self, path: Path, sites: int) -> None:
        latest: dict[str, tuple[int, Round, str, float]] = {}
        served: list[str] = []
        leads, last = False, 0.0
        for line in path.read_text().splitlines():
            entry = json.loads(line) if line.startswith("{") and line.endswith("}") else {}
            message = entry.get("message", "")
            if match := CUT.match(message):
                self.cuts.append((int(match[1]) / 10, *(int(ms) / 1e3 for ms in match.groups()[1:])))
            elif message.startswith(("this coordinator now leads", "returning to standby", "listening")):
                leads, latest = message.startswith("this"), {}
            if entry.get("target") != "steps":
                continue
            kind, *words = message.split()
            values = dict(word.split("=") for word in words if "=" in word)
            at, took = int(values["at"]) / 1e3, int(values["us"]) / 1e6
            if kind == "commit":
                self.commits.append((at, took))
                continue
            where = "leader" if leads else "standbys"
            self.messages += [(at, f"{where} {name}", int(n)) for name, n in values.items() if name.startswith(("got_", "sent_"))]
            for rule in served:
                # A read lease that is not renewed ends by itself.
                self.served.setdefault(rule, []).append((last, min(at, last + 0.5)))
            served, last = values.get("served", ",".join(served)).split(","), at
            if leads:
                self.steps.append((at, path.stem, took, int(values["inputs_us"]) / 1e6))
            for rule, glance in (word.rsplit(":", 1) for word in words if ":" in word):
                self.follow(latest, rule, glance.split(","), at, sites)

    def follow(
        self, latest: dict[str, tuple[int, Round, str, float]], rule: str, glance: list[str], at: float, sites: int
    ) -> None:
        tick, steps, wait, awaited, unread, silent, _ = glance
        if rule in latest:
            last_tick, current, last_wait, since = latest[rule]
            if current.closed is None:
                current.waits[last_wait] += round(1e3 * (at - since))
                # It was given up, or closed in the step that opened the next.
                current.closed = at if last_tick != int(tick) else None
        if rule not in latest or last_tick != int(tick):
            current = Round(rule, (int(tick) + 1) / 10 if rule in latest else at)
            current.waits["the round before"] = round(1e3 * max(0, at - current.began))
            self.rounds.append(current)
        for part in (0.5, 0.1, 0):
            if int(awaited) - int(unread) <= part * sites or steps != "0":
                current.heard.setdefault(part, at)
        if steps == "0" and int(awaited) - int(unread) == 1:
            current.last_site = int(silent)
        if current.closed is None and steps == "-1":
            current.closed = at
        latest[rule] = int(tick), current, wait, at

    def unserved(self, rule: str, span: Span) -> float:
        """The longest time in which no coordinator had a read lease on a rule."""
        longest, reached = 0.0, span[0]
        for begin, end in [*sorted(it for it in self.served[rule] if it[1] > span[0] and it[0] < span[1]), (span[1], span[1])]:
            longest, reached = max(longest, begin - reached), max(reached, end)
        return longest


def spread(values: Iterable[float], unit: float = 1) -> str:
    """The median, the 99th percentile and the greatest."""
    ordered = sorted(value * unit for value in values)
    return "/".join(f"{ordered[int(part * (len(ordered) - 1))]:.2f}" for part in (0.5, 0.99, 1)) if ordered else "none"


def shares(parts: Counter[str]) -> str:
    total = sum(parts.values()) or 1
    return ", ".join(f"{name} {100 * part / total:.0f}%" for name, part in parts.most_common() if 200 * part >= total)


def host_time(lines: Sequence[dict[str, Any]]) -> Counter[str]:
    """A host's time, by what it did."""
    spent: Counter[str] = Counter()
    for before, after in itertools.pairwise(lines):
        for name, columns in HOST_COLUMNS.items():
            spent[name] += sum(after["host"][it] - before["host"][it] for it in columns)
    return spent


def cores(lines: Sequence[dict[str, Any]]) -> dict[str, float]:
    """The cores that each kind of process took on a host."""
    spent: Counter[str] = Counter()
    for before, after in itertools.pairwise(lines):
        for name in before["processes"].keys() & after["processes"].keys():
            spent[name.rstrip("-0123456789")] += max(0, sum(after["processes"][name]) - sum(before["processes"][name]))
    return {name: 10 * time / (lines[-1]["at_ms"] - lines[0]["at_ms"]) for name, time in spent.items()}


def print_rounds(title: str, rounds: list[Round], hosts: dict[int, str]) -> None:
    if not (rounds := [it for it in rounds if it.closed]):
        return
    heard = [spread(it.heard[part] - it.began for it in rounds if part in it.heard) for part in (0.5, 0.1, 0)]
    print(f"  {len(rounds)} rounds of {title}: ended after {spread((it.closed or 0) - it.began for it in rounds)} s")
    print(f"    updates of half of the sites {heard[0]}, of 90% {heard[1]}, of all {heard[2]}")
    print(f"    waited for: {shares(sum((it.waits for it in rounds), Counter()))}")
    last = Counter(it.last_site for it in rounds if it.last_site is not None)
    print(
        f"    {len(last)} sites were last:",
        ", ".join(f"{it} on {hosts.get(it)} {count} times" for it, count in last.most_common(4)),
    )


def print_phase(span: Span, log: Log, times: dict[str, list[dict[str, Any]]], urgent: list[str]) -> None:
    def within(at: float) -> bool:
        return span[0] <= at < span[1]

    times = {host: [it for it in lines if within(it["at_ms"] / 1e3)] for host, lines in times.items()}
    hosts = {int(site): host for host, lines in times.items() for it in lines for site in it["acks_us"]}
    print("  no read lease for, s:", ", ".join(f"{rule} {log.unserved(rule, span):.1f}" for rule in log.served if rule))
    for title, is_urgent in (("the rules with the 3 s deadline", True), ("the others", False)):
        print_rounds(title, [it for it in log.rounds if within(it.began) and (it.rule in urgent) == is_urgent], hosts)
    if cuts := [it for it in log.cuts if within(it[0])]:
        asked, half, most, last = (spread(it[nth] for it in cuts) for nth in range(1, 5))
        print(f"  {len(cuts)} cuts of plain rules: asked {asked}, half {half}, 90% {most}, all {last} s")
    messages: Counter[str] = Counter()
    for _, kind, count in (it for it in log.messages if within(it[0])):
        messages[kind] += count
    site_seconds = (len(hosts) or 1) * (span[1] - span[0])
    print("  messages for each site and second:", ", ".join(f"{it} {n / site_seconds:.2f}" for it, n in messages.most_common()))
    print(f"  commits: {spread(took for at, took in log.commits if within(at))} s")
    steps = [it for it in log.steps if within(it[0])]
    busy = [100 * sum(it[nth] for it in steps) / (span[1] - span[0]) for nth in (2, 3)]  # type: ignore[misc]
    print(f"  the driver: {busy[0]:.0f}% in steps of {spread((it[2] for it in steps), 1e3)} ms, {busy[1]:.0f}% on messages")
    leader = Counter(it[1] for it in steps).most_common(1)[0][0] if steps else None
    groups = {"the leader's host": [it for it in times.values() if it and leader in it[-1]["processes"]]}
    groups["the sites' hosts"] = [times[host] for host in set(hosts.values())]
    for title, group in groups.items():
        each = [cores(lines) for lines in group if len(lines) > 1]
        used = ", ".join(f"{name} {statistics.mean(it.get(name, 0) for it in each):.2f}" for name in sorted({*(each or [{}])[0]}))
        print(f"  {title}: {shares(sum(map(host_time, group), Counter()))}; cores: {used}")
    acks = {host: [us for it in lines for each in it["acks_us"].values() for us in each] for host, lines in times.items()}
    everyone = sorted(us for each in acks.values() for us in each)
    if everyone:
        slow = Counter({host: sum(us > everyone[len(everyone) * 99 // 100] for us in each) for host, each in acks.items()})
        part = 100 * sum(count for _, count in slow.most_common(len(set(hosts.values())) // 10 or 1)) / (slow.total() or 1)
        print(
            f"  acknowledgements: {spread(everyone, 1e-3)} ms, mean {statistics.mean(everyone) / 1e3:.2f}; the worst tenth of the hosts had {part:.0f}% of the slowest 1%"
        )
    syncs: dict[str, list[list[float]]] = {}
    for site, sofar in (pair for lines in times.values() for it in lines for pair in it["syncs"].items()):
        syncs.setdefault(site, []).append(sofar)
    means = [(it[-1][1] - it[0][1]) / (it[-1][0] - it[0][0]) for it in syncs.values() if it[-1][0] > it[0][0]]
    print(f"  a site's mean write and sync: {spread(means, 1e3)} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the hosts' output folders are in it")
    parser.add_argument("--start", type=float, required=True, help="that of the run, in Unix seconds")
    parser.add_argument("--urgent", default="customer-outage", help="the keyed rules with the 3 s deadline")
    parser.add_argument("phases", nargs="+", metavar="NAME=FROM..UNTIL", help="in seconds after the start")
    args = parser.parse_args()
    times = {
        path.stem: [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        for path in args.folder.rglob("*.times")
    }
    log, sites = Log(), len({path.stem.rstrip("-ab") for path in args.folder.rglob("site-*.log")})
    for path in sorted(args.folder.rglob("coordinator-*.log")):
        log.read(path, sites)
    print(
        f"{sites} sites, from {datetime.fromtimestamp(args.start)}. Figures with slashes are the median, the 99th percentile and the worst."
    )
    for phase in args.phases:
        begin, end = map(float, phase.partition("=")[2].split(".."))
        print(phase)
        print_phase((args.start + begin, args.start + end), log, times, args.urgent.split(","))


if __name__ == "__main__":
    main()
