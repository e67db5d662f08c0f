#!/usr/bin/env python3
"""Do the promises hold at 800 sites, 20 to 200 ms away, when the leader is lost around every crossing?

It runs `safezone-lab testbed` on this machine: real site processes in four regions and three coordinators with etcd, each host
in a network namespace. The lab's checker judges every status and cut, and each failover is printed. It takes about 6 minutes, and needs
root, etcd, nft, wirefilter (vde-wirefilter) and a quiet machine. All that it makes ends with it, unless --keep names a folder for the logs.

    fleet_failovers.py --loss 1 [--apart 70]                                  # plain rules: 7 cores are enough
    fleet_failovers.py --loss 1 --customers 10000 --rate 1000 [--for 0s]      # all sites restate their keys at once: allow 32 cores
    fleet_failovers.py --faults none                                          # the control

Exit 1: a wrong answer, or a late one (under loss, where 1% may be late: two). Exit 2: the run could not be made, or answers were late
only while cores were saturated.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path

import web

RULE = "origin-concentration"
ROUND_TRIPS_MS = (20, 60, 120, 196)
REGIONS, COORDINATORS, OBSERVER = [f"198.18.0.{20 + n}" for n in range(4)], [f"198.18.0.{10 + n}" for n in range(3)], "198.18.0.1"
PORT, PERIOD_S, FAULT_S = 9000, 14, 4.7
STARVED_S = 0.5  # lateness says nothing about the product if some cores had no time to spare for this long
FAULTS = ("kill", "pause both", "cut off", "pause", "kill both")  # "both": etcd's leader goes too
RULES = f"""window = "21s"
fields.origin = {{ type = "category", values = {[f"origin-{n}" for n in range(30)]} }}
fields.latency_ms.type = "number"
fields.size_kib.type = "number"
%s
[[rule]]
name = "{RULE}"
value = "entropy(origin)"
below = 1.2
[[rule]]
name = "latency-follows-size"
value = "correlation(latency_ms, size_kib)"
above = 0.6
"""
CUSTOMER_FIELDS = 'fields.customer.type = "string"\nfields.status.type = "number"'
CUSTOMER_RULE = """[[rule]]
name = "customer-errors"
value = "mean(status >= 500)"
by = ["customer"]
above = 0.05
min_records = 200
window = "45s"
for = "%s"
"""


def options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default="target/release/safezone", help="safezone-lab must be beside it")
    parser.add_argument("--sites", type=int, default=800)
    parser.add_argument("--rate", type=int, default=2, help="records a second at a site of mean size")
    parser.add_argument("--customers", type=int, default=0, help="adds a rule for this many customers")
    parser.add_argument("--for", dest="wait", default="1m", help="that rule's `for`")
    parser.add_argument("--loss", type=float, default=0, help="percent of packets, each way, between regions")
    parser.add_argument("--apart", type=int, default=0, help="ms between the coordinators")
    parser.add_argument("--crossings", type=int, default=20)
    parser.add_argument("--faults", default=",".join(FAULTS), help="in turn, one at each crossing; `none` is the control")
    parser.add_argument("--when", type=float, nargs=2, default=(-0.5, 1.5), help="each fault comes between so many seconds after its crossing")
    parser.add_argument("--calm", type=int, default=0, help="seconds of calm after the crossings")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path)
    return parser


def give_up(why):
    print("could not run:", why)
    sys.exit(2)


def sh(*commands):
    for command in commands:
        done = subprocess.run(command, shell=True, capture_output=True, text=True)
        if done.returncode:
            give_up(f"{command}: {done.stderr}")


def isolate():
    """Runs this script again in namespaces of its own, so that nothing outlives it."""
    if os.getpid() != 1:
        flags = "--net --mount --pid --fork --kill-child --mount-proc".split()
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-u", *sys.argv])
    signal.signal(signal.SIGINT, lambda *_: os._exit(2))
    sh("mkdir -p /run/netns", "mount -t tmpfs none /run/netns")


def sleep_until(instant):
    time.sleep(max(0, instant - time.time()))


class Fleet:
    """The hosts of one plan. This process, and the clients that watch, are next to every coordinator and lose no packets."""

    def __init__(self, args):
        self.args, self.dir, self.hosts, self.faults, self.samples = args, Path("/run/netns/files"), {}, [], []
        self.cut_off, self.binary = set(), args.binary.resolve()
        self.lab = self.binary.with_name("safezone-lab")
        self.dir.mkdir()
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < 7:
            give_up("it needs 7 cores")
        central, wires = max(2, min(6, len(cores) // 4)), max(1, len(cores) // 8)
        self.cores = {"coordinators": cores[:central], "network": cores[central:central + wires], "sites": cores[central + wires:]}
        self.wire()

    def on(self, part):
        return ["taskset", "-c", ",".join(map(str, self.cores[part])), "nice", "-n", "0" if part == "sites" else "-15"]

    def wire(self):
        sh("ip link set lo up", "ip link add wan up type bridge", "ip link add core up type bridge", f"ip addr add {OBSERVER}/24 dev wan")
        for host, ms in zip(REGIONS + COORDINATORS, ROUND_TRIPS_MS + (0, 0, 0)):
            sh(f"ip netns add fleet-{host}", f"ip -n fleet-{host} link set lo up")
            self.plug(host, "wan", ms / 2)
            sh(f"ip -n fleet-{host} addr add {host}/24 dev wan")
            self.filter(host)
        for host in COORDINATORS if self.args.apart else []:
            self.plug(host, "core", self.args.apart / 4)
            sh(*(f"ip -n fleet-{host} route add {peer} dev core src {host}" for peer in COORDINATORS if peer != host))

    def plug(self, host, bridge, one_way_ms):
        name = bridge + host.rsplit(".", 1)[1]
        sh(f"ip link add {name} up type veth peer name {bridge} netns fleet-{host}", f"ip -n fleet-{host} link set {bridge} up")
        if not one_way_ms:
            return sh(f"ip link set {name} master {bridge}")
        sh(f"ip link add {name}s up type bridge", f"ip link set {name} master {name}s")
        for tap, master in ((name + "a", name + "s"), (name + "b", bridge)):
            sh(f"ip tuntap add {tap} mode tap", f"ip link set {tap} master {master} txqueuelen 30000 up")
        (self.dir / name).write_text(f"tap://{name}a\n")  # wirefilter splits its argument at the first colon
        argv = [*self.on("network"), "wirefilter", "-v", f"{self.dir / name}:tap://{name}b", "-d", str(one_way_ms)]
        self.hosts[name] = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def filter(self, host, is_cut_off=False):
        """Each host drops its share of what arrives, or everything in both directions."""
        near = [host, "127.0.0.1", OBSERVER] + (COORDINATORS if host in COORDINATORS and not self.args.apart else [])
        lose = f"ip saddr != {{ {', '.join(set(near))} }} numgen random mod 10000 < {round(self.args.loss * 100)} drop" if self.args.loss else ""
        if is_cut_off:
            lose = 'iifname != "lo" drop'
        rules = f"flush ruleset\ntable ip wire {{\nchain in {{\ntype filter hook input priority 0;\n{lose}\n}}\n}}\n"
        subprocess.run(["ip", "netns", "exec", f"fleet-{host}", "nft", "-f", "-"], input=rules, text=True, check=True)
        # What it sends is dropped on the bridges, since a sender is told at once of a drop in its own namespace.
        self.cut_off = (self.cut_off - {host}) | ({host} if is_cut_off else set())
        drops = "".join(f"ip saddr {each} drop\n" for each in self.cut_off)
        rules = f"flush ruleset\ntable bridge wire {{\nchain sent {{\ntype filter hook prerouting priority 0;\n{drops}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def plan(self, scenario):
        """Gives the seconds after the start at which the first rule will cross."""
        args = self.args
        (self.dir / "story.toml").write_text(scenario)
        (self.dir / "rules.toml").write_text(RULES % CUSTOMER_FIELDS + CUSTOMER_RULE % args.wait if args.customers else RULES % "")
        argv = [self.lab, "testbed", "plan", self.dir / "plan", "--hosts", ",".join(REGIONS), "--coordinators", ",".join(COORDINATORS), "--observers", OBSERVER,
                "--scenario", self.dir / "story.toml", "--sites", args.sites, "--rate", args.rate, "--seed", args.seed, "--coordinators-apart", f"{max(args.apart, 10)}ms"]
        began, done = time.time(), subprocess.run(list(map(str, argv)), capture_output=True, text=True)
        if done.returncode:
            give_up(done.stderr)
        self.planning_s, self.length_s = time.time() - began, float(re.search(r"([\d.]+) s  the end", done.stdout)[1])
        self.site_hosts = json.loads((self.dir / "plan/plan.json").read_text())["sites"]
        return [float(at) for at in re.findall(rf"([\d.]+) s  {RULE} crosses", done.stdout)]

    def run(self):
        self.start = int(time.time() + 8 + 6 * self.planning_s)
        for host in COORDINATORS + REGIONS + [OBSERVER]:
            enter = [] if host == OBSERVER else ["nsenter", f"--net=/run/netns/fleet-{host}"]
            argv = [*enter, *self.on("sites" if host in REGIONS else "coordinators"), self.lab, "testbed", "host", self.dir / "plan", "--name", host,
                    "--data", self.dir / "data" / host, "--out", self.dir / "out" / host, "--start", self.start]
            self.hosts[host] = subprocess.Popen(list(map(str, argv)), env=os.environ | {"SAFEZONE": str(self.binary)}, stderr=open(self.dir / f"{host}.log", "w"))
        threading.Thread(target=self.meter, daemon=True).start()

    def meter(self):
        """Ten times a second: the idle time of each set of cores, and the bytes and packets that each coordinator has had from outside."""
        def received(host):
            line = next(line for line in open(f"/proc/{self.hosts[host].pid}/net/dev") if "wan:" in line)
            return [int(count) for count in line.split(":")[1].split()[:2]]
        with contextlib.suppress(OSError, StopIteration):
            while True:
                time.sleep(0.1)
                idle = {line.split()[0]: int(line.split()[4]) for line in open("/proc/stat") if line.startswith("cpu")}
                idle = {part: sum(idle[f"cpu{core}"] for core in cores) / len(cores) / 100 for part, cores in self.cores.items()}
                self.samples.append({"at": time.time(), "idle": idle, "received": [received(host) for host in COORDINATORS]})

    def between(self, since, until):
        return [sample for sample in self.samples if since <= sample["at"] <= until]

    def saturated_s(self, part, since, until):
        """For how long these cores had no time to spare."""
        samples = self.between(since, until)
        return sum(b["at"] - a["at"] for a, b in zip(samples, samples[1:]) if b["idle"][part] - a["idle"][part] < 0.05 * (b["at"] - a["at"]))

    def pids(self, host):
        """By the names of the nodes."""
        found = {}
        for children in Path(f"/proc/{self.hosts[host].pid}/task").glob("*/children"):
            for pid in children.read_text().split():
                with contextlib.suppress(OSError, ValueError):
                    argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                    found[argv[argv.index("--name") + 1]] = int(pid)
        return found

    def get(self, index, path, is_etcd=False):
        pki, context = self.dir / "plan/pki", ssl._create_unverified_context()
        if is_etcd:
            context.load_cert_chain(pki / f"nodes/etcd-{index}/etcd-node.pem")
        with contextlib.suppress(OSError, http.client.HTTPException):
            link = http.client.HTTPSConnection(COORDINATORS[index], PORT + 4 * index + 2 * is_etcd, timeout=0.5, context=context)
            link.request("GET", path, headers={} if is_etcd else {"Authorization": "Bearer " + (pki / "read.token").read_text().strip()})
            return link.getresponse().read().decode()
        return ""

    def leaders(self):
        """The coordinator that leads, and the member of etcd that does."""
        own = [index for index in range(3) if f'"coordinator-{index}"' in self.get(index, "/v1/leader")]
        etcd = [index for index in range(3) if "\netcd_server_is_leader 1" in self.get(index, "/metrics", True)]
        return (own[0], etcd[0]) if len(own) == len(etcd) == 1 else None

    def lose_leader(self, how, at):
        """The host starts a node again 5 s after it has died."""
        sleep_until(at - 1)
        if not (leaders := web.wait_for(self.leaders, 0.8)):
            return None
        host = COORDINATORS[leaders[0]]
        pids = [self.pids(host)[f"coordinator-{leaders[0]}"]] + [self.pids(COORDINATORS[leaders[1]])[f"etcd-{leaders[1]}"]] * ("both" in how)
        sleep_until(at)
        began = time.time()
        if how == "cut off":
            self.filter(host, True)
        else:
            for pid in pids:
                os.kill(pid, signal.SIGKILL if "kill" in how else signal.SIGSTOP)
        sleep_until(began + FAULT_S)
        if how == "cut off":
            self.filter(host)
        if "pause" in how:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        self.note(how, began, began + (6.5 if "kill" in how else FAULT_S), hosts=[host])
        return began, leaders

    def note(self, what, since, until, **whom):
        self.faults.append(f'[[fault]]\nwhat = "{what}"\nfrom = {since}\nuntil = {until}\n' + "".join(f"{key} = {json.dumps(value)}\n" for key, value in whom.items()))

    def judge(self):
        """Waits for the end, and gives the checker's report."""
        for host in COORDINATORS + REGIONS + [OBSERVER]:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.hosts[host].wait(max(1, self.start + self.length_s + 30 - time.time()))
        failed = [host for host in COORDINATORS + REGIONS + [OBSERVER] if self.hosts[host].poll() != 0]
        (self.dir / "faults.toml").write_text("\n".join(self.faults))
        (self.dir / "samples.json").write_text(json.dumps(self.samples))
        shutil.rmtree(self.dir / "data", ignore_errors=True)
        done = subprocess.run([self.lab, "testbed", "report", self.dir / "out", "--faults", self.dir / "faults.toml", "--json"], capture_output=True, text=True)
        (self.dir / "report.txt").write_text(done.stdout + done.stderr)
        if self.args.keep:
            shutil.copytree(self.dir, self.args.keep, dirs_exist_ok=True)
        if failed:
            give_up(f"{failed[0]} failed: " + (self.dir / f"{failed[0]}.log").read_text()[-500:])
        if not done.stdout.rstrip().endswith("}"):
            give_up(done.stderr[-500:])
        return json.loads(done.stdout.splitlines()[-1])


def story(args):
    """The first rule crosses every 14 s with no warning, and stays across for 7 s. The window is an odd number of those halves."""
    lead_s, crossing_s = 7, PERIOD_S * args.crossings
    length_s = lead_s + crossing_s + args.calm
    jumps = [(lead_s + PERIOD_S * n + after, level) for n in range(args.crossings) for after, level in ((0, -1), (0, 1), (7, 1), (7, -1))]
    curve = [[at / length_s, level] for at, level in jumps] + [[(lead_s + crossing_s) / length_s, -1], [(lead_s + crossing_s + 7) / length_s, -8]] * (args.calm > 7)
    calm = f"calm = [{1 - args.calm / 2 / length_s}, 1]" if args.calm else ""
    return f"""about = "Crossings, each with a failover."\nrules = "rules.toml"\nkeep_limits = true\nduration = "{length_s}s"
[stretches]\ncrossings = [0, {(lead_s + crossing_s) / length_s}]\n{calm}
[noise]\ncounting = 0
[[steer]]\nrule = "{RULE}"\ndepth = 0.01\ncurve = {curve}
""" + (f"[customers]\ncount = {args.customers}\n" if args.customers else "")


def main():
    args = options().parse_args()
    isolate()
    fleet, dice, kinds = Fleet(args), random.Random(args.seed), args.faults.split(",")
    crossings = fleet.plan(story(args))
    if len(crossings) != args.crossings:
        give_up(f"the story has {len(crossings)} crossings")
    fleet.run()
    rounds = []
    for nth, after_s in enumerate(crossings):
        how, at = kinds[nth % len(kinds)], fleet.start + after_s
        lost = how != "none" and fleet.lose_leader(how, at + dice.uniform(*args.when))
        rounds.append((at, how if lost else "none", lost[0] if lost else at))
    report = fleet.judge()

    starved = []
    print(f"start {fleet.start}")
    print("crossing  fault       at s  FIRING after s  UNCERTAIN s  MB taken in  saturated s: sites network coordinators")
    for at, how, began in rounds:
        fired = [change["at_unix_ms"] / 1000 - at for change in report["changes"] if (change["rule"], change["status"]) == (RULE, "FIRING")]
        delay = min((after for after in fired if -0.3 < after < PERIOD_S - 1), default=float("inf"))
        doubt = max((spell["lasted_ms"] / 1000 for spell in report["uncertain"] if -1 < spell["from_unix_ms"] / 1000 - at < PERIOD_S - 1), default=0)
        first, *_, last = fleet.between(began, began + FAULT_S)
        taken = max(after[0] - before[0] for before, after in zip(first["received"], last["received"])) / 1e6
        saturated = [fleet.saturated_s(part, min(at, began), at + 3) for part in ("sites", "network", "coordinators")]
        busy = " ".join(f"{seconds:7.1f}" for seconds in saturated)
        starved += [at] * (max(saturated) > STARVED_S)
        print(f"{at - fleet.start:8.1f}  {how:10} {began - at:+5.1f}  {delay:14.2f}  {doubt:11.1f}  {taken:11.1f}  {'':10}{busy}  {'LATE' * (delay > 3)}")
    for name, stretch in report["stretches"].items():
        print(f"{name}: {stretch['messages_per_site_s']:.2f} messages and {stretch['wire_bytes_per_site_s']:.0f} bytes for each site and second")
    for broken in report["broken"][:40]:
        print(f"{broken['at_ms'] / 1000 - fleet.start:8.1f}  {broken['promise']}, {broken['severity']} for {broken['lasted_ms']} ms: {broken['evidence'][:200]}")
    if not report["cuts_checked"]:
        give_up("no cut was judged")
    wrong = [broken for broken in report["broken"] if broken["severity"] == "wrong"]
    late = {at for at, _, _ in rounds for broken in report["broken"] if -1 <= broken["at_ms"] / 1000 - at < PERIOD_S - 1}
    judged, allowed = late - set(starved), 1 if args.loss else 0
    text = (f"{len(wrong)} wrong answers in {report['cuts_checked']} cuts; something was late at {len(late)} of {len(rounds)} crossings, "
            f"{len(late - judged)} of them on saturated cores")
    if not wrong and len(judged) <= allowed < len(late):
        give_up(text)
    if args.faults != "none" and sum(how != "none" for _, how, _ in rounds) < len(rounds) / 2 and not late:
        give_up("too few failovers were made")
    has_failed = wrong or len(judged) > allowed or (report["broken"] and not late)
    print("BROKEN:" if has_failed else "kept:", text)
    sys.exit(1 if has_failed else 0)


if __name__ == "__main__":
    main()
