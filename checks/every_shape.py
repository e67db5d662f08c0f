"""Holds the firing keys of 48 keyed rules against exact arithmetic, with odd numbers and weights, through restarts and edits."""

import argparse
import itertools
import json
import math
import random
import signal
import sys
import time
from collections.abc import Callable
from fractions import Fraction
from operator import itemgetter
from pathlib import Path
from typing import Any

import web
from cluster import Cluster
from oracle import Oracle

SITES, KEYS, ROUNDS, BULK = 4, 1300, 10, 90_000
FIELDS = """lease = "3s"\nweight_field = "w"\n[fields]\nkey = { type = "string" }\nx = { type = "number" }
y = { type = "number" }\nbig = { type = "number" }\nc = { type = "category", values = ["a", "b", "d"] }\n"""
TERMS = ["n", "x", "y", "big", "xx", "xy", "yy", "low", "a", "b", "d"]
Sums = dict[str, int]
Value = Callable[[Sums], Any]


def variance(it: Sums, x: str = "x", y: str = "x") -> Fraction:
    return Fraction(it[x + y] * it["n"] - it[x] * it[y], it["n"] ** 2)


def shares(it: Sums) -> list[float]:
    return [it[name] / it["n"] for name in "abd" if it[name]]


def median(it: Sums) -> Fraction:
    """Only its side of the bound 10 is right."""
    return 10 + Fraction(it["n"] - 2 * it["low"], it["n"])


# Each is tried above and below each of its limits.
SHAPES: dict[str, tuple[Value, list[float]]] = {
    "mean(x)": (lambda it: Fraction(it["x"], it["n"]), [-5, 0, 20]),
    "sum(x)": (lambda it: it["x"], [-100, 0, 500]),
    "count()": (lambda it: it["n"], [30]),
    "rate(y)[10m]": (lambda it: Fraction(it["y"], 600), [0.25]),
    "ratio(y, x)": (lambda it: Fraction(it["y"], it["x"]), [-0.5, 0.75]),
    "ratio(x, y)": (lambda it: Fraction(it["x"], it["y"]), [2]),
    "sum(big)": (lambda it: it["big"], [1e19]),
    "mean(big)": (lambda it: Fraction(it["big"], it["n"]), [1e14]),
    "variance(x)": (variance, [100]),
    "entropy(c)": (lambda it: -sum(p * math.log2(p) for p in shares(it)), [0.9]),
    "herfindahl(c)": (lambda it: sum(p * p for p in shares(it)), [0.6]),
    "quantile(y, 0.5, [5, 10, 30])": (median, [10]),
    "correlation(x, y)": (lambda it: variance(it, "x", "y") / math.sqrt(variance(it) * variance(it, "y", "y")), [0.3]),
    "mean(x) - 2 * mean(y)": (lambda it: Fraction(it["x"] - 2 * it["y"], it["n"]), [1]),
    "max(mean(x), mean(y))": (lambda it: Fraction(max(it["x"], it["y"]), it["n"]), [15]),
    "min(sum(x), sum(y))": (lambda it: min(it["x"], it["y"]), [50]),
    "sum(x) / count() + 3": (lambda it: Fraction(it["x"], it["n"]) + 3, [0]),
    "sum(y) - count() * 8 - 40": (lambda it: it["y"] - it["n"] * 8 - 40, [0]),
    "mean(c == 'a')": (lambda it: Fraction(it["a"], it["n"]), [0.5]),
}
RULES = [(text, side, limit) for text, (_, limits) in SHAPES.items() for limit in limits for side in ("above", "below")]


def config(window: str, minimums: list[int]) -> str:
    return f'window = "{window}"\n{FIELDS}' + "".join(
        f'[[rule]]\nname = "r{nth}"\nby = ["key"]\nvalue = "{text}"\n{side} = {limit}\nmin_records = {minimum}\n'
        for nth, ((text, side, limit), minimum) in enumerate(zip(RULES, minimums))
    )


def draw(dice: random.Random, prefix: str = "k", keys: int = KEYS) -> dict[str, Any]:
    key = f"{prefix}{int(keys * dice.random() ** 1.5)}"
    x, y, c = dice.choice([0, 1, -1, 20, 21, -5, dice.randint(-60, 60)]), dice.choice([0, 1, 8, 10, 11, 25]), dice.choice("aabd")
    weight = dice.choice([1, 1, 1, 2, 7, 2**32 - 1 if dice.random() < 0.02 else 1])
    big = dice.choice([0, 0, 0, 10**14, 10**14 + 1, 9 * 10**18, -9 * 10**18])
    return {"key": key, "x": x, "y": y, "big": big, "c": c, "w": weight}


def terms(record: dict[str, Any]) -> list[int]:
    x, y = record["x"], record["y"]
    return [term * record["w"] for term in (1, x, y, record["big"], x * x, x * y, y * y, y <= 10, *(record["c"] == name for name in "abd"))]


def complaint(cluster: Cluster, nth: int, minimum: int, sums: dict[str, Sums]) -> str | None:
    (text, side, limit), path = RULES[nth], f"/v1/rules/r{nth}/groups?limit=10000"
    code, answer = web.get(random.choice(cluster.coordinators).url, path)
    if code != 200:
        return f"{RULES[nth]} got {code}"
    listed, wrong = {group["group"]["key"] for group in answer["groups"]}, []
    for key, its in sums.items():
        try:
            value = SHAPES[text][0](its) if its["n"] >= minimum else None
        except ZeroDivisionError:
            continue
        is_across = value is not None and (value > limit if side == "above" else value < limit)
        is_near = value is not None and abs(value - limit) <= 1e-9 * abs(limit)
        if is_across != (key in listed) and not is_near:
            wrong.append((key, value and float(value), its["n"], key in listed))
    return f"{RULES[nth]} with min_records {minimum} is wrong for {len(wrong)}: {wrong[:3]}" if wrong else None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the nodes' logs")
    parser.add_argument("--binary", type=Path, default=Path("target/release/safezone"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--window", default="10m", help="at least that; sites keep a longer one in another way")
    parser.add_argument("--down", action="store_true", help="a site with no records is dead throughout")
    args = parser.parse_args()
    args.out.mkdir()
    dice, broken = random.Random(args.seed), 0
    oracle, keys = Oracle(len(TERMS)), set[str]()
    minimums = [dice.choice([1, 10, 25]) for _ in RULES]
    with Cluster(args.binary.resolve(), args.out, config(args.window, minimums), SITES + 1, args.coordinators) as cluster:
        time.sleep(5)
        if args.down:
            cluster.sites[SITES].signal(signal.SIGKILL)
        for turn in range(ROUNDS):
            for site in dice.sample(cluster.sites[:SITES], dice.randint(1, SITES)):
                records = [draw(dice) for _ in range(dice.choice([30, 1500]))]
                if turn % 4 == 2:
                    # A site shares a tick of this size among threads.
                    records += [draw(dice, "bulk", 100) for _ in range(BULK)]
                body = "".join(json.dumps(record) + "\n" for record in records).encode()
                code, answer = web.Client(site.url, 60).send_batch((body, {}), str(dice.random()))
                if code != 200:
                    raise RuntimeError(f"{site.name} did not take a batch")
                for key, own in itertools.groupby(sorted(records, key=itemgetter("key")), itemgetter("key")):
                    oracle.add((key, site), answer["tick"], list(map(sum, zip(*map(terms, own)))))
                    keys.add(key)
            time.sleep(dice.random() * 2)
            fault = dice.choice(["nothing", "leader", "site", "edit"])
            if fault == "edit":
                minimums[dice.randrange(len(RULES))] += 1
                (args.out / "edited.toml").write_text(config(args.window, minimums))
                cluster.run("rules", "apply", str(args.out / "edited.toml")).check_returncode()
            elif fault != "nothing":
                cluster.restart([cluster.leader() if fault == "leader" else dice.choice(cluster.sites[:SITES])])
            sums = {key: dict(zip(TERMS, oracle.whole((key, site) for site in cluster.sites))) for key in keys}
            # This is a check of answers, so it waits far beyond their deadline.
            began, found = time.monotonic(), dict.fromkeys(range(len(RULES)), "")
            time.sleep(4)
            while found and time.monotonic() < began + 45:
                found = {nth: text for nth in found if (text := complaint(cluster, nth, minimums[nth], sums))}
                time.sleep(0.5)
            print(f"after {fault}, {len(found)} rules are wrong at {time.monotonic() - began:.0f} s", *found.values(), sep="\n    ", flush=True)
            broken += len(found)
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
