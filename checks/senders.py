"""Clients that send batches, each under one key until it is acknowledged."""

import itertools
import math
import random
import threading
import time
from collections import deque

import web
import workload
from record import TICK_MS, now_ms

PAUSE_S = 0.05
STEADY_SIZES = [0, 30, 100, 100, 200, 400]
BURST_SIZE = 5000
REQUESTS_PAUSE_S = 0.15


class Load:
    """Steady senders at uneven rates, with one site nearly idle, and large batches to move the value."""

    def __init__(self, record, sites, window_s, seed):
        self.record, self.sites, self.window_ticks = record, sites, window_s * 1000 // TICK_MS
        self.random, self.keys = random.Random(seed), itertools.count()
        self.mix, self.running = "safe", True
        self.bodies, self.pools, self.bodies_lock = [], {}, threading.Lock()
        for mix, size in itertools.product(["safe", "across"], {*STEADY_SIZES} - {0} | {1}):
            self.fill_pool(mix, size, 16)
        for mix in ["far-safe", "far-across"]:
            self.fill_pool(mix, BURST_SIZE, 2)
        self.gates = {site.name: threading.Lock() for site in sites}
        self.recent, self.counts, self.counts_lock = deque(), [0] * 4, threading.Lock()
        sizes = itertools.cycle(STEADY_SIZES)
        self.threads = [threading.Thread(target=self.feed, args=pair, daemon=True) for pair in zip(sites, sizes)]
        # The trial begins with its first batch. On busy cores it has taken 4 s to make the pools.
        record.setup["at"] = now_ms()
        for thread in self.threads:
            thread.start()

    def fill_pool(self, mix, size, count):
        self.pools[mix, size] = range(len(self.bodies), len(self.bodies) + count)
        for _ in range(count):
            self.add_body(*workload.make_batch(self.random, mix, size))

    def add_body(self, body, facts):
        with self.bodies_lock:
            self.bodies.append(body)
            self.record.add("body", **dict(rejected=0, late=0, sums=workload.total([]), requests={}) | facts)
            return len(self.bodies) - 1

    def send_requests(self, traffic, regions):
        """Starts a second sender for each site, whose records have the fields of the rules with options."""

        def feed(site):
            client = web.Client(site.url, 2)
            while self.running:
                self.send(client, site, self.add_body(*traffic.make_batch(regions.get(site.name), site is self.sites[1])))
                time.sleep(REQUESTS_PAUSE_S)

        for site in self.sites:
            self.threads.append(threading.Thread(target=feed, args=(site,), daemon=True))
            self.threads[-1].start()

    def feed(self, site, size):
        client = web.Client(site.url, 2)
        while self.running:
            self.send(client, site, self.random.choice(self.pools[self.mix, size or 1]))
            time.sleep(PAUSE_S if size else 7)

    def burst(self, mix):
        site = self.random.choice([site for site in self.sites if site.state() not in "ZT"])
        self.send(web.Client(site.url, 2), site, self.random.choice(self.pools[mix, BURST_SIZE]))

    def send(self, client, site, body):
        with self.gates[site.name]:
            key, sent = f"batch-{next(self.keys)}", now_ms()
            while (reply := client.send_batch(self.bodies[body], key))[0] != 200:
                if now_ms() > sent + 90_000:
                    self.record.add("trouble", what=f"{site.name} took no batch for 90 s: {reply}")
                    return
                time.sleep(PAUSE_S)
            facts = self.record["body"][body]
            if reply[1]["accepted"] == 0 and "written" in facts and now_ms() - facts["written"] >= (self.window_ticks - 2) * TICK_MS:
                # It has waited for so long that it is outside the window.
                body = self.add_body(self.bodies[body], dict(records=0, late=facts["records"] + facts["late"], unreadable=facts["unreadable"]))
            self.record.add("ack", site=site.name, key=key, body=body, sent=sent, at=now_ms(), answer=reply[1])
        counts = self.record["body"][body]["sums"][:4]
        with self.counts_lock:
            self.recent.append((reply[1]["tick"], counts))
            self.counts = [have + more for have, more in zip(self.counts, counts)]

    def repeat_keys(self, site, since_ms):
        """Sends the site's latest batches again. They must add nothing, and get their first answers."""
        client = web.Client(site.url, 5)
        acks = [ack for ack in self.record["ack"][-5000:] if ack["site"] == site.name and ack["at"] < since_ms]
        for ack in acks[-10:]:
            if ack["answer"]["tick"] + self.window_ticks > now_ms() / TICK_MS + 5:
                code, answer = client.send_batch(self.bodies[ack["body"]], ack["key"])
                if code == 200:
                    self.record.add("repeat", site=site.name, at=now_ms(), first=ack["answer"], answer=answer)

    def excess(self):
        """Roughly how far the steered rule is across its limit. This steers, and judges nothing."""
        with self.counts_lock:
            while self.recent and self.recent[0][0] <= now_ms() / TICK_MS - self.window_ticks:
                self.counts = [have - gone for have, gone in zip(self.counts, self.recent.popleft()[1])]
            shares = [count / sum(self.counts) for count in self.counts if count]
        return float(workload.RULES[workload.STEERED].limit) + sum(share * math.log2(share) for share in shares)

    def stop(self):
        self.running = False
        for thread in self.threads:
            thread.join()
