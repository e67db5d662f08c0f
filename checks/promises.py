#!/usr/bin/env python3
"""Runs clusters under load and faults, records what their clients see, and checks each promise against that."""

import argparse
import multiprocessing
import os
import shutil
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import judge
import judge_options
import mutations
import trial
from record import Record
from truth import Truth
from verdicts import summary

RECORD = "record.jsonl.gz"
JUDGES = judge.JUDGES | judge_options.JUDGES
# The short trial stages no occasion for these. A whole run must have one for every judge.
NOT_IN_SHORT = {
    "a_lost_edit_is_never_taken_for_calm",
    "the_wait_of_a_key_shows_as_pending",
    "a_new_rule_is_decided_within_3_s",
    "a_lost_disk_may_have_held_a_silent_key",
    "a_missing_site_is_one_alert",
    "pages_open_and_end_by_both_values",
}


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--seed", type=int, default=1, help="chooses the records and the faults, but not the scheduling")
    parser.add_argument("--duration", type=int, default=240, metavar="SECONDS", help="of each trial; all run at once")
    parser.add_argument("--trial", action="append", choices=trial.PLANS, help="only these; may be repeated")
    # Off by default, since it leaves out most trials and all mutations. It takes two minutes on two cores, against
    # ten on about twenty (checks/README.md). Turn it on for CI, as test.sh does. No journal entry weighs it;
    # journal/outside-check-of-every-promise.md records runs with and without it.
    parser.add_argument("--short", action="store_true", help="one small trial, with one fault of each main kind, and no mutations")
    parser.add_argument("--out", type=Path, help="a new folder for the records and the nodes' logs")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="run nothing, and judge an earlier run's records")
    return parser.parse_args()


def run_trials(args):
    out = args.out or Path(tempfile.mkdtemp(prefix="safezone-check-"))
    print(f"Recording to {out}", flush=True)
    processes = []
    plans = {"short": trial.SHORT_PLAN} if args.short else {name: trial.PLANS[name] for name in args.trial or trial.PLANS}
    for name, plan in plans.items():
        job = (name, plan, args.binary.resolve(), out.resolve() / name, args.seed, None if args.short else args.duration)
        processes.append(multiprocessing.Process(target=trial.run, args=job))
        processes[-1].start()
        time.sleep(2)  # Clusters that start together could choose the same free ports.
    for process in processes:
        process.join()
    return out


def circumstances(record, truth):
    sent = sum(ack["answer"]["accepted"] for ack in record["ack"])
    modes = Counter(episode["mode"] for episode in record["episode"])
    loads = [sample["load"] for sample in record["load"]]
    yield f"{sent:,} records in {len(record['ack']):,} batches, {len(record['outage'])} outages, {len(record['clock_step'])} clock steps, modes {dict(modes)}"
    delays = [ms for rule, tick, due, ms in judge.waits(record, truth) if truth.statuses[rule].get(tick - 1) != due]
    if delays:
        yield f"{len(delays)} crossings, delay median {statistics.median(delays):.0f} ms, worst {max(delays):.0f} ms"
    worst = {what: max((s["ms"] for s in record["stall"] if s["what"] == what), default=0) for what in ("scheduler", "fsync")}
    yield f"load {min(loads):.0f} to {max(loads):.0f}, {len(record['stall'])} stalls over 100 ms, worst in ms {worst}"


def diagnosis(record, truth, at):
    """What else was going on in the seconds around a complaint."""
    outages = [o for role in ("site", "coordinator", "etcd") for o in truth.outages(role, at - 4000, at + 3000)]
    words = [f"{o['node']} {o['how']}/{o['disk']} {o['began'] - at:+.0f}..{o['back'] - at:+.0f}" for o in outages[:7]]
    words += [f"{s['node']} stepped {s['step_s']} s {s['began'] - at:+.0f}..{s['ended'] - at:+.0f}" for s in record["clock_step"] if s["began"] - 3000 < at < s["ended"] + 4000]
    stalls = [stall for stall in record["stall"] if abs(stall["at"] - at) < 4000]
    return ", ".join(words + [f"{s['what']} stalled {s['ms']} ms at {s['at'] - at:+.0f}" for s in stalls[:5]])


def report(folder):
    """The lines to print, how many checks of each judge failed, and the judges that made any."""
    if not (folder / RECORD).exists():
        return [f"{folder.name}: BROKEN, it left no record"], {"record": 1}, set()
    record = Record.load(folder / RECORD)
    truth = Truth(record)
    lines, broken, tried = [f"{folder.name}, seed {record.setup['seed']}"], {}, set()
    lines += [f"  {line}" for line in circumstances(record, truth)]
    for check, promise in JUDGES.items():
        title = f"{promise:<6}{check.__name__.replace('_', ' ')}"
        checks = list(check(record, truth))
        more, complaints = summary(title, checks, lambda at: f"at {at:.0f}, near: {diagnosis(record, truth, at)}")
        lines += more
        broken[check.__name__] = len(complaints)
        if checks:
            tried.add(check.__name__)
    return lines, broken, tried


def idle_judges(tried, is_short):
    """A judge that has checked nothing has shown nothing, so it fails the run."""
    return sorted({check.__name__ for check in JUDGES} - tried - (NOT_IN_SHORT if is_short else set()))


def main():
    args = arguments()
    out, cores = args.judge or run_trials(args), len(os.sched_getaffinity(0))
    folders = sorted((path for path in out.iterdir() if path.is_dir()), reverse=True)
    with multiprocessing.Pool(cores) as pool:
        reports = pool.map(report, folders, chunksize=1)
    for lines, *_ in reversed(reports):
        print("\n".join(lines), flush=True)
    broken = sum(count for _, counts, _ in reports for count in counts.values())
    for name in [] if args.trial else idle_judges({name for *_, tried in reports for name in tried}, args.short):
        print(f"BROKEN: {name.replace('_', ' ')} has checked nothing")
        broken += 1
    if not args.short:
        records = [(folder / RECORD, counts) for folder, (_, counts, _) in zip(folders, reports) if (folder / RECORD).exists()]
        print("mutated records")
        for mutation, outcome in mutations.outcomes(records, cores).items():
            print(f"  {mutation.__name__.replace('_', ' '):<57}{({True: 'caught', False: 'MISSED', None: 'not tried'})[outcome]}")
            # A whole run must have tried everything: a check that met no occasion has shown nothing.
            broken += outcome is False or outcome is None and not args.trial
    if broken or args.out or args.judge:
        print(f"{broken} checks failed. The records are in {out}")
    else:
        print("No check failed.")
        shutil.rmtree(out)
    return 1 if broken or not reports else 0


if __name__ == "__main__":
    sys.exit(main())
