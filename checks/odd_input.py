#!/usr/bin/env python3
"""Four kinds of input that have given a wrong answer. Each case has a control, which differs in one thing and must hold."""

import argparse
import http.server
import json
import subprocess
import sys
import threading
import time
from pathlib import Path

import web
from cluster import Cluster
from flood_failovers import send

CONFIG = """window = "1m"
fields = { status.type = "number", http_x_cache = { type = "category", values = ["HIT", "MISS"], required = false } }
[[rule]]
name = "errors"
value = "sum(status >= 500)"
above = 25
[[rule]]
name = "misses"
value = "sum(http_x_cache == 'MISS')"
above = 25
"""
SETTLE_S = 4


def status(cluster, rule):
    time.sleep(SETTLE_S)
    return web.get(cluster.leader().url, f"/v1/rules/{rule}")[1]["status"]


def accepted(site):
    lines = web.get(site.url, "/metrics")[1].splitlines()
    return sum(int(line.split()[-1]) for line in lines if line.startswith("safezone") and "records_accepted_total" in line)


def tail(cluster, url, *flags):
    out = cluster.directory
    with open(out / "tail.log", "ab") as log:
        return subprocess.Popen([cluster.binary, "tail", out / "access.log", "--state", out / "state", "--from-start", "--url", url, *flags], stderr=log)


def last_variable(cluster, is_control):
    """The log has gained a field after a header. The control's has not."""
    (cluster.directory / "access.log").write_text(f"{time.time():.3f} 200 MISS{'' if is_control else ' 0.120'}\n" * 100)
    process = tail(cluster, cluster.sites[0].url, "--log-format", "$msec $status $http_x_cache")
    said = status(cluster, "misses")
    process.kill()
    return said != "SAFE", f"100 misses leave their rule {said}"


def split_batch(cluster, is_control):
    """`tail` is killed once the site has the first half of a batch, and 100 of those lines are then deleted. The control deletes none."""
    site, log, halfway = cluster.sites[0], cluster.directory / "access.log", threading.Event()
    lines = [json.dumps({"status": 200, "path": f"/{nth}"}) + "\n" for nth in range(1000)]

    class Proxy(http.server.BaseHTTPRequestHandler):
        """It takes at most 600 lines at once, and holds the first request that comes after some have gone through."""
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if accepted(site) and not halfway.is_set():
                halfway.set()
                return time.sleep(1)
            headers = {name: value for name, value in self.headers.items() if name.lower() != "host"}
            code, answer = (413, {}) if body.count(b"\n") > 600 else web.Client(site.url, 10).call(self.path, body, headers)
            self.send_response(code)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        def log_message(self, *_):
            pass

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{proxy.server_port}"
    log.write_text("".join(lines))
    process = tail(cluster, url)
    is_split = halfway.wait(10)
    process.kill()
    process.wait()
    assert is_split and accepted(site) == 500, "the batch was not split in two"
    log.write_text("".join(lines if is_control else lines[:200] + lines[300:]))
    process = tail(cluster, url)
    time.sleep(SETTLE_S)
    process.kill()
    return accepted(site) == len(lines), f"the site took {accepted(site)} of {len(lines)} lines"


def otlp_nan(cluster, is_control):
    """Errors whose JSON has a NaN must count or be rejected. They are the bodies of OTLP records, and in the control lines of NDJSON."""
    site, line = cluster.sites[0], '{"status": 503, "ratio": NaN}'
    logs = {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": line}}] * 100}]}]}
    request = ("/v1/records", f"{line}\n" * 100) if is_control else ("/v1/logs", json.dumps(logs), {"Content-Type": "application/json"})
    code, answer = web.Client(site.url, 10).call(*request)
    assert code == 200, answer
    said = status(cluster, "errors")
    return said != "SAFE" or not accepted(site), f"the site accepted {accepted(site)} of 100 errors, and their rule is {said}"


def rules_test(cluster, is_control):
    """`rules test` must say what the fleet does once `status` has been renamed. In the control it keeps its name."""
    name, cases = "status" if is_control else "code", cluster.directory / "cases.toml"
    for field in "status", name:
        for _ in range(6):
            send(cluster.sites[0], [{field: 200}] * 50)
            time.sleep(0.5)
    said = status(cluster, "errors")
    cases.write_text(f"""rules = "rules.toml"
[[test]]
name = "the fleet's records"
input = [
    {{ every = "500ms", until = "3s", times = 50, record = {{ status = 200 }} }},
    {{ at = "3s", every = "500ms", until = "6s", times = 50, record = {{ {name} = 200 }} }},
]
expect = [{{ at = "10s", rule = "errors", status = "{said}" }}]
""")
    tested = subprocess.run([cluster.binary, "rules", "test", cases], capture_output=True, text=True)
    return not tested.returncode, f"the fleet says {said}, and `rules test` says: {' '.join((tested.stdout + tested.stderr).split())}"


if __name__ == "__main__":
    cases = {case.__name__.replace("_", "-"): case for case in (last_variable, split_batch, otlp_nan, rules_test)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the cluster")
    parser.add_argument("case", choices=cases)
    parser.add_argument("--control", action="store_true", help="run the case's control")
    parser.add_argument("--binary", type=Path, default="target/release/safezone")
    args = parser.parse_args()
    args.out.mkdir()
    with Cluster(args.binary.resolve(), args.out.resolve(), CONFIG, 1, 1) as cluster:
        # A site does not log a field until it has heard of it, and has by the time that a rule over that field is decided.
        assert web.wait_for(lambda: (web.get(cluster.leader().url, "/v1/rules/errors")[1] or {}).get("status") == "SAFE", 20)
        is_kept, words = cases[args.case](cluster, args.control)
    print(f"{words}: {'kept' if is_kept else 'BROKEN'}")
    sys.exit(not is_kept)
