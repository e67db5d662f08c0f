#!/usr/bin/env python3
"""Edits, restarts, floods, lost stores, bad receivers, power losses and upgrades, under load. judge_operations.py judges each record."""

import argparse
import contextlib
import multiprocessing
import os
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

import customers
import falsehoods
import judge_operations
import web
from clients import FickleReceiver, Readers
from cluster import Cluster
from fleet import SITES, Fleet
from procedures import PROCEDURES
from promises import RECORD
from record import Record, now_ms

SETTLE_S = customers.WINDOW_S + 2 * customers.LEASE_S + 3


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the records and the nodes' logs")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    # Off by default, since it needs a second build. It adds the trials of upgrades, which is a gain
    # that was not measured. Give it before a release, and after a change to the wire or the store.
    # journal/outside-check-of-every-promise.md records such runs.
    parser.add_argument("--older", type=Path, help="a build of an earlier release with the same wire version; without it, no upgrade is tried")
    parser.add_argument("--seed", type=int, default=1, help="chooses the failures and the faults, but not the scheduling")
    parser.add_argument("--trial", action="append", choices=PROCEDURES, help="only these; may be repeated")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="how many trials run at once; one for each core by default")
    parser.add_argument("--judge", action="store_true", help="run nothing, and judge the records that are there")
    return parser.parse_args()


def play(procedure, fleet):
    if procedure.needs_disks:
        fleet.mount_disks()
    fleet.declare()
    # A site does not log a field until it has heard of it, and has by the time that a rule over that field is decided.
    if not web.wait_for(lambda: (web.get(fleet.cluster.leader().url, "/v1/rules/ledger")[1] or {}).get("status") == "SAFE", 20):
        raise RuntimeError("the rules were not decided within 20 s")
    for site in fleet.cluster.sites:
        fleet.load.feed(site)
    Readers(fleet.record, fleet.cluster)
    time.sleep(customers.LEASE_S + 3)
    fleet.record.add("begin", at=now_ms())
    fleet.load.stir()
    procedure.play(fleet)
    time.sleep(5)
    fleet.load.calm_down()
    time.sleep(SETTLE_S - 5)
    fleet.load.send(fleet.cluster.sites[0], {"calm": (1, 1, 0)}, weight=2 * customers.LEDGER_LIMIT)
    time.sleep(5)
    fleet.record.add("end", at=now_ms())
    fleet.load.stop()
    for node in fleet.cluster.nodes:
        if not node.is_alive():
            fleet.record.add("trouble", at=now_ms(), what=f"{node.name} died by itself")


def run_trial(name, args):
    procedure, record, directory = PROCEDURES[name], Record(), args.out.resolve() / name
    directory.mkdir(parents=True)
    threading.excepthook = lambda crash: record.add("trouble", at=now_ms(), what=f"the check itself failed: {crash.exc_value!r}")
    binary, older, receiver = str(args.binary.resolve()), args.older and str(args.older.resolve()), FickleReceiver(record)
    # The flags have only the first rule, as they would long after a fleet was set up.
    first = customers.config({"east": customers.RULES["east"]})
    with contextlib.ExitStack() as cleanup:
        with Cluster(older if procedure.starts_older else binary, directory, first, SITES, procedure.coordinators, *receiver.flags) as cluster:
            try:
                fleet = Fleet(record, cluster, receiver, cleanup, f"{name}/{args.seed}")
                record.add("setup", name=name, seed=args.seed, binary=binary, older=older, regions=dict(fleet.regions))
                play(procedure, fleet)
            except (RuntimeError, OSError, subprocess.SubprocessError):
                record.add("trouble", at=now_ms(), what=traceback.format_exc()[-600:])
            record.save(directory / RECORD)


def run_trials(args):
    names = args.trial or [name for name, procedure in PROCEDURES.items() if not procedure.is_long and (args.older or not procedure.needs_older)]
    if not args.older and any(PROCEDURES[name].needs_older for name in names):
        sys.exit("An upgrade needs --older.")
    for name in names:
        while len(multiprocessing.active_children()) >= args.jobs:
            time.sleep(0.2)
        multiprocessing.Process(target=run_trial, args=(name, args)).start()
        time.sleep(2)  # Clusters that start together could choose the same free ports.
    for process in multiprocessing.active_children():
        process.join()


def report(folder):
    """The lines to print, how many judges found a promise broken, and which falsehoods were caught."""
    record = Record.load(folder / RECORD) if (folder / RECORD).exists() else Record()
    if not record["end"]:
        return [f"{folder.name}: BROKEN, it did not reach its end", *(it["what"] for it in record["trouble"])], 1, {}
    lines, found = judge_operations.report(record)
    return lines, sum(map(bool, found.values())), falsehoods.outcomes(lambda: Record.load(folder / RECORD), found)


def main():
    args = arguments()
    if not args.judge:
        run_trials(args)
    folders = sorted(path for path in args.out.iterdir() if path.is_dir() and path.name in (args.trial or PROCEDURES))
    with multiprocessing.Pool(args.jobs) as pool:
        reports = pool.map(report, folders, chunksize=1)
    print("\n".join(line for lines, _, _ in reports for line in lines), "falsified records", sep="\n")
    broken = sum(count for _, count, _ in reports)
    for falsehood in falsehoods.FALSEHOODS:
        outcomes = [caught[falsehood.__name__] for _, _, caught in reports if falsehood.__name__ in caught]
        print(f"  {falsehood.__name__.replace('_', ' '):<57}caught in {sum(outcomes)} of {len(outcomes)}{'' if all(outcomes) else ', MISSED'}")
        broken += not all(outcomes) or not outcomes and not args.trial
    print(f"{broken} judges failed. The records are in {args.out}")
    return 1 if broken or not reports else 0


if __name__ == "__main__":
    sys.exit(main())
