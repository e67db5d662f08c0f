"""The readers and the receivers of operations.py."""

import contextlib
import ctypes
import itertools
import os
import random
import socket
import time
from urllib.parse import urlencode

import customers
import web
from receiver import Receiver
from record import now_ms
from watchers import Watchers, spawn

PIDFD_GETFD = 438


def alerts():
    """Each alert that is judged, as its rule and its group. One customer stands for its cohort."""
    for name, rule in customers.RULES.items():
        if rule.get("by") == ["customer"]:
            yield from ((name, f"{cohort}-0") for cohort, origin in customers.COHORTS.items() if rule.get("origin", origin) == origin)
        else:
            yield from ((name, group) for group in (("eu", "us") if "by" in rule else (None,)))


def is_made_up(group):
    return (group or "").startswith("junk")


class Readers(Watchers):
    """A stream, and a poller of every alert, at each replica."""

    def __init__(self, record, cluster):
        self.record, self.coordinators, self.epochs = record, cluster.coordinators, {}
        for node in self.coordinators:
            spawn(self.follow, f"stream at {node.name}", [node])
            spawn(self.poll_alerts, node)
        spawn(self.meter, "scheduler", lambda: None)
        spawn(self.meter, "fsync", self.syncer(cluster.directory / "fsync-meter"))

    def saw(self, status):
        if not is_made_up((status.get("group") or {}).get("customer")) and status["rule"] in customers.RULES:
            super().saw(status)

    def poll_alerts(self, node):
        client, turns = web.Client(node.url), list(alerts())
        for rule, group in itertools.cycle(random.sample(turns, len(turns))):
            query, sent = f"/group?{urlencode({customers.RULES[rule]['by'][0]: group})}" if group else "", now_ms()
            code, status = client.call(f"/v1/rules/{rule}{query}")
            self.record.add("poll", node=node.name, rule=rule, group=group, sent=sent, at=now_ms(), code=code, status=status)
            time.sleep(0.008 * len(self.coordinators))


def owns(pid, address):
    """Whether that process has the socket. The coordinators must all be given the same URL, so nothing else tells them apart."""
    with contextlib.suppress(OSError), open(os.pidfd_open(pid)) as process:
        for number in os.listdir(f"/proc/{pid}/fd"):
            if (copy := ctypes.CDLL(None).syscall(PIDFD_GETFD, process.fileno(), int(number), 0)) >= 0:
                try:
                    with socket.fromfd(copy, socket.AF_INET, socket.SOCK_STREAM) as link:
                        if link.getsockname() == address:
                            return True
                except OSError:
                    pass
                finally:
                    os.close(copy)
    return False


class FickleReceiver(Receiver):
    """It can refuse everything, refuse the pages of one customer, or hang up on one coordinator."""

    def __init__(self, record):
        self.refused, self.unheard = set(), None
        super().__init__(record)

    def hears(self, sender):
        node = self.unheard
        if is_cut_off := node is not None and owns(node.pid, sender):
            self.record.add("hang_up", at=now_ms(), node=node.name)
        return not is_cut_off

    def take(self, path, body):
        if ("alertmanager" if path == "/api/v2/alerts" else "webhook") in self.refused:
            return 503
        if path != "/api/v2/alerts" and body["alert"]["labels"].get("customer") in self.refused:
            return 400
        return super().take(path, body)
