"""A small fleet under load, and what a story can do to it and expect of it."""

import contextlib
import itertools
import json
import signal
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import web
from cluster import Cluster, Node
from judge_week import DEADLINE_S, LEASE_S, WINDOW_S, Pages
from on_call import on_call
from verdicts import complaints_of_order

SITES, BATCH_S, RECORDS = 5, 0.25, 200
CUSTOMERS = ["acme", "bolt", "cord", "dune"]
# By then a change of the traffic has filled the window, and its page is due.
SETTLES_S = WINDOW_S + LEASE_S + DEADLINE_S + 1
FIELDS = """customer = { type = "string" }
failed = { type = "number" }
sold = { type = "number" }
"""


def config(rules: str, fields: str = FIELDS) -> str:
    return f'window = "{WINDOW_S}s"\nlease = "{LEASE_S}s"\n[fields]\n{fields}{rules}'


class Scene:
    def __init__(self, cluster: Cluster, pages: dict[str, Pages], now: Callable[[], float]) -> None:
        self.cluster, self.pages, self.now, self.sites = cluster, pages, now, cluster.sites
        self.usual: dict[str, object] = {"failed": 0, "status": 200, "sold": 1}
        # What each site's records of the first customer have in place of the usual values.
        self.acme: list[dict[str, object]] = [{} for _ in self.sites]
        # Further lines for each of its batches.
        self.more = [b""] * len(self.sites)
        self.complaints: list[str] = []
        self.is_over = threading.Event()

    def note(self, event: str) -> None:
        with open(self.cluster.directory / "story.log", "a") as story:
            print(f"{self.now():6.1f} {event}", file=story)

    def feed(self, site: int) -> None:
        """As a shipper does, it keeps what the site does not take, and sends that again under the same key."""
        client, began, sent = web.Client(self.sites[site].url), self.now(), 0
        while not self.is_over.wait(max(0, began + sent * BATCH_S - self.now())):
            records = [{"customer": name, **self.usual} for name in CUSTOMERS]
            records[0] |= self.acme[site]
            body = "".join(json.dumps(record) + "\n" for record in records).encode() * (RECORDS // len(records))
            if client.send_batch((body + self.more[site], {}), str(sent))[0] == 200:
                sent += 1
            else:
                time.sleep(0.05)

    def watch(self) -> None:
        last: dict[str, object] = {}
        while not self.is_over.wait(0.25):
            rules = (self.ask("/v1/rules") or {}).get("rules", [])
            paths = (f"/v1/rules/{rule['name']}{'/group?customer=acme' * bool(rule['by'])}" for rule in rules)
            for status in filter(None, map(self.ask, paths)):
                across = (status.get("partial") or {}).get("across")
                shown = (status["status"], status.get("reason_code"), status["missing_sites"], across, status.get("incident"))
                if last.get(status["rule"]) != shown:
                    last[status["rule"]] = shown
                    self.note(f"  {status['rule']} {shown}")

    def ask(self, path: str) -> Any:
        answers = (web.get(node.url, path) for node in self.cluster.coordinators)
        return next((answer for code, answer in answers if code == 200), None)

    def get(self, path: str) -> Any:
        return web.wait_for(lambda: self.ask(path), DEADLINE_S)

    def changes_after(self, epoch: int) -> list[Any]:
        changes = []
        with contextlib.suppress(TimeoutError), contextlib.closing(web.connect(self.cluster.leader().url, 0.3)) as link:
            link.request("GET", "/v1/events", headers={"Last-Event-ID": str(epoch)})
            until = self.now() + DEADLINE_S
            for line in itertools.takewhile(lambda _: self.now() < until, link.getresponse()):
                if line.startswith(b"data:"):
                    changes.append(json.loads(line[5:]))
        return changes

    def fail(self, site: int) -> None:
        self.note(f"acme fails at site-{site}")
        self.acme[site] = {"failed": 1, "status": 500}

    def mend(self, site: int) -> None:
        self.note(f"site-{site} is mended")
        self.acme[site] = {}

    def kill(self, *nodes: Node) -> None:
        for node in nodes:
            self.note(f"{node.name} is killed")
            node.signal(signal.SIGKILL)
        for node in nodes:
            node.await_death()

    def start(self, *nodes: Node) -> None:
        for node in nodes:
            self.note(f"{node.name} starts")
            node.start()
        if not web.wait_for(lambda: all(node.answers() for node in nodes), 30):
            raise RuntimeError("a node did not come back")

    def pause(self, node: Node, seconds: float) -> None:
        self.note(f"{node.name} is paused for {seconds} s")
        node.signal(signal.SIGSTOP)
        time.sleep(seconds)
        node.signal(signal.SIGCONT)

    def lose_leader(self) -> None:
        leader = self.cluster.leader()
        self.kill(leader)
        time.sleep(1)
        self.start(leader)

    def administer(self, *words: str) -> None:
        outcome = self.cluster.run(*words)
        self.note(f"{' '.join(words)}: {outcome.stdout}{outcome.stderr}".strip())
        self.expect(outcome.returncode == 0, f"{' '.join(words[:2])} failed: {outcome.stderr}")

    def apply(self, rules: str, fields: str = FIELDS) -> None:
        path = self.cluster.directory / "edited.toml"
        path.write_text(config(rules, fields))
        self.administer("rules", "apply", str(path))

    def expect(self, holds: object, complaint: str) -> None:
        if not holds:
            self.note(f"BROKEN: {complaint}")
            self.complaints.append(f"at {self.now():.0f} s, {complaint}")

    def expect_pages(self, rules: str, ever: int, still_open: int, after_s: float = SETTLES_S) -> None:
        """After that time, both receivers and the list of incidents must have so many for each of the rules."""
        time.sleep(after_s)
        for rule in rules.split():
            ends = {name: [it.resolved < self.now() for it in pages.all if it.alert[0] == rule] for name, pages in self.pages.items()}
            listed = self.get(f"/v1/incidents?rule={rule}&limit=10000") or {"incidents": []}
            ends["/v1/incidents"] = [it["ended_at_unix_ms"] is not None for it in listed["incidents"]]
            counts = {name: (len(ended), ended.count(False)) for name, ended in ends.items()}
            wrong = {name: count for name, count in counts.items() if count != (ever, still_open)}
            self.expect(not wrong, f"{rule} should have had {ever} pages with {still_open} open: {wrong}")

    def expect_status(self, rules: str, word: str) -> None:
        for rule in rules.split():
            status = self.get(f"/v1/rules/{rule}")
            self.expect(status and status["status"] == word, f"{rule} should be {word}: {status}")


@contextlib.contextmanager
def scene(binary: Path, folder: Path, coordinators: int) -> Iterator[Scene]:
    """A fleet that has had a window of steady traffic, and has no rule that can fire."""
    began = time.monotonic()

    def now() -> float:
        return time.monotonic() - began

    idle = config('[[rule]]\nname = "idle"\nvalue = "count()"\nabove = 1e12\n')
    with on_call(folder, now) as (flags, pages), Cluster(binary, folder, idle, SITES, coordinators, *flags) as cluster:
        it = Scene(cluster, pages, now)
        threads = [threading.Thread(target=it.feed, args=(site,)) for site in range(SITES)] + [threading.Thread(target=it.watch)]
        for thread in threads:
            thread.start()
        try:
            time.sleep(WINDOW_S + 1)
            yield it
        finally:
            it.is_over.set()
            for thread in threads:
                thread.join()
            for name, heard in pages.items():
                it.note(f"{name} had {heard.all}")
                it.expect(not heard.unheard, f"{name} heard only the end of {heard.unheard}")
                wrong = complaints_of_order(heard.deliveries)
                it.expect(not wrong, f"{name} had {len(wrong)} pages out of order: {wrong[:3]}")
