"""A loaded fleet whose acknowledgements, statuses, pages and queries are all recorded, and the promises that any such record must keep."""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import signal
import subprocess
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import web
from cluster import Cluster, Node
from record import Record, now_ms

Records = list[dict[str, Any]]
FIELDS = '[fields]\ncustomer.type = "string"\nclient.type = "string"\nshipper.type = "string"\nfailed.type = "number"\n'
JSON = {"Content-Type": "application/json"}


def rule(name: str, value: str, *settings: str) -> str:
    return "\n".join(["[[rule]]", f'name = "{name}"', f'value = "{value}"', *settings, ""])


def requests(customer: str, good: int = 0, failed: int = 0) -> Records:
    return [{"customer": customer, "failed": 0}] * good + [{"customer": customer, "failed": 1}] * failed


class Watched:
    def __init__(self, cluster: Cluster, record: Record, seed: int) -> None:
        self.cluster, self.record, self.dice, self.began = cluster, record, random.Random(seed), now_ms()
        self.paths: list[str] = []
        self.keys, self.is_over, self.threads = itertools.count(), threading.Event(), list[threading.Thread]()
        self.spawn(self.measure_stalls)
        for node in cluster.coordinators:
            self.spawn(self.poll, node)

    def spawn(self, job: Callable[..., object], *args: object) -> None:
        self.threads.append(threading.Thread(target=job, args=args, daemon=True))
        self.threads[-1].start()

    def finish(self) -> None:
        self.is_over.set()
        for thread in self.threads:
            thread.join(30)

    def note(self, text: str) -> None:
        self.record.add("note", at=now_ms(), text=text)
        with open(self.cluster.directory / "story.log", "a") as story:
            print(f"{(now_ms() - self.began) / 1000:6.1f} {time.strftime('%T')} {text}", file=story)

    def expect(self, holds: object, complaint: str, kind: str = "WRONG") -> None:
        if not holds:
            stalls = {what: max((it["ms"] for it in self.record["stall"] if it["what"] == what and it["at"] > now_ms() - 15_000), default=0) for what in ("scheduler", "fsync")}
            self.note(self.record.add("complaint", text=f"{kind}: {complaint} (longest stalls in ms: {stalls})")["text"])

    def measure_stalls(self) -> None:
        with open(self.cluster.directory / "probe", "wb", buffering=0) as probe:
            while not self.is_over.is_set():
                probe.write(b".")
                for what, step in ("scheduler", lambda: time.sleep(0.05)), ("fsync", lambda: os.fsync(probe.fileno())):
                    began = now_ms()
                    step()
                    if now_ms() - began > 150:
                        self.record.add("stall", what=what, at=now_ms(), ms=round(now_ms() - began))

    def poll(self, node: Node) -> None:
        client = web.Client(node.url)
        while not self.is_over.wait(0.08):
            for path in list(self.paths):
                sent, (code, status) = now_ms(), client.call(f"/v1/rules/{path}")
                if code == 200:
                    self.record.add("status", sent=sent, at=now_ms(), node=node.name, path=path, status=status)

    def send(self, site: str, records: Records, key: str = "") -> dict[str, Any]:
        """Tries each of the site's processes in turn, under one key, until one acknowledges."""
        key, sent = key or str(next(self.keys)), now_ms()
        body = "".join(json.dumps(it | {"shipper": site}) + "\n" for it in records)
        self.record.add("sent", site=site, key=key, at=sent, records=len(records))
        while now_ms() < sent + 600_000:
            members = [node for node in self.cluster.sites if node.name == site]
            for node in random.sample(members, len(members)):
                code, answer = web.Client(node.url, 1).send_batch((body, {}), key)
                if code == 200:
                    return self.record.add("ack", site=site, key=key, sent=sent, at=now_ms(), records=len(records), answer=answer)
            time.sleep(0.05)
        raise TimeoutError(f"{site} never took {key}")

    def feed(self, site: str, more: Callable[[], Records] = list, pause_s: float = 0.2, customers: int = 60) -> None:
        """Calm customers of uneven sizes. One batch in ten is sent again later."""

        def run() -> None:
            dice, past = random.Random(f"{site}/{len(self.threads)}"), list[tuple[Records, str]]()
            while not self.is_over.wait(pause_s):
                calm = [{"customer": f"calm{int(dice.paretovariate(0.4))}", "client": "calm", "failed": 0} for _ in range(customers)]
                past = [*past[-20:], (calm + more(), str(next(self.keys)))]
                self.send(site, *past[-1])
                if dice.random() < 0.1:
                    self.send(site, *dice.choice(past))

        self.spawn(run)

    def ask(self, path: str, body: object = None, patience_s: float = 15) -> Any:
        def once() -> Any:
            answers = (web.Client(node.url, 3).call(path, body and json.dumps(body), JSON) for node in self.cluster.coordinators)
            return next((answer for code, answer in answers if code == 200), None)

        return web.wait_for(once, patience_s, 0.3)

    def await_status(self, path: str, wanted: str, patience_s: float = 30) -> Any:
        def status() -> Any:
            return self.ask(f"/v1/rules/{path}", patience_s=1) or {}

        web.wait_for(lambda: status().get("status") == wanted, patience_s, 0.1)
        last = status()
        self.expect(last.get("status") == wanted, f"{path} should be {wanted}: {last}", "STUCK")
        return last

    def keep_querying(self) -> None:
        """In turn from the sums of a rule that counts by shipper, and from the logs."""

        def run() -> None:
            for value in itertools.takewhile(lambda _: not self.is_over.wait(0.3), itertools.cycle(["count()", "count()", "sum(failed < 7)"])):
                node, sent = random.choice(self.cluster.coordinators), now_ms()
                code, answer = web.Client(node.url, 6).call("/v1/query", json.dumps({"value": value, "by": ["shipper"]}), JSON)
                self.record.add("query", sent=sent, at=now_ms(), code=code, answer=answer)

        self.spawn(run)

    def stop(self, nodes: Iterable[Node], how: str = "kill") -> None:
        for node in (nodes := list(nodes)):
            self.note(f"{how} {node.name} {node.member or ''}")
            node.signal({"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}[how])
        for node in [] if how == "pause" else nodes:
            web.wait_for(lambda: not node.is_alive(), 30)  # noqa: B023
            node.await_death()

    def start(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            self.note(f"start {node.name} {node.member or ''}")
            node.signal(signal.SIGCONT) if node.pid else node.start()

    def await_ready(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            is_ready = web.wait_for(lambda: web.get(node.url, "/readyz")[0] == 200, 60, 0.05)  # noqa: B023
            self.expect(is_ready, f"{node.name} {node.member or ''} is not ready: {web.get(node.url, '/readyz')}", "STUCK")

    def administer(self, *words: object) -> str:
        for _ in range(5):
            if (done := self.cluster.run(*map(str, words))).returncode == 0:
                break
            time.sleep(1)
        self.note(f"{words}: {done.stdout}{done.stderr}")
        self.expect(done.returncode == 0, f"{words} failed: {done.stdout}{done.stderr}", "STUCK")
        return done.stdout

    def apply(self, config: str) -> None:
        (path := self.cluster.directory / "edited.toml").write_text(config)
        self.administer("rules", "apply", path)

    def pages(self, name: str, customer: str | None = None) -> list[dict[str, Any]]:
        """The first delivery of each opening and resolution."""
        first: dict[tuple[str, str], dict[str, Any]] = {}
        for it in list(self.record["page"]):
            labels = it["page"]["alert"]["labels"]
            if it["page"]["alert"]["kind"] == "crossing" and labels["rule"] == name and customer in (None, labels.get("customer")):
                first.setdefault((labels["incident"], it["page"]["state"]), it)
        return list(first.values())

    def served(self, path: str, word: str, since_ms: float, until_ms: float) -> list[dict[str, Any]]:
        return [it for it in list(self.record["status"]) if it["path"] == path and it["status"]["status"] == word and since_ms < it["sent"] and it["at"] < until_ms]

    def judge_epochs(self) -> None:
        highest: dict[str, int] = defaultdict(int)
        moments = [(it[end], end, it) for it in self.record["status"] if "?" not in it["path"] for end in ("sent", "at")]
        for _, end, it in sorted(moments, key=lambda moment: moment[0]):
            if end == "at":
                highest[it["path"]] = max(highest[it["path"]], it["status"]["epoch"])
            else:
                self.expect(it["status"]["epoch"] >= highest[it["path"]], f"an epoch went back from {highest[it['path']]}: {it}")

    def judge_acknowledgements(self, more: dict[str, int] | None = None) -> None:
        """A key has one place in the log and a place one key, and a last query counts each record once."""
        places, keys, totals = dict[str, object](), dict[object, str](), defaultdict(int, more or {})
        for it in self.record["ack"]:
            place = (it["site"], it["answer"]["log"], it["answer"]["position"])
            totals[it["site"]] += it["records"] * (it["key"] not in places)
            self.expect(places.setdefault(it["key"], place) == place, f"a batch has two places, {places[it['key']]} and {it}")
            self.expect(keys.setdefault(place, it["key"]) == it["key"], f"two batches have one place, {keys[place]} and {it}")
        answer = self.ask("/v1/query", {"value": "count()", "by": ["shipper"], "window": "1h", "top": 100}) or {"rows": []}
        counted = {row["values"]["shipper"]: row["records"] for row in answer["rows"]}
        self.expect(counted == totals, f"{dict(totals)} were acknowledged, and the fleet has {answer}")
        self.note(f"{sum(totals.values())} records in {len(places)} batches, longest wait {max(it['at'] - it['sent'] for it in self.record['ack']):.0f} ms")

    def judge_queries(self) -> None:
        """A site that is not named has all that was acknowledged before the call, and no more than was sent before the answer."""

        def total(kind: str, site: str, until_ms: float) -> int:
            return sum({it["key"]: it["records"] for it in self.record[kind] if it["site"] == site and it["at"] < until_ms}.values())

        answered = [it for it in self.record["query"] if it["code"] == 200]
        for it, site in itertools.product(answered, {node.name for node in self.cluster.sites}):
            count = sum(row["records"] for row in it["answer"]["rows"] if row["values"]["shipper"] == site)
            least, most = (0, 0) if site in it["answer"]["missing_sites"] else (total("ack", site, it["sent"]), total("sent", site, it["at"]))
            self.expect(least <= count <= most, f"a query at {(it['sent'] - self.began) / 1000:.1f} s should count {least} to {most} at {site}: {it}")
        codes = [it["code"] for it in self.record["query"]]
        self.note(f"queries: { {code: codes.count(code) for code in set(codes)} }, {sum(bool(it['answer']['missing_sites']) for it in answered)} with a site missing")


Story = Callable[[argparse.Namespace, Path, Record], None]


def tell(story: Story, args: argparse.Namespace) -> bool:
    folder, record = args.out.resolve() / story.__name__, Record()
    folder.mkdir(parents=True)
    try:
        story(args, folder, record)
    except (RuntimeError, OSError, LookupError, TypeError, ValueError, subprocess.SubprocessError):
        record.add("complaint", text=f"the check itself failed: {traceback.format_exc()}")
    record.save(folder / "record.jsonl.gz")
    complaints = [it["text"][:900] for it in record["complaint"]]
    print(f"{story.__name__}: {f'BROKEN {len(complaints)} times' if complaints else 'kept'}", *complaints[:12], sep="\n  ", flush=True)
    return not complaints


def main(description: str | None, stories: Sequence[Story]) -> int:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("out", type=Path, help="a new folder for the records and the nodes' logs")
    parser.add_argument("--binary", type=lambda it: str(Path(it).resolve()), default="target/release/safezone")
    parser.add_argument("--older", type=lambda it: str(Path(it).resolve()), help="a build of 0.2.0; without it, nothing is upgraded")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults, but not the scheduling")
    parser.add_argument("--story", action="append", choices=[it.__name__ for it in stories], help="only these; may be repeated")
    args = parser.parse_args()
    chosen = [it for it in stories if (it.__name__ in args.story if args.story else args.older or "older" not in it.__name__)]
    with multiprocessing.Pool(len(chosen)) as pool:
        told = []
        for story in chosen:
            told.append(pool.apply_async(tell, (story, args)))
            time.sleep(2)  # Clusters that start together could choose the same free ports.
        return int(False in [it.get() for it in told])
