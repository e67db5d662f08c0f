"""A cluster from `safezone local`, and what can be done to its processes."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import web


class Node:
    def __init__(self, entry, directory):
        self.role, self.name, self.url, self.argv = (entry[key] for key in ("role", "name", "url", "argv"))
        self.pid, self.data = entry["pid"], Path(entry["data"])
        self.member = entry.get("member")
        own_name = f"{self.name}-{self.member}" if self.member else self.name
        self.old_disk = directory / f"{own_name}.old"
        self.log_path = directory / f"{own_name}.restarts.log"
        self.child, self.environment = None, dict(os.environ)

    def signal(self, number):
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def state(self):
        try:
            return Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
        except OSError:
            return "Z"

    def is_alive(self):
        return self.state() != "Z"

    def await_death(self):
        """Its threads hold its files for a moment after the process is shown as dead."""
        if self.child:
            self.child.wait()
        web.wait_for(lambda: not os.path.exists(f"/proc/{self.pid}"), 1)
        self.pid = self.child = None

    def start(self):
        with open(self.log_path, "ab") as log:
            self.child = subprocess.Popen(self.argv, stdout=log, stderr=log, env=self.environment)
        self.pid = self.child.pid

    def answers(self):
        return web.get(self.url, "/health" if self.role == "etcd" else "/metrics")[0] == 200

    def copy_disk(self):
        shutil.rmtree(self.old_disk, ignore_errors=True)
        if self.data.exists():
            shutil.copytree(self.data, self.old_disk)

    def duplicate(self):
        """A second process with the same name, on the disk that `copy_disk` made or else on an empty one."""
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        argv = list(self.argv)
        argv[argv.index("--listen") + 1], argv[argv.index("--data") + 1] = address, str(self.old_disk)
        entry = dict(role=self.role, name=f"{self.name}-duplicate", url=f"http://{address}", argv=argv, pid=None, data=self.old_disk)
        return Node(entry, self.log_path.parent)

    def replace_disk(self, disk):
        shutil.rmtree(self.data, ignore_errors=True)
        if disk == "old" and self.old_disk.exists():
            self.old_disk.rename(self.data)


class Cluster:
    def __init__(self, binary, directory, config, sites, coordinators, *flags):
        self.binary, self.directory, self.nodes = binary, directory, []
        (directory / "rules.toml").write_text(config)
        argv = [binary, "local", "--config", directory / "rules.toml", "--dir", directory / "cluster"]
        argv += ["--sites", str(sites), "--coordinators", str(coordinators), *flags]
        with open(directory / "local.log", "wb") as log:
            self.local = subprocess.Popen(argv, stdout=log, stderr=log)

    def __enter__(self):
        listing = self.directory / "cluster" / "cluster.json"
        web.wait_for(lambda: listing.exists() or self.local.poll() is not None, 60)
        if not listing.exists():
            self.__exit__()
            raise RuntimeError(f"the cluster did not start: {(self.directory / 'local.log').read_text()}")
        self.nodes = [Node(entry, self.directory) for entry in json.loads(listing.read_text())["processes"]]
        self.sites, self.coordinators, self.etcd = (
            [node for node in self.nodes if node.role == role] for role in ("site", "coordinator", "etcd")
        )
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.signal(signal.SIGKILL if node.child else signal.SIGCONT)
        self.local.terminate()
        self.local.wait()
        for node in self.nodes:
            shutil.rmtree(node.data, ignore_errors=True)
            shutil.rmtree(node.old_disk, ignore_errors=True)

    def restart(self, nodes):
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            node.await_death()
            node.start()
        if not web.wait_for(lambda: all(web.get(node.url, "/readyz")[0] == 200 for node in nodes), 30):
            raise RuntimeError("the cluster did not come back")

    def run(self, *words):
        url = ",".join(node.url for node in self.coordinators)
        return subprocess.run([self.binary, *words, "--url", url], capture_output=True, text=True, timeout=60)

    def leader(self):
        for _ in range(20):
            for node in self.coordinators:
                code, answer = web.get(node.url, "/v1/leader")
                if code == 200:
                    return next(each for each in self.coordinators if each.name == answer["name"])
            time.sleep(0.1)
        return self.coordinators[0]

    def etcd_leader(self):
        """A list of one, or of none for a lone coordinator."""
        leads = "\netcd_server_is_leader 1"
        return [node for node in self.etcd if leads in (web.get(node.url, "/metrics")[1] or "")][:1]
