#!/usr/bin/env python3
"""Fails the members of pairs under load, with a crossing in each fault, and judges what their clients saw."""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import judge_pairs
import web
from cluster import Cluster, Node
from judge_pairs import BURST, CONFIG, LAST_STATUS, RULES, Batch, Record, Trial
from network import Network
from power import Disk

SITES, SENDERS_EACH = 3, 3
SINGLE = ["kill", "stop", "pause", "partner", "coordinators", "isolate", "power", "old", "empty", "damage", "full"]
SEVERAL = ["both-killed", "both-lose-power", "with-leader", "no-coordinators", "one-then-other", "flapping"]
SEVERAL += ["old-alone", "both-damaged", "restore", "lost-end", "lost-end-of-copy"]


class Pair:
    def __init__(self, scene: "Scene", name: str) -> None:
        self.scene, self.name, self.has_full_disk = scene, name, False
        self.members = [node for node in scene.cluster.sites if node.name == name]

    def listed(self) -> list[dict[str, Any]]:
        for node in self.scene.cluster.coordinators:
            code, site = web.get(node.url, f"/v1/sites/{self.name}")
            if code == 200:
                return site.get("members", [])
        return []

    def is_whole(self) -> bool:
        ready = all(web.get(node.url, "/readyz")[0] == 200 for node in self.members)
        return ready and [member["in_sync"] for member in self.listed()] == [True, True]

    def active_first(self) -> list[Node]:
        active = [member["member"] for member in web.wait_for(self.listed, 10) if member["active"]]
        return sorted(self.members, key=lambda node: node.member not in active)

    def send(self, key: str, records: list[dict[str, Any]], first: int) -> Batch:
        """Tries the members in turn, as a shipper with two URLs does, until one acknowledges."""
        body = ("".join(json.dumps(it) + "\n" for it in records), {"Content-Type": "application/x-ndjson"})
        for attempt in range(first, first + 4000):
            code, answer = web.Client(self.members[attempt % 2].url, 0.4).send_batch(body, key)
            if code == 200:
                failed = [it["customer"] for it in records if it["status"] >= 500]
                batch = Batch(self.name, key, len(records), failed, answer, time.time())
                self.scene.record.batches.append(batch)
                return batch
            if code not in (0, 503) and not (code == 507 and self.has_full_disk):
                self.scene.record.oddities.append(f"{self.name} answered {code} to {key}: {answer}")
            time.sleep(0.02)
        raise TimeoutError(f"{self.name} never took {key}")


class Scene:
    def __init__(self, cluster: Cluster, dice: random.Random, stack: contextlib.ExitStack) -> None:
        self.cluster, self.dice, self.record, self.is_over = cluster, dice, Record(), False
        self.kill(cluster.sites)
        self.disks = {node: Disk(node) for node in cluster.sites}
        for node, disk in self.disks.items():
            stack.callback(disk.remove)
            node.start()
        stack.callback(self.kill, cluster.sites)
        self.network = Network(cluster, dice)
        self.pairs = [Pair(self, f"site-{number}") for number in range(SITES)]

    def kill(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            node.await_death()

    def load(self, pair: Pair, sender: str) -> None:
        dice, sent = random.Random(sender), list[tuple[str, list[dict[str, Any]]]]()
        while not self.is_over:
            customers = (int(dice.paretovariate(0.7)) for _ in range(dice.randint(1, 200)))
            records = [{"customer": f"c{it}", "status": 500 if dice.random() < 0.002 else 200} for it in customers]
            sent.append((f"{sender}-{len(sent)}", records))
            pair.send(*sent[-1], dice.randrange(2))
            if dice.random() < 0.2:
                pair.send(*dice.choice(sent[-50:]), dice.randrange(2))
            time.sleep(0.03)

    def watch(self, node: Node) -> None:
        client = web.Client(node.url)
        while not self.is_over:
            for rule in RULES:
                code, status = client.call(f"/v1/rules/{rule}")
                if code == 200:
                    self.record.statuses.append((time.time(), node.name, status))
            time.sleep(0.05)

    def await_status(self, rules: list[str], wanted: str) -> bool:
        def holds() -> bool:
            return all(web.get(self.cluster.leader().url, f"/v1/rules/{it}")[1]["status"] == wanted for it in rules)

        def holds_if_answered() -> bool:
            with contextlib.suppress(KeyError, TypeError):
                return holds()
            return False

        return bool(web.wait_for(holds_if_answered, 45))

    @contextlib.contextmanager
    def cut(self, these: list[Node], those: list[Node]) -> Iterator[None]:
        self.network.set_cut(these, those, True)
        yield
        self.network.set_cut(these, those, False)

    @contextlib.contextmanager
    def down(self, nodes: list[Node], meanwhile: Callable[[Node], object] = id) -> Iterator[None]:
        self.kill(nodes)
        for node in nodes:
            meanwhile(node)
        yield
        for node in nodes:
            node.start()

    def replace_disk(self, node: Node, is_empty: bool) -> None:
        """The folder itself is a mount point, and stays."""
        shutil.rmtree(node.data, ignore_errors=True)
        if not is_empty:
            shutil.copytree(node.old_disk, node.data, dirs_exist_ok=True)

    def damage(self, node: Node) -> None:
        """Overwrites a few bytes of the largest segment."""
        segment = max((node.data / "log").iterdir(), key=lambda it: it.stat().st_size)
        with segment.open("r+b") as file:
            file.seek(self.dice.randrange(segment.stat().st_size * 9 // 10))
            file.write(self.dice.randbytes(16))

    def lose_end(self, node: Node) -> None:
        """Cuts the second half off the newest segment."""
        segment = max((node.data / "log").iterdir())
        os.truncate(segment, len(segment.read_bytes().rstrip(b"\0")) // 2)

    @contextlib.contextmanager
    def full(self, node: Node) -> Iterator[None]:
        pair, ballast = next(it for it in self.pairs if node in it.members), node.data / "ballast"
        pair.has_full_disk = True
        with ballast.open("wb", buffering=0) as file:
            for size in (1 << 24, 1 << 20, 1 << 16, 1 << 12, 1 << 10):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), ballast.stat().st_size, size)
        yield
        ballast.unlink()
        pair.has_full_disk = False

    def restore(self, node: Node) -> None:
        """The store goes back to before a member was dropped and came back."""
        pair, etcd = next(it for it in self.pairs if node in it.members), self.cluster.etcd
        with self.down(etcd, Node.copy_disk):
            pass
        with self.down([node]):
            web.wait_for(lambda: sum(it["in_sync"] for it in pair.listed()) == 1, 30)
        web.wait_for(pair.is_whole, 30)
        with self.down(self.cluster.coordinators), self.down(etcd, lambda it: it.replace_disk("old")):
            pass
        # No member may go on alone until the new store has heard from both.
        self.await_status(RULES, "SAFE")
        time.sleep(2)

    @contextlib.contextmanager
    def fault(self, name: str, node: Node, partner: Node) -> Iterator[None]:
        coordinators = self.cluster.coordinators
        with contextlib.ExitStack() as stack:
            if name in ("kill", "with-leader"):
                stack.enter_context(self.down([node] + [self.cluster.leader()] * (name == "with-leader")))
            elif name == "stop":
                node.signal(signal.SIGTERM)
                stack.callback(node.start)
                stack.callback(node.await_death)
            elif name == "pause":
                node.signal(signal.SIGSTOP)
                stack.callback(node.signal, signal.SIGCONT)
            elif name in ("partner", "coordinators", "isolate"):
                others = [partner] * (name != "coordinators") + coordinators * (name != "partner")
                stack.enter_context(self.cut([node], others))
            elif name == "power":
                stack.enter_context(self.down([node], lambda it: self.disks[it].lose_power()))
            elif name in ("old", "empty"):
                stack.enter_context(self.down([node], lambda it: self.replace_disk(it, name == "empty")))
            elif name == "damage":
                stack.enter_context(self.down([node], self.damage))
            elif name == "full":
                stack.enter_context(self.full(node))
            elif name == "restore":
                self.restore(node)
                stack.enter_context(self.down([partner]))
            else:
                self.several(name, node, partner)
            yield

    def several(self, name: str, node: Node, partner: Node) -> None:
        """These stop the pair, so they end before its crossing is sent."""

        def wait(most_s: float) -> None:
            time.sleep(self.dice.uniform(0, most_s))

        if name in ("both-killed", "both-lose-power"):
            with self.down([node, partner], id if name == "both-killed" else lambda it: self.disks[it].lose_power()):
                wait(3)
        elif name == "both-damaged":
            with self.down([node, partner], self.damage):
                wait(3)
        elif name in ("lost-end", "lost-end-of-copy"):
            # Either the copy or the disk that is listed has the longer log.
            with self.down([node, partner]):
                node.copy_disk()
                self.replace_disk(node, False)
                self.lose_end(partner if name == "lost-end" else node)
        elif name == "old-alone":
            # The copy is newer than the site's last report, so the leader cannot tell that it is old.
            node.signal(signal.SIGSTOP)
            time.sleep(0.05)
            node.copy_disk()
            node.signal(signal.SIGCONT)
            web.wait_for(next(it for it in self.pairs if node in it.members).is_whole, 30)
            time.sleep(0.3)
            with self.down([partner, node]):
                self.replace_disk(node, False)
                node.start()
                time.sleep(3)
                self.kill([node])
        elif name == "no-coordinators":
            with self.cut([node, partner], self.cluster.coordinators), self.down([node]):
                wait(5)
        elif name == "one-then-other":
            with self.down([node], lambda it: self.disks[it].lose_power()):
                wait(3)
                self.kill([partner])
                self.disks[partner].lose_power()
            wait(3)
            partner.start()
        else:
            for _ in range(5):
                one, other = self.dice.sample([node, partner], 2)
                with self.fault(self.dice.choice(["pause", "partner", "isolate", "power"]), one, other):
                    wait(2)
                wait(0.5)

    def play(self, name: str, of_active: bool) -> bool:
        """Returns whether the fleet came back."""
        pair, number = self.dice.choice(self.pairs), len(self.record.trials)
        node, partner = pair.active_first()[:: 1 if of_active else -1]
        trial = Trial(name, pair.name, of_active, name in SINGLE, time.time())
        self.record.trials.append(trial)
        with self.fault(name, node, partner):
            time.sleep(self.dice.uniform(0, 1.5))
            trial.crossed_at = pair.send(f"burst-{number}", [{"customer": f"big{number}", "status": 500}] * BURST, 0).at
            time.sleep(self.dice.choice([3.5, 3.5, 12]))
        is_back = bool(web.wait_for(pair.is_whole, 60)) and self.await_status(RULES, "SAFE")
        trial.ended_at = time.time()
        self.collect_cuts()
        print(f"{name} of the {'active' if of_active else 'standby'} member of {pair.name}", flush=True)
        return is_back

    def collect_cuts(self) -> None:
        url = self.cluster.leader().url
        for epoch in {it["epoch"] for _, _, it in list(self.record.statuses) if it["status"] != "UNCERTAIN"}:
            if epoch not in self.record.cuts:
                code, self.record.cuts[epoch] = web.get(url, f"/v1/cuts/{epoch}")
                for member in "ab" if code == 200 and self.record.cuts[epoch].get("value") is not None else "":
                    audit = self.cluster.run("audit", str(epoch), "--member", member)
                    self.record.audits.append((epoch, member, audit.returncode, audit.stdout + audit.stderr))

    def run(self, faults: list[tuple[str, bool]]) -> None:
        if not all(web.wait_for(pair.is_whole, 30) for pair in self.pairs) or not self.await_status(RULES, "SAFE"):
            raise RuntimeError("the pairs did not start")
        jobs = [(self.load, (pair, f"{pair.name}-{it}")) for pair in self.pairs for it in range(SENDERS_EACH)]
        threads = [threading.Thread(target=job, args=args, daemon=True) for job, args in jobs]
        threads += [threading.Thread(target=self.watch, args=(it,), daemon=True) for it in self.cluster.coordinators]
        for thread in threads:
            thread.start()
        time.sleep(2)
        for node in self.cluster.sites:
            node.copy_disk()
        for name, of_active in faults:
            if not self.play(name, of_active):
                self.record.oddities.append(f"the fleet did not come back after {name}")
                break
        self.is_over = True
        for thread in threads:
            thread.join()
        self.pairs[0].send("last", [{"customer": "last", "status": LAST_STATUS}], 0)
        self.await_status(["everything"], "FIRING")
        self.record.statuses.append((time.time(), "", web.get(self.cluster.leader().url, "/v1/rules/everything")[1]))
        self.collect_cuts()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the record")
    parser.add_argument("--binary", default="target/release/safezone")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", default=",".join(SINGLE + SEVERAL), help="each befalls an active member and a standby")
    options = parser.parse_args()
    options.folder.mkdir()
    dice = random.Random(options.seed)
    faults = [(name, of_active) for name in options.faults.split(",") for of_active in (True, False)]
    dice.shuffle(faults)
    binary = str(Path(options.binary).resolve())
    with Cluster(binary, options.folder.resolve(), CONFIG, SITES, 3, "--pairs") as cluster, contextlib.ExitStack() as stack:
        scene = Scene(cluster, dice, stack)
        scene.run(faults)
    (options.folder / "record.json").write_text(json.dumps(scene.record, default=vars))
    complaints = judge_pairs.judge(scene.record)
    print(*complaints[:40], f"{len(complaints)} complaints about {len(scene.record.batches)} answers", sep="\n")
    return bool(complaints)


if __name__ == "__main__":
    sys.exit(main())
