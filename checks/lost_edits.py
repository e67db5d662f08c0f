"""An edit that is lost with the store: the administrator who mends that, and the times at which a record proves that one was lost."""

import contextlib
import re
import time
from collections import Counter
from dataclasses import dataclass
from math import inf

import web
from record import PROMISE_MS, now_ms

# Long enough for another crossing or two, with their faults.
UNMENDED_S = 15


def is_behind(status):
    return status["status"] == "UNCERTAIN" and status["reason_code"] == "store_behind"


def files_of(sites):
    """The rules that each site runs, where the runbook says that they are."""
    for site in sites:
        with contextlib.suppress(OSError):
            yield (site.data / "rules.toml").read_text()


def added_rule(text):
    """The only edit that these trials make while they lose stores is to replace one added rule with another."""
    return "".join(re.findall(r"added-\d+", text))


def administer(record, cluster):
    """Follows the runbook a while after a status has asked for that. Whether it was right to ask is for the judges."""
    while True:
        since = now_ms()
        while not any(poll["code"] == 200 and poll["sent"] > since + PROMISE_MS and is_behind(poll["status"]) for poll in record["poll"][-50:]):
            time.sleep(0.1)
        time.sleep(UNMENDED_S)
        files, path, sent = list(files_of(cluster.sites)), cluster.directory / "mended.toml", now_ms()
        path.write_text(right := max(files, key=added_rule))
        web.wait_for(lambda: cluster.run("rules", "apply", path).returncode == 0, inf)
        if len(set(map(added_rule, files)) - {""}) > 1:
            # The store was lost while an edit was on its way, so no rules are what all of the sites followed.
            web.wait_for(lambda: cluster.run("store", "confirm").returncode == 0, inf)
        record.add("mend", rule=added_rule(right), sent=sent, code=0, at=now_ms())


@dataclass
class Lack:
    """The store surely lacked an edit from `up` to `asked`, and possibly from `began` to `mended`."""

    began: float
    up: float
    asked: float = inf
    mended: float = inf


def lacks(record):
    """It goes by the edits, the backups and the losses, and by no status. A coordinator that keeps running must put the edit back."""
    steps = [(each["at"], kind, each) for kind in ("apply", "mend", "backup", "cold_store") for each in record[kind]]
    stored, backup, in_force, found = set(), set(), None, []
    for at, kind, step in sorted(steps, key=lambda step: step[0]):
        is_lacking = bool(found) and found[-1].mended == inf
        if kind == "backup":
            backup = set(stored)
        elif kind == "cold_store":
            # Of an edit in the last moments, only the sites can say whether any trace is left. One site alone is not believed.
            followed = {rule for rule, sites in Counter(step["followed"]).items() if rule and sites > 1}
            followed |= {in_force["rule"]} if in_force and in_force["at"] + PROMISE_MS < step["began"] else set()
            stored = set(backup) if step["disk"] == "old" else set()
            if followed - stored - {""} and not is_lacking:
                found.append(Lack(step["began"], at))
            elif not is_lacking and in_force and in_force["rule"] not in stored:
                in_force = None
        elif step["code"] == 0:
            stored.add(step["rule"])
            if kind == "mend" and is_lacking:
                found[-1].asked, found[-1].mended = step["sent"], at
            if kind == "mend" or not is_lacking:
                in_force = step
    return found
