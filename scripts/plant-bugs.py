#!/usr/bin/env python3
"""Shows that the tests can fail: plants the bugs of planted-bugs.toml in a copy of the source, and expects a catch.

All of them go in together, each behind a switch, so the copy is compiled only once. A bug is caught if its test passes
with every switch off, and fails for the right reason with that bug's switch on.

Usage: scripts/plant-bugs.py [NAME...]
       scripts/plant-bugs.py --check     only checks that every edit still fits the source
"""

import functools
import os
import re
import subprocess
import sys
import time
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "target" / "planted" / "source"
# Cargo would take a planted build for a fresh one of the real source, so the two never share a directory.
BUILD = ROOT / "target" / "planted" / "build"
# The environment variable that names the bug to switch on.
# It is unset by default, when the copy behaves as the real source does. With it one build serves all the bugs, and
# most then take seconds each; the time saved was not measured. Only this script should set it. See "One build" in
# journal/planted-bugs.md.
SWITCH = "PLANTED_BUG"


def switched(name, old, new):
    """A Rust expression that is `new` while this bug is switched on, and otherwise `old`."""
    is_named = f'std::env::var_os("{SWITCH}").is_some_and(|bug| bug == "{name}")'
    is_on = f"static IS_ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {is_named}); *IS_ON"
    return f"(if {{ {is_on} }} {{ {new} }} else {{ {old} }})"


def planted_files(bugs):
    """Returns the new contents of each file that has a bug in it, by its path in the repository."""
    texts, stale = {}, []
    for name, bug in bugs.items():
        for file, old, new, *context in bug["edits"]:
            before = "".join(context)
            path = Path("crates", file)
            text = texts.get(path) or ((ROOT / path).read_text() if (ROOT / path).exists() else "")
            if text.count(before + old) != 1:
                stale.append(f"{name}: {path} has {before + old!r} {text.count(before + old)} times, and should have it once.")
            texts[path] = text.replace(before + old, before + switched(name, old, new))
    if stale:
        sys.exit("\n".join([*stale, "Bring scripts/planted-bugs.toml up to date."]))
    return {path: text.encode() for path, text in texts.items()}


def update_copy(planted):
    """Writes only the files that differ, so that a second run compiles only what has changed."""
    listing = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    paths = map(Path, subprocess.check_output(listing, cwd=ROOT, text=True).splitlines())
    wanted = {COPY / path: planted.get(path) or (ROOT / path).read_bytes() for path in paths if (ROOT / path).is_file()}
    for path in [path for path in COPY.rglob("*") if path.is_file() and path not in wanted]:
        path.unlink()
    for path, contents in wanted.items():
        if not path.exists() or path.read_bytes() != contents:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(contents)


@functools.cache
def run_test(arguments, bug_name=""):
    environment = {**os.environ, "CARGO_TARGET_DIR": str(BUILD), "RUST_BACKTRACE": "0", SWITCH: bug_name}
    return subprocess.run(["cargo", "test", *arguments.split()], cwd=COPY, env=environment, capture_output=True, text=True)


def try_bug(name, bug):
    """Returns what is wrong, or None if the bug was caught."""
    sound = run_test(bug["test"])
    if "test result:" not in sound.stdout:
        errors = [message for message in re.split(r"(?m)^(?=error|warning)", sound.stderr) if message.startswith("error")]
        sys.exit(f"The copy did not compile. Is each edit a whole expression?\n{''.join(errors)}")
    if sound.returncode != 0:
        return f"the test fails without the bug:\n{sound.stdout[-2000:]}"
    if "ok. 0 passed" in sound.stdout:
        return "there is no such test"
    run = run_test(bug["test"], name)
    if run.returncode == 0:
        return "the test passed"
    # The compiler's warnings quote the source, so only what the test itself printed counts.
    output = run.stdout + run.stderr.rpartition("Running ")[2]
    return None if re.search(bug["shows"], output) else f"the test failed for another reason:\n{run.stdout[-2000:]}"


def main(names):
    bugs = tomllib.loads((ROOT / "scripts" / "planted-bugs.toml").read_text())
    planted = planted_files(bugs)
    if names == ["--check"]:
        return
    if unknown := [name for name in names if name not in bugs]:
        sys.exit(f"scripts/planted-bugs.toml has no bug named {unknown[0]}.\n\n{__doc__}")
    update_copy(planted)
    missed = 0
    for name in names or bugs:
        start = time.monotonic()
        problem = try_bug(name, bugs[name])
        print(f"{name} ({time.monotonic() - start:.0f} s): {'NOT CAUGHT: ' + problem if problem else 'caught'}", flush=True)
        missed += problem is not None
    sys.exit(1 if missed else 0)


main(sys.argv[1:])
