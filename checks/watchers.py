"""Clients that write down what coordinators say, and meters of the machine that they run on."""

import contextlib
import itertools
import json
import os
import random
import threading
import time
from urllib.parse import urlencode

import web
import workload
from record import PROMISE_MS, now_ms

STALL_MS = 100


def spawn(target, *args):
    threading.Thread(target=target, args=args, daemon=True).start()


class Watchers:
    """A stream and a poller for each coordinator, and one of each that roams over all of them."""

    def __init__(self, record, cluster, option_rules):
        self.record, self.coordinators, self.epochs = record, cluster.coordinators, {}
        for node in self.coordinators:
            spawn(self.follow, node.name, [node])
            spawn(self.poll, [node])
        spawn(self.follow, "roaming", self.coordinators, 3)
        spawn(self.poll, self.coordinators)
        if option_rules:
            spawn(self.poll, self.coordinators, option_rules, 0.01)
            spawn(self.poll_groups, {name: rule for name, rule in option_rules.items() if rule.by})
        spawn(self.meter, "scheduler", lambda: None)
        spawn(self.meter, "fsync", self.syncer(cluster.directory / "fsync-meter"))
        spawn(self.sample_load)

    def follow(self, client, nodes, events_per_visit=None):
        last = None
        for node in itertools.cycle(nodes):
            connection = web.connect(node.url, 1.5)
            try:
                connection.request("GET", "/v1/events", headers={"Last-Event-ID": last} if last else {})
                stream = connection.getresponse()
                if stream.status == 410:
                    self.record.add("gone", client=client, at=now_ms())
                    last = None
                elif stream.status == 200:
                    # A fresh stream begins with the statuses in force, and skips what lies between them.
                    resumed = last is not None
                    for event_id, status in itertools.islice(events_of(stream), events_per_visit):
                        self.saw_event(client, event_id, status, int(last) if resumed else None)
                        last = event_id
            except web.NO_ANSWER:
                pass
            connection.close()
            time.sleep(0.03)

    def saw_event(self, client, event_id, status, after):
        self.record.add("event", client=client, at=now_ms(), id=event_id, after=after, status=status)
        self.saw(status)

    def poll(self, nodes, rules=workload.RULES, pause_s=0.025):
        clients = [(node.name, web.Client(node.url)) for node in nodes]
        for rule, (name, client) in itertools.cycle(itertools.product(rules, clients)):
            sent = now_ms()
            code, status = client.call(f"/v1/rules/{rule}")
            self.record.add("poll", node=name, rule=rule, sent=sent, at=now_ms(), code=code, status=status)
            if code == 200:
                self.saw(status)
            time.sleep(pause_s)

    def poll_groups(self, rules):
        clients = itertools.cycle([(node.name, web.Client(node.url)) for node in self.coordinators])
        turns = [(name, group) for name, rule in rules.items() for group in rule.groups()]
        for (rule, group), (name, client) in zip(itertools.cycle(random.sample(turns, len(turns))), clients):
            sent = now_ms()
            code, status = client.call(f"/v1/rules/{rule}/group?{urlencode(group)}")
            if code == 200:
                self.record.add("group_poll", node=name, sent=sent, at=now_ms(), status=status)
            elif code not in (0, 503):
                self.record.add("trouble", what=f"{rule} answered {code} for {group}: {status}")
            sent = now_ms()
            code, listing = client.call(f"/v1/rules/{rule}/groups")
            if code == 200:
                groups = [{key: each.get(key) for key in ("group", "status", "partial")} for each in listing["groups"]]
                self.record.add("listing", rule=rule, sent=sent, at=now_ms(), groups=groups)
            time.sleep(0.015)

    def saw(self, status):
        is_new = self.epochs.setdefault(status["epoch"], status) is status
        if is_new and (status["status"] != "UNCERTAIN" or status.get("partial")):
            spawn(self.fetch_cut, status["epoch"])

    def fetch_cut(self, epoch):
        for node in itertools.cycle(self.coordinators):
            code, cut = web.get(node.url, f"/v1/cuts/{epoch}")
            if code not in (0, 503):
                self.record.add("cut", epoch=epoch, at=now_ms(), code=code, cut=cut)
                return
            time.sleep(0.05)

    @staticmethod
    def history_at(node, newest):
        connection, epochs = web.connect(node.url, 1.5), []
        with contextlib.suppress(*web.NO_ANSWER):
            connection.request("GET", "/v1/events", headers={"Last-Event-ID": "0"})
            for _, status in events_of(connection.getresponse(), now_ms() + 10_000):
                epochs.append(status["epoch"])
                if status["epoch"] >= newest:
                    break
        return epochs

    def look_back(self):
        """Asks each replica for the whole history, and for every cut once more. One that cannot answer has 3 s to do so."""
        # A change that was made just before the end has yet to reach any client.
        time.sleep(PROMISE_MS / 1000)
        newest = max(list(self.epochs))
        for node in self.coordinators:
            asked = now_ms()
            self.record.add("history", node=node.name, at=asked, epochs=web.wait_for(lambda: self.history_at(node, newest), PROMISE_MS / 1000) or [])
        for first, node in zip(list(self.record["cut"]), itertools.cycle(self.coordinators)):
            ask = lambda: web.get(node.url, f"/v1/cuts/{first['epoch']}")
            code, cut = web.wait_for(lambda: (reply := ask())[0] not in (0, 503) and reply, PROMISE_MS / 1000) or ask()
            self.record.add("cut_again", epoch=first["epoch"], at=now_ms(), code=code, cut=cut)

    def meter(self, what, work):
        while True:
            began = now_ms()
            time.sleep(0.02)
            work()
            if (late_ms := now_ms() - began - 20) > STALL_MS:
                self.record.add("stall", what=what, at=began, ms=round(late_ms))

    @staticmethod
    def syncer(path):
        file = os.open(path, os.O_WRONLY | os.O_CREAT)
        return lambda: (os.pwrite(file, b"x", 0), os.fsync(file), time.sleep(0.02))

    def sample_load(self):
        while True:
            self.record.add("load", at=now_ms(), load=os.getloadavg()[0])
            time.sleep(5)


def events_of(stream, until_ms=float("inf")):
    fields = {}
    for line in itertools.takewhile(lambda _: now_ms() < until_ms, stream):
        name, _, value = line.decode().rstrip("\n").partition(": ")
        if line != b"\n":
            fields[name] = value
        elif "data" in fields:
            yield fields["id"], json.loads(fields.pop("data"))
