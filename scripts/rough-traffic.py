#!/usr/bin/env python3
"""A second source of traffic for the backtest, which shares nothing with the lab's scenarios.

Sites have heavy-tailed sizes and bursts, and whole regions fail over to their neighbours. It needs NumPy.

    scripts/rough-traffic.py shallow entropy --seed 3 [-- more options for `safezone backtest`]

It prints the traffic for each site and second, and the delays of the alerts.
"""
import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path

import numpy as np

WINDOW, STEP, REGIONS, CATEGORIES = 6000, 5, 8, 30
RECORDS_PER_TICK = 15_000
USUAL_BAD_PART = 0.15

STORIES = {
    "calm": "the value stays 5% from its limit",
    "median": "the limit is at the value's median",
    "waves": "a smooth crossing and recovery about once a minute",
    "shallow": "a shallow crossing of a few seconds every two minutes",
    "hover": "the value wanders around its limit",
    "jump-all": "a flood at every site takes the value across within one tick",
    "jump-one": "a flood at one site does",
}


def value_of(sums, statistic):
    if statistic == "entropy":
        parts = sums / sums.sum(-1, keepdims=True)
        return -(parts * np.log2(np.where(parts > 0, parts, 1))).sum(-1)
    n, x, y, xx, yy, xy = np.moveaxis(sums, -1, 0)
    return (xy - x * y / n) / np.sqrt((xx - x * x / n) * (yy - y * y / n))


class Fleet:
    """Each site's expected records of each kind, step by step. Kind 0 is the bad one."""

    def __init__(self, rng, sites, statistic):
        self.rng, self.region = rng, rng.integers(REGIONS, size=sites)
        size = np.minimum(rng.pareto(1.6, sites) + 0.3, 30)
        self.size = size / size.mean()
        if statistic == "entropy":
            self.sums_of_kind = np.eye(CATEGORIES, dtype=np.int64)
        else:
            x, y = np.r_[400, rng.integers(5, 200, 11)], np.r_[900, rng.integers(1, 500, 11)]
            self.sums_of_kind = np.stack([np.ones_like(x), x, y, x * x, y * y, x * y], 1)
        kinds = len(self.sums_of_kind)
        habits = rng.lognormal(0, 0.5, (REGIONS, kinds))[self.region] * rng.lognormal(0, 0.3, (sites, kinds))
        self.mix = habits / np.arange(1, kinds + 1) ** 0.7
        self.wander, self.burst = np.zeros((sites, kinds)), np.zeros((sites, kinds))
        self.failed, self.failed_until = None, 0

    def step(self, step):
        rng, (sites, kinds) = self.rng, self.mix.shape
        self.wander = 0.97 * self.wander + 0.04 * rng.standard_t(5, (sites, kinds))
        self.burst *= 0.85
        starts = np.flatnonzero(rng.random(sites) < 0.002)
        self.burst[starts, rng.integers(1, kinds, len(starts))] += np.minimum(0.2 * rng.pareto(1.3, len(starts)), 20)
        mix = self.mix * np.exp(self.wander.clip(-2, 2))
        mix[:, 0] = 0
        good = self.size[:, None] * (mix / mix.sum(1, keepdims=True) + self.burst)
        if step >= self.failed_until + 240 and rng.random() < 0.01:
            self.failed, self.failed_until = rng.integers(REGIONS), step + rng.integers(60, 300)
        if step < self.failed_until:
            down, spare = self.region == self.failed, self.region == (self.failed + 1) % REGIONS
            good[spare] += good[down].sum(0) * (self.size[spare] / self.size[spare].sum())[:, None]
            good[down] = 0
        return good * RECORDS_PER_TICK


def course(story, rng, steps):
    """Where the value is to be after each step, as a part of the window's traffic that is bad beyond the limit."""
    seconds = (np.arange(steps) - WINDOW / STEP).clip(0) * STEP / 10
    if story == "waves":
        return -0.002 * np.cos(2 * np.pi * seconds / 67)
    if story == "shallow":
        return -0.003 + 0.0032 * np.exp(-(((seconds % 121 - 60) / 12) ** 2))
    wander = np.zeros(steps)
    for step in range(1, steps):
        wander[step] = 0.9 * wander[step - 1] + 2e-5 * rng.standard_normal()
    return wander


def generate(story, statistic, sites, seconds, seed):
    """Returns the sums of each tick and site, the limit, and the value at each tick after the first window."""
    rng = np.random.default_rng(seed)
    fleet, steps = Fleet(rng, sites, statistic), (WINDOW + 10 * seconds) // STEP
    of_kind = fleet.sums_of_kind
    panes = np.zeros((steps * STEP, sites, of_kind.shape[1]), np.int32 if statistic == "entropy" else np.int64)
    totals, window = np.zeros((steps * STEP, of_kind.shape[1])), np.zeros(of_kind.shape[1])
    is_steered, goals, reference = story in ("waves", "shallow", "hover"), course(story, rng, steps), None
    toward_firing = -1 if statistic == "entropy" else 1

    def with_bad(good, part):
        return good * (1 - part) + np.eye(good.shape[-1])[0] * good.sum(-1, keepdims=True) * part

    for step in range(steps):
        good, first = fleet.step(step), step * STEP
        reference = good.sum(0) if reference is None else reference
        if first >= WINDOW:
            window -= totals[first - WINDOW : first - WINDOW + STEP].sum(0)
        part = USUAL_BAD_PART
        if is_steered:
            goal = value_of(with_bad(reference, USUAL_BAD_PART + goals[step]) @ of_kind, statistic)
            parts = np.linspace(0, 0.6, 601)[:, None]
            reached = value_of(window + STEP * with_bad(good.sum(0), parts) @ of_kind, statistic)
            part = np.interp(toward_firing * goal, np.maximum.accumulate(toward_firing * reached), parts[:, 0])
        rates = with_bad(good, part).astype(np.float32)
        noise = rng.standard_normal((STEP, *rates.shape), np.float32)
        counts = np.rint(rates + np.sqrt(rates) * noise).clip(0).astype(np.int64)
        panes[first : first + STEP] = counts if statistic == "entropy" else counts @ of_kind
        totals[first : first + STEP] = panes[first : first + STEP].sum(1)
        window += totals[first : first + STEP].sum(0)

    def values():
        running = totals.cumsum(0)
        return value_of(running[WINDOW:] - running[:-WINDOW], statistic)

    usual = values()
    if is_steered:
        return panes, value_of(with_bad(reference, USUAL_BAD_PART) @ of_kind, statistic), usual
    if story == "median":
        return panes, np.median(usual), usual
    worst = toward_firing * (toward_firing * usual).max()
    limit = worst + toward_firing * 0.05 * abs(worst)
    if story != "calm":
        # Floods of bad and of good records take turns, each just large enough to get the value well over to its side.
        spread = fleet.size / fleet.size.sum()
        for nth, tick in enumerate(range(WINDOW + 600, len(panes) - 50, 610)):
            tick += rng.integers(15)
            at = np.eye(sites)[rng.integers(sites)] if story == "jump-one" else spread
            flood = with_bad(reference, 1.0 - nth % 2) @ of_kind
            goal = limit + toward_firing * abs(limit) * (-0.06 if nth % 2 else 0.02)
            sizes = np.linspace(0, WINDOW / 2, 3001)[:, None]
            reached = value_of(totals[tick - WINDOW + 1 : tick + 1].sum(0) + sizes * flood, statistic)
            added = np.rint(np.outer(at, with_bad(reference, 1.0 - nth % 2)) * sizes[np.abs(reached - goal).argmin()])
            panes = panes.astype(np.int64, copy=False)
            panes[tick] += added.astype(np.int64) @ of_kind
            totals[tick] = panes[tick].sum(0)
    return panes, limit, values()


def delays_ms(changes, across):
    """For each alert, the time since the end of the first tick of its crossing."""
    starts = np.flatnonzero(across[1:] & ~across[:-1]) + 1 + WINDOW
    firing = [change for change in changes[1:] if change["status"] == "FIRING" and change["cut_tick"] >= starts[0]]
    return [change["at_ms"] - 100 * int(starts[starts <= change["cut_tick"]][-1] + 1) for change in firing]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("story", choices=STORIES, help="; ".join(f"{k}: {v}" for k, v in STORIES.items()).replace("%", "%%"))
    parser.add_argument("statistic", choices=["entropy", "correlation"])
    parser.add_argument("--sites", type=int, default=800)
    parser.add_argument("--seconds", type=int, default=1200)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--save", type=Path, help="write the array to this file and print its limit, and run nothing")
    parser.add_argument("--program", default=Path(__file__).parent.parent / "target/release/safezone")
    own, more = (sys.argv[1:] + ["--"])[: (sys.argv + ["--"]).index("--") - 1], sys.argv[(sys.argv + ["--"]).index("--") + 1 :]
    args = parser.parse_args(own)

    panes, limit, values = generate(args.story, args.statistic, args.sites, args.seconds, args.seed)
    side = "--below" if args.statistic == "entropy" else "--above"
    rule = ["--statistic", args.statistic, f"{side}={float(limit)!r}"]
    if args.save:
        np.save(args.save, panes.astype(np.int64, copy=False))
        return print(*rule)
    command = [args.program, "backtest", "--panes", "-", *rule, "--seed", str(args.seed), "--json", *more]
    backtest = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    np.lib.format.write_array_header_1_0(backtest.stdin, {"descr": "<i8", "fortran_order": False, "shape": panes.shape})
    for first in range(0, len(panes), 100):
        backtest.stdin.write(panes[first : first + 100].astype("<i8").tobytes())
    report = json.loads(backtest.communicate()[0])
    per_site = report["sites"] * report["seconds"]
    across = values < limit if args.statistic == "entropy" else values > limit
    delays = delays_ms(report["changes"], across) if (across[1:] & ~across[:-1]).any() else []
    print(json.dumps({
        "story": args.story, "statistic": args.statistic, "seed": args.seed,
        "messages": round(report["messages"] / per_site, 3),
        "worst_10s": round(report["worst_10s_messages"] / report["sites"] / 10, 2),
        "wire_bytes": round(report["wire_bytes"] / per_site, 1),
        "median_delay_ms": statistics.median(delays) if delays else None,
        "broken_promises": len(report["broken_promises"]), "delays_ms": delays,
    }))
    sys.exit(backtest.returncode)


if __name__ == "__main__":
    main()
