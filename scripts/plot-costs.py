#!/usr/bin/env python3
"""Measures and draws the cost against the number of sites, the number of groups and the distance to the limit.

    scripts/plot-costs.py measure > runs.jsonl    # about three core-hours; `measure K N` does part K of N
    scripts/plot-costs.py draw runs.jsonl docs/images/costs.svg    # needs matplotlib
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

LAB = os.environ.get("SAFEZONE_LAB", Path(__file__).parent.parent / "target/release/safezone-lab")
PUSH = ["--protocol", "push"]

# For each plot: its axis, the figure that it shows, its points, and each line's options at a point.
PLOTS = {
    "sites": ("sites", "messages", [10, 50, 200, 800, 3000, 10000], {
        "calm": lambda n: ["--scenario", "calm-correlation", "--sites", n],
        "a crossing every minute": lambda n: ["--scenario", "waves-correlation", "--sites", n],
        "push": lambda n: ["--scenario", "calm-correlation", "--sites", n, *PUSH],
    }),
    "groups": ("customers, at 200 sites", "wire_bytes", [100, 1000, 3000, 10000, 30000], {
        "3 s": lambda n: customers(n, "0s"),
        'for = "1m"': lambda n: customers(n, "1m"),
        "push, 3 s": lambda n: customers(n, "0s") + PUSH,
        'push, for = "1m"': lambda n: customers(n, "1m") + PUSH,
    }),
    "distance": ("typical distance to the limit, in traffic turned bad", "messages", [1e-5, 1e-4, 3e-4, 1e-3, 3e-3, 1e-2], {
        "3 s": lambda depth: wandering(depth),
        'for = "1m"': lambda depth: wandering(depth) + ["--for", "1m"],
        "push, 3 s": lambda depth: wandering(depth) + PUSH,
    }),
}


def customers(count, wait):
    return ["--scenario", "customers", "--sites", 200, "--customers", count, "--for", wait]


def wandering(depth):
    """A value that is `depth` short of its limit, and wanders as much as that of `hover` does."""
    path = Path(tempfile.gettempdir(), f"safezone-wandering-{depth}-{os.getpid()}.toml")
    path.write_text(f"[[steer]]\ndepth = {depth}\nwobble = {5e-5 / depth}\ncurve = [[0, -1]]\n")
    return ["--scenario", path]


def measure(part=0, parts=1):
    runs = [(plot, line, x, options) for plot, (_, _, xs, lines) in PLOTS.items() for line, options in lines.items() for x in xs]
    for plot, line, x, options in runs[int(part) :: int(parts)]:
        command = [LAB, "backtest", *options(x), "--coordinators", 3, "--seed", 7, "--json"]
        report = json.loads(subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE).stdout)
        y = report[PLOTS[plot][1]] / report["sites"] / report["seconds"]
        print(json.dumps({"plot": plot, "line": line, "x": x, "y": y}), flush=True)


def draw(runs, picture):
    import matplotlib.pyplot as plt

    runs = [json.loads(line) for line in Path(runs).read_text().splitlines()]
    plt.rcParams.update({"svg.fonttype": "none", "font.size": 9, "axes.spines.top": False, "axes.spines.right": False})
    figure, panels = plt.subplots(1, len(PLOTS), figsize=(12, 3.4), layout="constrained")
    for panel, (plot, (axis, unit, _, lines)) in zip(panels, PLOTS.items()):
        for line in lines:
            points = sorted((run["x"], run["y"]) for run in runs if (run["plot"], run["line"]) == (plot, line))
            panel.plot(*zip(*points), "o--" if line.startswith("push") else "o-", markersize=3, label=line)
        panel.set(xscale="log", xlabel=axis, ylabel=f"{unit.replace('_', ' ')} per site per second")
        panel.set(**({"yscale": "log"} if unit == "wire_bytes" else {"ylim": (0, 0.9)}))
        panel.legend(frameon=False, ncols=2, loc="upper left")
    figure.savefig(picture, metadata={"Date": None})


if __name__ == "__main__":
    commands = {"measure": measure, "draw": draw}
    if len(sys.argv) < 2 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
