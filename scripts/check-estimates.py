#!/usr/bin/env python3
"""Compares the estimates of `safezone rules check` with a real site's memory, and with a backtest's traffic.

    scripts/check-estimates.py target/release    # needs numpy and pyarrow, and takes about five minutes

It fails if an estimate is off by more than a factor of two.
"""

import io
import json
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa

PROGRAMS = Path(sys.argv[1])
SCENARIO_RULES = Path(__file__).resolve().parent.parent / "scenarios/rules"
UNITS = {"B": 1, "kB": 1e3, "MB": 1e6, "GB": 1e9}

# The window is full after two minutes, and the load goes on for a little longer.
LOAD_S, BATCHES_PER_S = 150, 4
FIELDS = """window = "2m"
[fields]
status = { type = "number" }
bytes = { type = "number" }
ms = { type = "number" }
customer = { type = "string" }
"""
RULES = {
    "fleet": 'value = "correlation(ms, bytes)"\nabove = 0.9',
    "errors": 'value = "mean(status >= 500)"\nabove = 0.05\nby = ["customer"]\nfor = "1m"',
    "latency": 'value = "quantile(ms, 0.99, [100, 500, 2500, 10000])"\nabove = 2500\nby = ["customer"]',
    "spread": 'value = "variance(ms)"\nabove = 1e9\nby = ["customer"]\nfor = "1m"',
    "bandwidth": 'value = "rate(bytes)"\nabove = 1e12\nby = ["customer"]',
}
TERMS = ["ms", "bytes", "bytes * (ms > 300)", "status == 200", "status == 404"]
TERMS += [f"ms > {ms}" for ms in (30, 100, 200, 400, 800, 3000)] + [f"bytes > {4**power}" for power in range(6, 12)]
MEANS = {f"m{at}": f'value = "mean({term})"\nabove = 1e9\nby = ["customer"]' for at, term in enumerate(TERMS)}
RULES |= MEANS
# The rules, the keys, the records a second, and whether a few keys have most of the records.
MEMORY_CASES = [
    (["fleet"], 1000, 50_000, False),
    (["errors"], 30_000, 50_000, False),
    (["latency"], 30_000, 20_000, False),
    (["spread"], 3_000, 20_000, False),
    (["errors", "latency", "bandwidth"], 20_000, 50_000, False),
    (["errors", "latency", "bandwidth"], 20_000, 50_000, True),
    (["errors", "latency", "bandwidth"], 300_000, 100_000, True),
    (["errors", "latency", "bandwidth", *MEANS], 100_000, 100_000, False),
    (["errors", "latency", "bandwidth", *MEANS], 100_000, 100_000, True),
]
# The scenario, its rules, its keys, and whether it is calm. A keyed rule is at its busiest when it is pushed.
TRAFFIC_CASES = [
    (["calm-entropy"], "entropy", 1, True),
    (["hover-correlation"], "correlation", 1, False),
    (["customers-calm", "--customers", "2000"], "customers", 2000, True),
    (["customers-bad-day", "--customers", "2000", "--protocol", "push"], "customers", 2000, False),
]


def run(program, *arguments):
    return subprocess.check_output([PROGRAMS / program, *map(str, arguments)], text=True)


def estimates(text, keys, rate, is_skewed=True):
    """What `rules check` gives for the whole file: its memory, its calm traffic, and its busy traffic."""
    with tempfile.NamedTemporaryFile("w") as file:
        print(text, file=file, flush=True)
        total = run("safezone", "rules", "check", file.name, "--keys", keys, "--rate", rate).split("is valid")[1]
    sizes = [float(number) * UNITS[unit] for number, unit in re.findall(r"([\d.]+) (\w?B)(?:,|/s)", total)]
    even = None if is_skewed else re.search(r"or ([\d.]+) (\w?B) if no keys", total)
    return float(even[1]) * UNITS[even[2]] if even else sizes[0], sizes[1], sizes[-1]


def feed(url, keys, rate, is_skewed):
    random, count = np.random.default_rng(), rate // BATCHES_PER_S
    names = pa.array([f"www.c{key:06}.example" for key in range(keys)])
    weights = np.cumsum(1 / np.arange(1, keys + 1) ** float(is_skewed))
    start = time.monotonic()
    for batch in range(LOAD_S * BATCHES_PER_S):
        table = pa.table({
            "status": np.where(random.random(count) < 0.005, 500, 200),
            "bytes": random.lognormal(9, 1.5, count).astype(int),
            "ms": random.lognormal(4.5, 1, count).astype(int),
            "customer": names.take(np.searchsorted(weights, random.random(count) * weights[-1])),
        })
        body = io.BytesIO()
        with pa.ipc.new_stream(body, table.schema) as stream:
            stream.write(table)
        headers = {"Content-Type": "application/vnd.apache.arrow.stream"}
        urllib.request.urlopen(urllib.request.Request(url + "/v1/records", body.getvalue(), headers)).read()
        time.sleep(max(0, start + (batch + 1) / BATCHES_PER_S - time.monotonic()))


def memory(case):
    names, keys, rate, is_skewed = case
    text = FIELDS + "".join(f'[[rule]]\nname = "{name}"\n{RULES[name]}\n' for name in names)
    with tempfile.TemporaryDirectory() as folder:
        config, manifest = Path(folder, "rules.toml"), Path(folder, "cluster.json")
        config.write_text(text)
        command = [PROGRAMS / "safezone", "local", "--config", config, "--dir", folder, "--sites", "1"]
        cluster = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            while not manifest.exists() and cluster.poll() is None:
                time.sleep(0.2)
            site = next(node for node in json.loads(manifest.read_text())["processes"] if node["role"] == "site")
            feed(site["url"], keys, rate, is_skewed)
            peak = 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{site['pid']}/status").read_text())[1])
        finally:
            cluster.terminate()
            cluster.wait()
    what = f"MB: {', '.join(names[:3])}{' and more' * (len(names) > 3)}; {keys} {'uneven' if is_skewed else 'even'} keys, {rate} a second"
    return what, estimates(text, keys, rate, is_skewed)[0] / 1e6, peak / 1e6


def traffic(scenario, rules, keys, is_calm, wait):
    flags = ["--sites", 60, "--duration", "4m", "--coordinators", 3, "--seed", time.time_ns() % 10**6, "--for", wait]
    report = json.loads(run("safezone-lab", "backtest", "--json", "--scenario", *scenario, *flags))
    text = re.sub(r"(?m)^for = .*\n", "", (SCENARIO_RULES / f"{rules}.toml").read_text())
    _, calm, busy = estimates(text.replace("[[rule]]", f'[[rule]]\nfor = "{wait}"'), keys, 150_000)
    measured = report["wire_bytes"] / report["sites"] / report["seconds"]
    return f"B/s: {' '.join(scenario)} --for {wait}", calm if is_calm else busy, measured


def main():
    rows = list(ThreadPoolExecutor(len(MEMORY_CASES)).map(memory, MEMORY_CASES))
    rows += [traffic(*case, wait) for case in TRAFFIC_CASES for wait in ["0s", "1m"]]
    print("| Case | Estimate | Measured | Ratio |\n|---|--:|--:|--:|")
    for what, estimate, measured in rows:
        print(f"| {what} | {estimate:.0f} | {measured:.0f} | {estimate / measured:.2f} |")
    return any(not 0.5 <= estimate / measured <= 2 for _, estimate, measured in rows)


if __name__ == "__main__":
    sys.exit(main())
