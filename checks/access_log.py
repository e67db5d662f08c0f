"""Real nginx and logrotate write a log while `tail` and its site are killed. Each answered request must count once."""

import argparse
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path

import web
from cluster import Cluster

HOSTS = ["acme", "bolt", "cord"]
FORMAT = '$host $http_x_forwarded_for [$time_local] "$request" $status $body_bytes_sent "$http_user_agent" $request_time'
AGENTS = ["curl/8", 'a "quoted" 200 name', "caf\xe9\\", "Mozilla/5.0 (X11; Linux) [en]", ""]
ADDRESSES = ["", "192.0.2.1", "192.0.2.1, 2001:db8::1", "unknown, 192.0.2.7"]
RULES = """window = "10m"
lease = "3s"
fields = { host.type = "string", status.type = "number" }
[[rule]]
name = "requests"
value = "count()"
by = ["host", "status"]
above = 0
"""


def start_nginx(folder: Path) -> tuple[subprocess.Popen[bytes], str]:
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    (folder / "nginx.conf").write_text(
        f"""daemon off; pid nginx.pid; worker_processes 2; events {{}}
        http {{
            log_format own '{FORMAT}';
            access_log access.log own buffer=8k flush=100ms;
            keepalive_requests 50;
            server {{ listen {address} reuseport; location / {{ return 200; }} location /bad {{ return 502; }} }}
        }}"""
    )
    return subprocess.Popen(["nginx", "-p", folder, "-c", "nginx.conf", "-e", "error.log"]), f"http://{address}"


def visit(url: str, dice: random.Random, answered: Counter[tuple[str, int]], until: float) -> None:
    client = web.Client(url, timeout_s=30)
    while time.monotonic() < until:
        host = dice.choice(HOSTS)
        headers = {"Host": host, "User-Agent": dice.choice(AGENTS), "X-Forwarded-For": dice.choice(ADDRESSES)}
        if code := client.call(dice.choice(["/", "/a%20b?c=%22", "/bad"]), headers=headers)[0]:
            answered[host, code] += 1
        time.sleep(0.001)


def check(cluster: Cluster, url: str, seed: int, seconds: float) -> bool:
    folder, site, dice = cluster.directory, cluster.sites[0], random.Random(seed)
    log, until = folder / "access.log", time.monotonic() + seconds
    reopen = f"postrotate\nkill -USR1 $(cat {folder}/nginx.pid)\nendscript"
    (folder / "logrotate.conf").write_text(f"{log} {{\nrotate 999\ncreate\ncompress\ndelaycompress\n{reopen}\n}}\n")
    argv = [cluster.binary, "tail", log, "--state", folder / "state", "--url", site.url, "--log-format", FORMAT, "--from-start"]
    answered: Counter[tuple[str, int]] = Counter()
    visitor = threading.Thread(target=visit, args=(url, random.Random(-seed), answered, until))
    visitor.start()
    faults: Counter[str] = Counter()

    def counted(key: tuple[str, int]) -> object:
        path = "/v1/rules/requests/group/value?host={}&status={}".format(*key)
        code, answer = web.Client(cluster.coordinators[0].url, timeout_s=30).call(path, b"")
        return answer["latest"]["records"] if code == 200 and answer["fresh"] else None

    with open(folder / "tail.log", "wb") as said:
        tail = subprocess.Popen(argv, stderr=said)
        try:
            web.wait_for((folder / "state").exists, 30)
            while visitor.is_alive():
                time.sleep(dice.uniform(0.3, 1))
                faults[fault := dice.choice(["rotation", "rotation", "tail", "site"])] += 1
                if fault == "rotation":
                    subprocess.run(["logrotate", "-f", "-s", folder / "rotated", folder / "logrotate.conf"], check=True)
                elif fault == "site":
                    site.signal(signal.SIGKILL)
                    site.await_death()
                    site.start()
                elif tail.poll() is None:
                    tail.kill()
                else:
                    tail = subprocess.Popen(argv, stderr=said)
            tail.kill()
            tail.wait()
            tail = subprocess.Popen(argv, stderr=said)
            time.sleep(10)
            wrong = {key: (count, got) for key, count in answered.items() if (got := web.wait_for(partial(counted, key), 30)) != count}
        finally:
            tail.kill()
    print(f"{answered.total()} requests, faults {dict(faults)}, answered and counted where they differ: {wrong}")
    return bool(answered) and not wrong


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the logs")
    parser.add_argument("--binary", type=Path, default=Path("target/release/safezone"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    args = parser.parse_args()
    args.out.mkdir(parents=True)
    with Cluster(args.binary.resolve(), args.out.resolve(), RULES, 1, 1) as cluster:
        nginx, url = start_nginx(cluster.directory)
        try:
            return int(not check(cluster, url, args.seed, args.seconds))
        finally:
            nginx.terminate()
            nginx.wait()


if __name__ == "__main__":
    sys.exit(main())
