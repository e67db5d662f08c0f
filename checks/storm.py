#!/usr/bin/env python3
"""Thousands of customers with long names fail across kills of the leader, while a plain rule crosses. It takes three minutes."""

import argparse
import itertools
import json
import multiprocessing
import random
import re
import signal
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

import web
from cluster import Cluster
from judge_groups import order
from network import Network
from oracle import Oracle
from receiver import Receiver
from record import Log, Record, now_ms
from verdicts import Heard, answers_come, is_exact, summary

SITES, WAVE, STRAGGLERS = 12, 3000, 25
TICK_MS, WINDOW_TICKS, LEASE_MS, DEADLINE_MS, HELD_BACK_MS = 100, 100, 10_000, 3000, 60_000
CONFIG = """window = "10s"
lease = "10s"
fields = { status.type = "number", latency_ms.type = "number", customer.type = "string", status.required = false, latency_ms.required = false, customer.required = false }
rule = [{ name = "errors", value = "mean(status >= 500)", by = ["customer"], above = 0.25, min_records = 1 },
        { name = "latency", value = "mean(latency_ms)", above = 100 }]
"""
# The customers of a cohort send the same records to the same three sites, so they share one true value.
COHORTS = {f"{wave}{site}": (site, WAVE // SITES) for wave in "ab" for site in range(SITES)}
COHORTS |= {f"s{nth}": (nth % SITES, 1) for nth in range(STRAGGLERS)}
NAMES = {cohort: [f"{cohort}-{random.Random(f'{cohort}/{nth}').randbytes(110).hex()}" for nth in range(size)] for cohort, (_, size) in COHORTS.items()}


def receive(log, flags):
    flags.put(Receiver(log).flags)
    signal.pause()


def stream(log, urls, streaming_from):
    """One client, which resumes at the next replica when its stream ends, or when another process changes `streaming_from`."""
    last = {}
    for nth in itertools.cycle(range(len(urls))):
        try:
            connection = web.connect(urls[nth], 1)
            connection.request("GET", "/v1/events", headers=last)
            answer = connection.getresponse()
            log.add("connect", replica=nth, code=answer.status)
            streaming_from.value = nth
            for line in answer if answer.status == 200 else []:
                if streaming_from.value != nth:
                    break
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    log.add("event", status=(status := json.loads(line[5:])))
                    last = {"Last-Event-ID": str(status["epoch"])}
        except web.NO_ANSWER:
            time.sleep(0.02)


def poll(log, url):
    def ask(choose):
        client = web.Client(url)
        while True:
            (alert, path), sent = choose(), now_ms()
            code, status = client.call(path)
            log.add("poll", url=url, alert=alert, sent=sent, code=code, status=status if code == 200 else None)
            time.sleep(0.03)

    def any_customer():
        name = random.choice(NAMES[random.choice(list(NAMES))])
        return name, f"/v1/rules/errors/group?customer={name}"

    threading.Thread(target=ask, args=[any_customer]).start()
    ask(lambda: ("latency", "/v1/rules/latency"))


class Load:
    def __init__(self, log, sites):
        self.log, self.sites, self.failing, self.is_slow, self.is_over = log, sites, set(), False, False
        self.latencies, self.threads = [], [threading.Thread(target=self.run, args=[site], daemon=True) for site in range(SITES)]
        for thread in self.threads:
            thread.start()

    def send(self, site, body, sums):
        key, client = random.randbytes(8).hex(), web.Client(self.sites[site].url, 5)
        while (answer := client.send_batch((body.encode(), {"Content-Type": "application/x-ndjson"}), key))[0] != 200:
            time.sleep(0.05)
        assert answer[1]["accepted"] == body.count("\n"), answer
        self.log.add("ack", tick=answer[1]["tick"], sums=sums, records=answer[1]["accepted"])

    def send_latency(self, site, count, ms):
        self.latencies.append((now_ms(), count, count * ms))
        self.send(site, f'{{"latency_ms":{ms}}}\n' * count, {"latency": (count, count * ms)})

    def run(self, site):
        cohorts = [cohort for cohort, (first, _) in COHORTS.items() if (site - first) % SITES < 3]
        while not self.is_over:
            fails = {cohort: cohort in self.failing for cohort in cohorts}
            lines = (f'{{"customer":"{name}","status":{502 if fails[cohort] else 200}}}\n' for cohort in cohorts for name in NAMES[cohort])
            self.send(site, "".join(lines), {cohort: (1, int(fails[cohort])) for cohort in cohorts})
            self.send_latency(site, 20, 200 if self.is_slow else 0)
            time.sleep(1)

    def flip(self):
        """The plain rule crosses at once, at one site. The burst outweighs all that is in the window."""
        self.is_slow = not self.is_slow
        excess = sum(total - 100 * count for at, count, total in self.latencies if at > now_ms() - 10_500)
        self.send_latency(0, abs(excess) // 100 + 3000, 200 if self.is_slow else 0)


def play(log, cluster, network, streaming_from, load):
    def note(step):
        log.add("step", step=step)

    def cohorts(wave):
        return {cohort for cohort in COHORTS if cohort[0] == wave}

    def restart(node):
        node.await_death()
        node.start()

    def kill_the_leader(after_s):
        leader = cluster.leader()
        time.sleep(after_s)
        load.flip()
        leader.signal(signal.SIGKILL)
        note("the leader is killed, and the plain rule crosses")
        time.sleep(6)
        restart(leader)
        time.sleep(7)

    def cut(step, these, those):
        network.set_cut(these, those, True)
        note(step)
        load.flip()
        time.sleep(6)
        network.set_cut(these, those, False)
        time.sleep(7)

    note("begin")
    load.failing = cohorts("a")
    kill_the_leader(2.5)
    load.failing = cohorts("a") | cohorts("b")
    kill_the_leader(3.5)
    kill_the_leader(0)
    if cluster.coordinators[streaming_from.value] is cluster.leader():
        streaming_from.value = -1
        time.sleep(2)
    cut("the stream's standby is cut off from the store", [cluster.coordinators[streaming_from.value]], cluster.etcd)
    cut("the leader is cut off from the sites", [cluster.leader()], cluster.sites)
    note("one more customer fails each second")
    for cohort in sorted(cohorts("s")):
        load.failing = load.failing | {cohort}
        time.sleep(1)
    time.sleep(8)

    (path := cluster.directory / "apart.toml").write_text('coordinators_apart = "70ms"\n' + CONFIG)
    note("coordinators_apart is edited")
    before, code = web.get(cluster.leader().url, "/v1/leader")[1], cluster.run("rules", "apply", path).returncode
    load.flip()
    time.sleep(6)
    log.add("edit", code=code, leaders=[before, web.get(cluster.leader().url, "/v1/leader")[1]])
    load.failing = cohorts("s")
    kill_the_leader(7)

    began, site = now_ms(), cluster.sites[0]
    note("a site is killed and restarted")
    site.signal(signal.SIGKILL)
    restart(site)
    web.wait_for(lambda: web.get(site.url, "/readyz")[0] == 200, 10)
    log.add("excuse", began=began, ended=now_ms())
    load.flip()
    time.sleep(7)

    leader, duplicate, began = cluster.leader(), cluster.sites[5].duplicate(), now_ms()
    note("a site runs twice, and its duplicate dies with the leader")
    duplicate.start()
    is_named = web.wait_for(lambda: (web.get(leader.url, "/v1/rules/latency")[1] or {}).get("reason_code") == "duplicate_site", 5)
    for node in duplicate, leader:
        node.signal(signal.SIGKILL)
    log.add("duplicate", began=began, is_named=is_named)
    # The failover hides the site for a moment, so the duplicate's empty log may leave a doubt for a window.
    log.add("excuse", began=began, ended=now_ms() + max(LEASE_MS, WINDOW_TICKS * TICK_MS) + DEADLINE_MS)
    time.sleep(4)
    restart(leader)
    time.sleep(20)
    note("end")


def run(binary, out):
    def start(name, target, *args):
        multiprocessing.Process(target=lambda: target(Log(out / f"{name}.jsonl"), *args), daemon=True).start()

    out.mkdir(parents=True)
    flags, streaming_from, log = multiprocessing.Queue(), multiprocessing.Value("i"), Log(out / "load.jsonl")
    start("pages", receive, flags)
    with Cluster(binary, out, CONFIG, SITES, 3, *flags.get()) as cluster:
        network = Network(cluster, random.Random(1))
        urls = [node.url for node in cluster.coordinators]
        start("stream", stream, urls, streaming_from)
        for nth, url in enumerate(urls):
            start(f"polls-{nth}", poll, url)
        load = Load(log, cluster.sites)
        time.sleep(15)
        play(log, cluster, network, streaming_from, load)
        load.is_over = True
        for thread in load.threads:
            thread.join()
    for child in multiprocessing.active_children():
        child.kill()


class Truth:
    """Each cohort's value and the plain rule's, at every tick, from the acknowledgements."""

    def __init__(self, record):
        self.begin, self.end = (record["step"][nth]["at"] for nth in (0, -1))
        self.excuses = record["excuse"]
        self.oracle = Oracle(2, ((cohort, ack["tick"], sums) for ack in record["ack"] for cohort, sums in ack["sums"].items()))
        self.runs = {cohort: list(self.runs_of(cohort)) for cohort in self.oracle.ticks}

    def at(self, alert, tick):
        count, total = self.oracle.sums([cohort := alert.split("-")[0]], tick, WINDOW_TICKS)
        return total / count if count else None, total > 100 * count if cohort == "latency" else 4 * total > count

    def runs_of(self, cohort):
        """Each side, from the end of its first tick to the end of its last."""
        ticks = range(int(self.begin) // TICK_MS - 40, int(self.end) // TICK_MS)
        for fires, same in itertools.groupby(ticks, lambda tick: self.at(cohort, tick)[1]):
            same = list(same)
            yield fires, (same[0] + 1) * TICK_MS, (same[-1] + 1) * TICK_MS

    def owed(self, alert, deadline_ms=DEADLINE_MS):
        """The side that is owed, its start, and the span for which it is, less the excuses."""
        for fires, since, until in self.runs[alert.split("-")[0]]:
            for excuse in self.excuses:
                if since < excuse["ended"] and excuse["began"] < until:
                    if since + deadline_ms < excuse["began"]:
                        yield fires, since, since + deadline_ms, excuse["began"]
                    since = excuse["ended"]
            if since + deadline_ms < until:
                yield fires, since, since + deadline_ms, until


ALERTS = ["latency", *itertools.chain(*NAMES.values())]
SIDES = {True: "FIRING", False: "SAFE"}


def alert_of(status):
    return status["group"]["customer"] if status.get("group") else status["rule"]


def holds(truth, words, alerts, deadline_ms, sides=(True, False)):
    """`words` are (alert, when, FIRING or SAFE or UNCERTAIN). The last one must be right for as long as a side is owed."""
    said = defaultdict(list)
    for alert, at, word in words:
        said[alert].append((at, word))
    for alert in alerts:
        for fires, since, due, until in truth.owed(alert, deadline_ms):
            if fires in sides:
                at, complaint = Heard("SAFE", said[alert]).holds(f"{alert[:12]} {SIDES[fires]}", [SIDES[fires]], due, until)
                yield since, complaint and complaint + ", after it had been right" * (at > due)


def verdicts(record, truth):
    events = [(alert_of(event["status"]), event["at"], event["status"]) for event in record["event"]]
    streamed = [(alert, at, status["status"]) for alert, at, status in events]
    yield "the plain rule keeps the 3 s", holds(truth, streamed, ALERTS[:1], DEADLINE_MS)
    yield "each customer keeps the 3 s", holds(truth, streamed, ALERTS[1:], DEADLINE_MS)

    def is_untrue(alert, status):
        value, fires = truth.at(alert, status["cut_tick"])
        return status["status"] != SIDES[fires] or not is_exact(status["value"], value)

    certain = [event for event in events if event[0] != "errors" and event[2]["status"] != "UNCERTAIN"]
    yield "a change is true at its cut", ((at, is_untrue(alert, status) and str(status)) for alert, at, status in certain)
    yield from order(record)

    answers = [poll for poll in record["poll"] if poll["code"] == 200 and truth.begin < poll["sent"] and poll["at"] < truth.end]
    owed = [(poll, fires) for poll in answers for fires, _, due, until in truth.owed(poll["alert"]) if due <= poll["sent"] and poll["at"] < until]
    yield "no old status is served", ((poll["at"], poll["status"]["status"] == SIDES[not fires] and str(poll)) for poll, fires in owed)
    healthy = [poll for poll in answers if not any(it["began"] < poll["at"] and poll["sent"] < it["ended"] + DEADLINE_MS for it in truth.excuses)]
    yield "a healthy fleet is never UNCERTAIN", ((poll["at"], poll["status"]["status"] == "UNCERTAIN" and poll["status"]["reason"]) for poll in healthy)
    for name, is_plain in ("the plain rule", True), ("a customer", False):
        times = sorted(poll["at"] for poll in answers if (poll["alert"] == "latency") == is_plain)
        yield f"some replica answers for {name} in any 3 s", answers_come(times)

    def told(kind):
        pages = (page for page in record[kind] if page["labels"]["alertname"] in ("errors", "latency"))
        return [(page["labels"].get("customer", "latency"), page["at"], SIDES[page["fires"]]) for page in pages]

    def has_been(alert, at, word):
        return any(SIDES[fires] == word and since - 2 * TICK_MS <= at and truth.begin < until for fires, since, until in truth.runs[alert.split("-")[0]][1:])

    pages, turns = told("page"), told("alertmanager_turn")
    yield "no page is false, or resolves early", ((at, not has_been(alert, at, word) and f"{alert[:12]} {word}") for alert, at, word in pages + turns if at < truth.end)
    yield "the plain rule is paged within 3 s", itertools.chain(*(holds(truth, words, ALERTS[:1], DEADLINE_MS) for words in (pages, turns)))
    paged = {alert for alert, _, word in pages if word == "FIRING"}
    yield "the webhook hears of every customer", ((truth.end, alert not in paged and alert[:12]) for alert in ALERTS[1:])
    yield "Alertmanager hears of a failure within 3 s", holds(truth, turns, ALERTS[1:], DEADLINE_MS, [True])
    yield "Alertmanager hears within a minute more", holds(truth, turns, ALERTS[1:], DEADLINE_MS + HELD_BACK_MS)

    yield "editing coordinators_apart costs no term", ((it["at"], (it["code"] or it["leaders"][0] != it["leaders"][1]) and str(it)) for it in record["edit"])
    twice = record["duplicate"][0]
    later = [poll for poll in answers if twice["at"] < poll["sent"] and poll["at"] < twice["began"] + LEASE_MS]
    yield "a duplicate's doubt outlives the leader", ((poll["at"], poll["status"]["status"] != "UNCERTAIN" and str(poll)) for poll in later)


def is_late_across_a_kill(record, promise, complaints):
    """The known issue of journal/bugs/storm-across-a-failover-is-late.md: customers that cross near a kill fire under a second late."""
    kills = [step["at"] for step in record["step"] if step["step"].startswith("the leader is killed")]
    is_known = lambda at, complaint: any(abs(at - kill) < DEADLINE_MS for kill in kills) and re.search(r"FIRING was due .* held for \d{1,3} ms$", complaint)
    return promise in ("each customer keeps the 3 s", "Alertmanager hears of a failure within 3 s") and all(is_known(*it) for it in complaints)


def judge(out, expects_known_issue):
    truth, broken = Truth(record := Record.of_logs(out)), 0
    print(f"{sum(ack['records'] for ack in record['ack']):,} records, {len(record['event']):,} events, {len(record['page']):,} pages")

    def explain(at: float) -> str:
        step = max((step for step in record["step"] if step["at"] < at + 2000), key=lambda step: step["at"], default=record["step"][0])
        return f"at {(at - truth.begin) / 1000:.1f} s, {at - step['at']:+.0f} ms from '{step['step']}'"

    for promise, checks in verdicts(record, truth):
        lines, complaints = summary(promise, checks := list(checks), explain)
        is_expected = expects_known_issue and complaints and is_late_across_a_kill(record, promise, complaints)
        broken += (bool(complaints) and not is_expected) or not checks
        print(lines[0] + (" (expected)" if is_expected else ""), *lines[1:], sep="\n")
    return 1 if broken else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the record")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    parser.add_argument("--judge", action="store_true", help="run nothing, and judge the record that is there")
    # Off by default, since a late customer breaks a promise. It lets the run fail only for something new, which is a
    # gain that was not measured. Turn it on while journal/bugs/storm-across-a-failover-is-late.md is open.
    parser.add_argument("--expect-known-issue", action="store_true", help="still print customers that are late across a kill, but exit with 0")
    args = parser.parse_args()
    if not args.judge:
        run(args.binary.resolve(), args.out.resolve())
    sys.exit(judge(args.out, args.expect_known_issue))
