#!/usr/bin/env python3
"""Replays long-tailed customers through the product and through push, and prints a line for each case.

    scripts/long-tail-table.py --seed 7 --sample 31 day keys

Every answer is checked, and the exit code is 1 if a promise broke. Figures are for each site and second.
With --sample N only every Nth customer is replayed, and what the messages carry is scaled up by N. That overstates
the product's bytes, as a sparser list takes more bits for each key, and can understate its messages.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

CASES = {
    "day": [],
    "keys": ["--failing-keys", "0.1"],
    "scan": ["--scan", "5000000"],
    "sites": ["--failing-sites", "0.7"],
}
RULE = ["--step", "1s", "--statistic", "mean", "--above", "0.05", "--min-records", "1000", "--window", "5m"]
WINDOW_S = 300
# The bytes of a message that speaks of no key, and what each further packet adds to its payload.
EMPTY_BYTES = {"floors": 139, "push": 131}
PACKETS = 1 + 126 / 1400


@dataclass
class Result:
    messages: float
    wire_bytes: float
    changes: int
    broken: list[str]
    timing: str


def scaled_up(report: dict[str, Any], sample: int) -> tuple[float, float]:
    """The messages and the bytes for each site and second, had there been `sample` times as many keys."""
    each = report["sites"] * report["seconds"]
    messages, wire_bytes = report["messages"] / each, report["wire_bytes"] / each
    carried = max(0, wire_bytes - messages * EMPTY_BYTES[report["protocol"]])
    return messages, wire_bytes + carried * (sample - 1) * PACKETS


def replay(args: argparse.Namespace, case: str, protocol: str) -> Result:
    fleet = ["--sites", str(args.sites), "--seed", str(args.seed)]
    sample = args.push_sample if protocol == "push" and args.push_sample else args.sample
    size = ["--keys", str(args.keys), "--seconds", str(WINDOW_S + args.seconds), "--sample", str(sample)]
    flags = ["--protocol", protocol, "--for", args.wait, "--json", "--timing", *args.threads]
    with subprocess.Popen([args.lab, "long-tail", *fleet, *size, *CASES[case]], stdout=subprocess.PIPE) as cells:
        command = [args.lab, "backtest", "--cells", "-", *fleet, *RULE, *flags]
        done = subprocess.run(command, stdin=cells.stdout, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        sys.exit(done.stderr)
    report = json.loads(done.stdout)
    messages, wire_bytes = scaled_up(report, sample)
    return Result(messages, wire_bytes, len(report["changes"]), report["broken_promises"], done.stderr.strip())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--lab", default=Path(__file__).parent.parent / "target/release/safezone-lab")
    parser.add_argument("--sites", type=int, default=800)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=int, default=600, help="how long traffic is counted")
    parser.add_argument("--for", dest="wait", default="1m")
    parser.add_argument("--sample", type=int, default=1)
    parser.add_argument("--push-sample", type=int, help="another sample for push, whose bytes hardly depend on it")
    parser.add_argument("--threads", type=lambda count: ["--threads", count], default=[])
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    is_broken = False
    for case in args.cases:
        with ThreadPoolExecutor() as pool:
            ours, push = pool.map(partial(replay, args, case), EMPTY_BYTES)
        broken = ours.broken + push.broken
        is_broken |= bool(broken)
        print(
            f"{case}, {args.keys} keys, for {args.wait}, 1 in {args.sample}: {ours.messages:.3f} messages and",
            f"{ours.wire_bytes:.0f} bytes, which is {ours.wire_bytes / push.wire_bytes:.3f} of push's {push.wire_bytes:.0f}.",
            f"{ours.changes} changes, {len(broken)} broken promises. {ours.timing}",
            *broken[:3],
            flush=True,
        )
    return int(is_broken)


if __name__ == "__main__":
    sys.exit(main())
