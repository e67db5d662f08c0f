"""What an operator, or bad luck, can do to a running fleet. Each deed is written down with its beginning and its end."""

import contextlib
import copy
import os
import random
import subprocess
import time

import customers
import faults
import power
import web
from faults import Fault
from network import Network, flag_of
from record import now_ms

SITES = 6


class Fleet:
    def __init__(self, record, cluster, receiver, cleanup, seed):
        self.record, self.cluster, self.receiver, self.cleanup, self.dice = record, cluster, receiver, cleanup, random.Random(seed)
        self.network, self.load = Network(cluster, self.dice), customers.Load(record, seed)
        self.rules, self.origins, self.disks = copy.deepcopy(customers.RULES), list(customers.ORIGINS), {}
        self.regions = {site.name: ("eu", "us")[nth % 2] for nth, site in enumerate(cluster.sites)}
        self.is_lone, self.path = len(cluster.coordinators) == 1, cluster.directory / "edited.toml"

    @contextlib.contextmanager
    def noting(self, what, **facts):
        began = now_ms()
        yield
        self.record.add("deed", what=what, began=began, at=now_ms(), **facts)

    def insist(self, *words):
        for _ in range(30):
            if (done := self.cluster.run(*words)).returncode == 0:
                return
            time.sleep(0.3)
        raise RuntimeError(f"`{' '.join(map(str, words))}` was refused: {done.stderr}")

    def apply(self):
        self.path.write_text(customers.config(self.rules, self.origins))
        self.insist("rules", "apply", self.path)

    def declare(self):
        """Tells the coordinators all that their flags do not."""
        for site, region in self.regions.items():
            if int(site.removeprefix("site-")) >= SITES:
                self.insist("sites", "add", site)
            self.insist("sites", "label", site, f"region={region}")
        self.apply()

    def edit(self, rule, **settings):
        self.rules[rule] |= settings
        with self.noting("edit", rule=rule, settings=settings):
            self.apply()

    def edit_another_rule(self):
        self.rules["spare"] = {"value": "mean(status)", "above": self.dice.randrange(1000, 10**6)}
        with self.noting("edit of another rule"):
            self.apply()

    def reorder_origins(self):
        self.origins = self.dice.sample(self.origins, len(self.origins))
        with self.noting("edit", rule=None, settings={}):
            self.apply()

    def await_presence(self, site):
        def is_present():
            code, answer = web.get(self.cluster.leader().url, f"/v1/sites/{site.name}")
            return code == 200 and answer.get("present")

        if not web.wait_for(is_present, 30):
            self.record.add("trouble", at=now_ms(), what=f"{site.name} was not present 30 s after it was added")

    def add_site(self, region):
        site = self.cluster.sites[0].duplicate()
        site.name = f"site-{len(self.cluster.sites)}"
        site.data = site.old_disk = self.cluster.directory / site.name
        site.log_path = site.data.with_suffix(".log")
        for flag, value in ("--name", site.name), ("--data", site.data), ("--config", self.path):
            site.argv[site.argv.index(flag) + 1] = str(value)
        site.start()
        self.cluster.nodes.append(site)
        self.cluster.sites.append(site)
        self.regions[site.name] = region
        web.wait_for(site.answers, 20)
        self.load.feed(site)
        with self.noting("membership", site=site.name, region=region):
            self.insist("sites", "add", site.name)
            self.insist("sites", "label", site.name, f"region={region}")
            self.await_presence(site)
        return site

    def retire(self, site):
        with self.noting("membership", site=site.name, region=None):
            self.insist("sites", "retire", site.name)

    def add_again(self, site):
        """As the runbook says, which is without labelling it again."""
        with self.noting("membership", site=site.name, region=self.regions[site.name]):
            self.insist("sites", "add", site.name)
            self.await_presence(site)

    def move(self, site, region):
        self.regions[site.name] = region
        with self.noting("membership", site=site.name, region=region):
            self.insist("sites", "label", site.name, f"region={region}")

    @contextlib.contextmanager
    def stopped(self, nodes, how="kill", disk="kept"):
        """Without most of the coordinators or of etcd there is a blackout, in which no status is owed."""
        roles = self.cluster.coordinators, self.cluster.etcd
        is_blackout = any(2 * len(set(nodes) & set(role)) > len(role) for role in roles)
        with self.noting("blackout") if is_blackout else contextlib.nullcontext():
            with faults.outage(self.record, Fault(nodes, how, 0, disk)) as began:
                for node in [] if how == "pause" else nodes:
                    node.await_death()
                yield
        for site in set(nodes) & set(self.cluster.sites):
            self.load.repeat_keys(site, began)

    def restart(self, node, binary=None):
        with self.stopped([node], "stop" if binary else self.dice.choice(["kill", "stop"])):
            node.argv[0] = str(binary or node.argv[0])

    def mount_disks(self):
        with self.stopped(self.cluster.nodes):
            for node in self.cluster.nodes:
                self.disks[node] = power.Disk(node)
                self.cleanup.callback(self.disks[node].remove)

    def lose_power(self, nodes):
        with self.stopped(nodes):
            for node in nodes:
                self.record.add("power_loss", at=now_ms(), node=node.name, is_real=self.disks[node].lose_power())

    def etcdctl(self, *words):
        subprocess.run(["etcdctl", *words], env=os.environ | {"ETCDCTL_API": "3"}, capture_output=True, check=True)

    def back_up_the_store(self):
        with self.noting("backup"):
            if self.is_lone:
                with self.stopped(self.cluster.coordinators, "pause"):
                    self.cluster.coordinators[0].copy_disk()
            else:
                self.etcdctl("--endpoints", self.cluster.etcd[0].url, "snapshot", "save", self.cluster.directory / "snapshot.db")

    def restore_the_store(self, is_cold):
        nodes = self.cluster.etcd + self.cluster.coordinators * is_cold
        with self.noting("lost store", how="old"), self.stopped(nodes, disk="old" if self.is_lone else "kept"):
            time.sleep(2)
            for member in self.cluster.etcd:
                member.replace_disk("wiped")
                flags = "--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls"
                self.etcdctl("snapshot", "restore", self.cluster.directory / "snapshot.db", *(word for flag in flags for word in (flag, flag_of(member, flag))))

    def empty_the_store(self, unnoticed_s):
        with self.noting("lost store", how="empty"):
            with self.stopped(self.cluster.etcd + self.cluster.coordinators, disk="wiped"):
                pass
            time.sleep(unnoticed_s)
            self.declare()
            for site in self.cluster.sites:
                self.await_presence(site)

    def cut_off(self, node, others, seconds):
        faults.cut(self.record, self.network, Fault([node], "cut", seconds, cut_from=others))

    @contextlib.contextmanager
    def refusing(self, whom):
        """`whom` is "webhook", "alertmanager", or a customer whose pages the webhook cannot take."""
        with self.noting("refusal", whom=whom):
            self.receiver.refused.add(whom)
            yield
            self.receiver.refused.remove(whom)

    def flood(self, sites, size, is_failing):
        with self.noting("flood", size=size, is_failing=is_failing):
            for site in sites:
                self.load.send(site, {f"junk{next(self.load.keys)}": (size, 1, int(is_failing))})
