"""The rules and the load of operations.py. The customers of a cohort send the same records, so they share one true value."""

import functools
import itertools
import json
import random
import threading
import time

import web
from record import now_ms

WINDOW_S, LEASE_S, SLOW_FOR_S, MAX_GROUPS = 8, 4, 24, 4000
LEDGER_LIMIT = 10**9
ORIGINS = ["east", "west", "edge", "quiet", "shop", "unused"]
NDJSON = {"Content-Type": "application/x-ndjson"}
ERRORS = {"value": "mean(status >= 500)", "above": 0.25}
KEYED = {**ERRORS, "by": ["customer"], "max_groups": MAX_GROUPS}
# A rule with an `origin` counts only the records that have it.
RULES = {
    "east": {**ERRORS, "origin": "east"},
    "west": {**ERRORS, "origin": "west", "for": 2},
    "regions": {**ERRORS, "origin": "edge", "by": ["site.region"]},
    "customers": KEYED,
    "slow": {**KEYED, "for": SLOW_FOR_S},
    "silence": {"value": "count()", "below": 1, "origin": "quiet", "by": ["customer"]},
    # It fires once, on the last record of a trial, and its value then says whether every record was counted once.
    "ledger": {"value": "sum(bytes)", "where": "origin != 'unused'", "above": LEDGER_LIMIT, "window": 86400},
}
TIDES = {"east": "east", "west": "west", "poison": "shop", "lull": "quiet"} | {f"tide{nth}": "shop" for nth in range(5)}
WAITERS = [f"waiter{nth}" for nth in range(12)]
COHORTS = TIDES | dict.fromkeys([*WAITERS, "stuck", "crowd", "calm", "fresh"], "shop") | {"edge": "edge", "gone": "quiet", "busy": "quiet"}
CROWD = 600


def config(rules, origins=ORIGINS):
    def line(key, value):
        if key == "origin":
            key, value = "where", f"origin == '{value}'" + rule.get("and", "")
        return "" if key == "and" else f"{key} = {json.dumps(f'{value}s' if key in ('for', 'window') else value)}\n"

    text = f'window = "{WINDOW_S}s"\nlease = "{LEASE_S}s"\n[fields]\nstatus.type = "number"\ncustomer.type = "string"\n'
    text += f'origin = {{ type = "category", values = {json.dumps(origins)} }}\n' + 'bytes.type = "number"\n' * ("ledger" in rules)
    for name, rule in rules.items():
        text += f'[[rule]]\nname = "{name}"\n' + "".join(itertools.starmap(line, rule.items()))
    return text


@functools.lru_cache(maxsize=500)
def lines(cohort, size, count, errors, weight=1):
    origin = COHORTS.get(cohort, "shop")
    records = ((nth, 502 if each < errors else 200) for nth in range(size) for each in range(count))
    return "".join(f'{{"customer":"{cohort}-{nth}","origin":"{origin}","status":{status},"bytes":{weight}}}\n' for nth, status in records)


class Load:
    """Tides fail and recover all the time, and one waiter after another begins to fail for good, so that some alert is always due."""

    def __init__(self, record, seed):
        self.record, self.dice, self.keys = record, random.Random(seed), itertools.count()
        self.failing, self.failing_sites, self.threads = set(), set(), []
        self.has_tides, self.has_waiters, self.is_over = True, True, False

    def feed(self, site):
        def run():
            while not self.is_over:
                self.send(site, {cohort: shape for cohort in COHORTS if (shape := self.shape(cohort, site.name))[1]})
                time.sleep(random.uniform(0.15, 0.45))

        self.threads.append(threading.Thread(target=run, daemon=True))
        self.threads[-1].start()

    def shape(self, cohort, site):
        """How many customers it has, and each one's records and errors in a batch."""
        is_failing = cohort in self.failing
        if cohort == "crowd":
            # Each is healthy but for one site, which therefore has to name it to the leader.
            return {"site-0": (CROWD, 1, 1), "site-1": (CROWD, 7, 0)}.get(site, (CROWD, 1, 0))
        if cohort in WAITERS:
            # A narrow crossing at one site does not look like an incident, so the leader may put off asking about it.
            return {"site-0": (1, 9, 9 * is_failing), "site-1": (1, 20, 0)}.get(site, (1, 0, 0))
        if cohort == "edge":
            return (1, 40, 40) if site in self.failing_sites else (1, 4, 0)
        if COHORTS[cohort] == "quiet":
            return 1, 2 * (not is_failing), 0
        count = random.randint(5, 20)
        return 1, count, count * is_failing

    def send(self, site, shapes, weight=1):
        body = "".join(lines(cohort, *shape, weight) for cohort, shape in shapes.items()).encode()
        key, sent, client = f"batch-{next(self.keys)}", now_ms(), web.Client(site.url, 5)
        while (reply := client.send_batch((body, NDJSON), key))[0] != 200:
            if now_ms() > sent + 40_000:
                return self.record.add("trouble", at=now_ms(), what=f"{site.name} took no batch for 40 s: {reply}")
            time.sleep(0.05)
        self.record.add("ack", site=site.name, key=key, sent=sent, at=now_ms(), answer=reply[1], shapes=shapes, weight=weight)

    def repeat_keys(self, site, since_ms):
        """Sends the keys of the site's last batches again, with another body. They must add nothing, and get their first answers."""
        for ack in [ack for ack in self.record["ack"] if ack["site"] == site.name and ack["at"] < since_ms][-3:]:
            code, answer = web.Client(site.url, 5).send_batch((lines("calm", 1, 1, 0).encode(), NDJSON), ack["key"])
            if code == 200:
                self.record.add("repeat", site=site.name, at=now_ms(), first=ack["answer"], answer=answer)

    def stir(self):
        def run():
            began, turns = time.time(), dict.fromkeys(TIDES, 0)
            while not self.is_over:
                for cohort in [cohort for cohort, at in turns.items() if self.has_tides and at < time.time()]:
                    if turns[cohort]:
                        self.failing ^= {cohort}
                    is_long = (cohort in self.failing) == (cohort == "lull")
                    turns[cohort] = time.time() + (self.dice.uniform(0, 12) if not turns[cohort] else self.dice.uniform(4, 9) + 9 * is_long)
                if self.has_waiters:
                    self.failing |= set(WAITERS[: int(time.time() - began) // 4 + 1])
                time.sleep(0.1)

        self.failing = {"stuck", "gone"}
        threading.Thread(target=run, daemon=True).start()

    def calm_down(self):
        self.has_tides = self.has_waiters = False
        time.sleep(0.2)
        self.failing, self.failing_sites = set(), set()

    def stop(self):
        self.is_over = True
        for thread in self.threads:
            thread.join()
