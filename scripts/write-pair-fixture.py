#!/usr/bin/env python3
"""Has a release write a store and both directories of a pair, and packs them with what it answered about them.

    scripts/write-pair-fixture.py "$(scripts/build-release.sh COMMIT)" crates/safezone/tests/fleet/releases/COMMIT-pair.tar.gz

It takes a quarter of an hour, since it waits until the first batch is in the checkpoint alone.
"""

import argparse
import json
import os
import signal
import subprocess
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

CONFIG = """\
[fields]
x = { type = "number" }
customer = { type = "string" }

[[rule]]
name = "total"
value = "sum(x)"
window = "1d"
above = 100

[[rule]]
name = "quiet-customers"
value = "count()"
by = ["customer"]
window = "1d"
below = 1
"""
RECORDS = '{"x": 1, "customer": "acme"}\n' * 75


def send(url: str, key: str) -> Any:
    headers = {"Content-Type": "application/x-ndjson", "Idempotency-Key": key}
    with urllib.request.urlopen(urllib.request.Request(f"{url}/v1/records", RECORDS.encode(), headers)) as answer:
        return json.load(answer)


def tell_story(folder: Path) -> dict[str, Any]:
    """Sends one batch that grows old and one that does not, and kills every node while the pair is in sync."""
    time.sleep(10)
    nodes = json.loads((folder / "cluster.json").read_text())["processes"]
    members = [node for node in nodes if node.get("member")]
    receipts = {"old": send(members[0]["url"], "old")}
    segments = list(folder.glob("site-0-*/log/*"))
    while any(segment.exists() for segment in segments):
        time.sleep(1)
    receipts["new"] = send(members[1]["url"], "new")
    time.sleep(12)
    for stop in (signal.SIGSTOP, signal.SIGKILL):
        for node in nodes:
            os.kill(node["pid"], stop)
    return {"stopped_unix_ms": round(time.time() * 1000), "records": RECORDS, "receipts": receipts}


def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("archive", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "first.toml").write_text(CONFIG)
        argv = [options.binary, "local", "--config", folder / "first.toml", "--dir", folder, "--sites", "1", "--pairs"]
        with subprocess.Popen(argv) as fleet:
            try:
                story = tell_story(folder)
            finally:
                fleet.terminate()
        (folder / "story.json").write_text(json.dumps(story, indent=1))
        with tarfile.open(options.archive, "w:gz") as archive:
            for part in ("story.json", "coordinator-0", "site-0-a", "site-0-b"):
                archive.add(folder / part, part, filter=anonymous)


if __name__ == "__main__":
    main()
