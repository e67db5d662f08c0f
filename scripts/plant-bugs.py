#!/usr/bin/env python3
"""Shows that the tests can fail: plants each bug of planted-bugs.toml in a copy of the source, and expects a catch.

Usage: scripts/plant-bugs.py [NAME...]
"""

import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "target" / "planted" / "source"
# Cargo would take a planted build for a fresh one of the real source, so the two never share a directory.
BUILD = ROOT / "target" / "planted" / "build"


def copy_source():
    shutil.rmtree(COPY, ignore_errors=True)
    for name in subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines():
        (COPY / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, COPY / name)


def try_bug(bug):
    """Returns what is wrong, or None if the bug was caught."""
    originals = {}
    try:
        for name, old, new in bug["edits"]:
            path = COPY / "crates" / name
            text = path.read_text()
            originals.setdefault(path, text)
            if text.count(old) != 1:
                return f"{name} has {old!r} {text.count(old)} times; bring planted-bugs.toml up to date"
            path.write_text(text.replace(old, new))
        environment = {**os.environ, "CARGO_TARGET_DIR": str(BUILD), "RUST_BACKTRACE": "0"}
        command = ["cargo", "test", *bug["test"].split()]
        run = subprocess.run(command, cwd=COPY, env=environment, capture_output=True, text=True)
    finally:
        for path, text in originals.items():
            path.write_text(text)
    if "test result:" not in run.stdout:
        return f"the test did not run:\n{run.stderr[-2000:]}"
    if run.returncode == 0:
        return "the test passed"
    output = run.stdout + run.stderr
    return None if re.search(bug["shows"], output) else f"the test failed for another reason:\n{run.stdout[-2000:]}"


def main():
    bugs = tomllib.loads((ROOT / "scripts" / "planted-bugs.toml").read_text())
    copy_source()
    missed = 0
    for name in sys.argv[1:] or bugs:
        problem = try_bug(bugs[name])
        print(f"{name}: {'caught' if problem is None else 'NOT CAUGHT: ' + problem}", flush=True)
        missed += problem is not None
    shutil.rmtree(COPY)
    sys.exit(1 if missed else 0)


main()
