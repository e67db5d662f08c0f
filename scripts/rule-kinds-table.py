#!/usr/bin/env python3
"""Replays each keyed rule of some files by itself, through the product and through push, and prints a row for each.

    scripts/rule-kinds-table.py --seed 7 scenarios/rules/target.toml scenarios/rules/kinds.toml

The traffic is that of scenarios/kinds.toml, which has a sample of the customers. What the messages carry is scaled up
to all of them. Every answer is checked, and the exit code is 1 if a promise broke. Figures are for each site and second.
"""

import argparse
import importlib
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).parent.parent
SCENARIO = ROOT / "scenarios/kinds.toml"
samples = importlib.import_module("long-tail-table")


def print_row(args: argparse.Namespace, name: str, config: str) -> bool:
    """Says whether every promise held."""
    with tempfile.TemporaryDirectory() as folder:
        rules, scenario = Path(folder, "rules.toml"), Path(folder, "scenario.toml")
        rules.write_text(config)
        scenario.write_text(re.sub(r"judge_one_in = \d+", f"judge_one_in = {args.sample}", SCENARIO.read_text()))
        command = [args.lab, "backtest", "--scenario", scenario, "--config", rules, "--seed", str(args.seed)]
        command += ["--loss", args.loss, "--json", "--protocol"]
        with ThreadPoolExecutor() as pool:
            outputs = pool.map(lambda protocol: subprocess.check_output([*command, protocol]), ("floors", "push"))
        reports = [json.loads(output) for output in outputs]
    (messages, ours), (_, push) = (samples.scaled_up(report, args.sample) for report in reports)
    broken = [promise for report in reports for promise in report["broken_promises"]]
    print(f"| `{name}` | {messages:.2f} | {ours:,.0f} | {push:,.0f} | {ours / push:.3f} |", *broken[:3], flush=True)
    return not broken


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--only", action="append", metavar="RULE")
    parser.add_argument("--lab", default=ROOT / "target/release/safezone-lab")
    parser.add_argument("--loss", default="1%")
    parser.add_argument("--sample", type=int, default=16, help="replay one in so many customers")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    all_held = True
    for path in args.files:
        head, *rules = path.read_text().split("[[rule]]")
        for text in rules:
            rule = tomllib.loads(text)
            if "by" in rule and (not args.only or rule["name"] in args.only):
                all_held &= print_row(args, rule["name"], f"{head}[[rule]]{text}")
    return int(not all_held)


if __name__ == "__main__":
    sys.exit(main())
