"""The record of a trial: one JSON object a line, each with a `kind`. Times are Unix milliseconds."""

import gc
import gzip
import json
import threading
import time
from collections import defaultdict

TICK_MS = 100
PROMISE_MS = 3000


def now_ms():
    return time.time() * 1000


class Record:
    def __init__(self):
        # A record is millions of objects with no cycle. Each search of them for garbage stopped every client for seconds.
        gc.disable()
        self.entries = defaultdict(list)

    def add(self, kind, **entry):
        self.entries[kind].append(entry)
        return entry

    def __getitem__(self, kind):
        return self.entries[kind]

    @property
    def setup(self):
        return self["setup"][0]

    def save(self, path):
        with gzip.open(path, "wt", compresslevel=1) as file:
            for kind, entries in list(self.entries.items()):
                for entry in list(entries):
                    print(json.dumps({"kind": kind, **entry}), file=file)

    @classmethod
    def load(cls, path):
        record = cls()
        with gzip.open(path, "rt") as file:
            for line in file:
                record.add(**json.loads(line))
        return record

    @classmethod
    def of_logs(cls, folder):
        """A process that is killed may leave its last line unfinished."""
        record = cls()
        for path in folder.glob("*.jsonl"):
            for line in path.read_text().split("\n")[:-1]:
                record.add(**json.loads(line))
        return record


class Log:
    """Each process writes a file of its own, so that no client waits for another."""

    def __init__(self, path):
        self.file, self.lock = open(path, "w", buffering=1), threading.Lock()

    def add(self, kind, **entry):
        if page := entry.pop("page", None):
            entry |= {"labels": page["alert"]["labels"], "fires": page["state"] == "firing", "epoch": page["epoch"], "id": page["id"]}
        with self.lock:
            self.file.write(json.dumps({"kind": kind, "at": now_ms(), **entry}) + "\n")
