#!/usr/bin/env python3
"""Measures what callers feel while nodes of a local cluster are killed, frozen and restarted.

    lab/failover/measure.py --binary bin/tidemark --rate 8000 quiet kill freeze rolling crash

Each fault prints one line. journal/failure-detector.md has the results.
"""
import argparse
import datetime
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request

WARMUP = 10  # seconds


class Node:
    def __init__(self, entry):
        self.url = entry["url"]
        self.pid = entry["pid"]
        self.command = entry["command"]
        self.log = entry["dir"] + ".restarted.log"
        self.child = None

    def stat(self):
        try:
            with open(f"/proc/{self.pid}/stat") as file:
                return file.read().rsplit(")", 1)[1].split()
        except OSError:
            return None

    def cpu_seconds(self):
        stat = self.stat()
        return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")

    def send(self, number):
        if self.stat():
            os.kill(self.pid, number)

    def stop(self, number):
        self.send(number)
        while self.stat():
            if self.child:
                self.child.poll()
            time.sleep(0.005)

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self.child.pid

    def await_ready(self, limit=20):
        deadline = time.time() + limit
        while time.time() < deadline:
            try:
                urllib.request.urlopen(self.url + "/readyz", timeout=1)
                return
            except OSError:
                time.sleep(0.05)

    def hosted(self):
        return json.load(urllib.request.urlopen(self.url + "/cluster/status", timeout=2))["Hosted"]


def busiest(nodes):
    return max(nodes, key=lambda node: sum(r.get("Leads", False) for r in node.hosted().values()))


def terms(nodes):
    highest = {}
    for node in nodes:
        for shard, replica in node.hosted().items():
            highest[shard] = max(highest.get(shard, 0), replica["Term"])
    return sum(highest.values())


def cores(nodes, seconds):
    before = sum(node.cpu_seconds() for node in nodes)
    time.sleep(seconds)
    return (sum(node.cpu_seconds() for node in nodes) - before) / seconds


def quiet(nodes):
    before = terms(nodes)
    used = cores(nodes, 9)
    return f"cores {used:.2f}, new terms {terms(nodes) - before}"


def kill(nodes):
    node = busiest(nodes)
    node.stop(signal.SIGKILL)
    time.sleep(3)
    node.start()


def freeze(nodes):
    node = busiest(nodes)
    node.send(signal.SIGSTOP)
    time.sleep(3)
    node.send(signal.SIGCONT)


def starve(nodes):
    """One node runs for only 20 ms of each 100, which is too short a pause for an election."""
    node = busiest(nodes)
    before = terms(nodes)
    for _ in range(60):
        node.send(signal.SIGSTOP)
        time.sleep(0.08)
        node.send(signal.SIGCONT)
        time.sleep(0.02)
    return f"new terms {terms(nodes) - before}"


def rolling(nodes):
    for node in nodes[:3]:
        node.stop(signal.SIGTERM)
        node.start()
        node.await_ready()


def beside(nodes):
    """One node is dead, and two seconds later another is killed and started."""
    nodes[0].stop(signal.SIGKILL)
    time.sleep(2)
    nodes[1].stop(signal.SIGKILL)
    nodes[1].start()
    time.sleep(4)
    nodes[0].start()


def crash(nodes):
    for node in nodes:
        node.send(signal.SIGKILL)
    for node in nodes:
        node.stop(signal.SIGKILL)
    for node in nodes:
        node.start()


def lose(nodes):
    nodes.pop().stop(signal.SIGKILL)


# Each fault, and how many seconds it gets.
FAULTS = {
    "quiet": (quiet, 10), "kill": (kill, 8), "freeze": (freeze, 8), "starve": (starve, 8),
    "rolling": (rolling, 20), "beside": (beside, 12), "crash": (crash, 12), "lose": (lose, 40),
}


def configure(nodes, settings):
    for node in nodes:
        node.stop(signal.SIGTERM)
    for node in nodes:
        path = next(word for word in node.command if word.endswith(".toml"))
        with open(path) as file:
            text = file.read()
        for setting in settings:
            key = setting.split("=")[0].strip()
            text = setting + "\n" + re.sub(rf"(?m)^{key} *=.*\n", "", text)
        with open(path, "w") as file:
            file.write(text)
        node.start()
    time.sleep(14)  # for new replicas


def run_faults(args, directory, nodes):
    cluster = ["--cluster", directory + "/cluster.json"]
    size = ["--layers", str(args.layers), "--working-set", "20000"]
    subprocess.run([args.binary, "bench", "load", *cluster, *size], check=True, capture_output=True)
    start = int(time.time()) + 6
    start_at = datetime.datetime.fromtimestamp(start, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    duration = sum(FAULTS[name][1] for name in args.faults)
    series = directory + "/series.json"
    bench = subprocess.Popen(
        [args.binary, "bench", *cluster, "--rate", str(args.rate), "--holders", "200", "--holds", "2000", "--start-at", start_at,
         "--warmup", f"{WARMUP}s", "--duration", f"{duration}s", "--series", series, "--pin-share", args.pin_share],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    spans = []
    second = WARMUP
    for name in args.faults:
        fault, seconds = FAULTS[name]
        time.sleep(max(0, start + second + 0.1 - time.time()))
        spans.append((name, second, second + seconds, fault(nodes) or ""))
        second += seconds
    output = bench.communicate()[0]
    if bench.returncode != 0:
        print(output[-1000:])
    with open(series) as file:
        report([json.loads(line) for line in file], spans)


def report(points, spans):
    for name, first, end, note in spans:
        span = [p for p in points if first <= p["second"] < end]
        slowest = max(p["pin_max_ms"] for p in span)
        misses = sum(p["misses"] for p in span)
        violations = sum(p["violations"] for p in span)
        tails = " ".join(f"{p['pin_p99_ms']:.0f}" for p in span)
        print(f"{name}: slowest {slowest:.0f}, misses {misses}, violations {violations}, p99 by second: {tails}; {note}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--nodes", default="3")
    parser.add_argument("--shards", default="9")
    parser.add_argument("--rate", default=2000)
    parser.add_argument("--pin-share", default="0.95")
    parser.add_argument("--layers", default=200000)
    parser.add_argument("--under", default="/dev/shm", help="where the cluster keeps its files")
    parser.add_argument("--set", action="append", default=[], help="a line for each node's config")
    parser.add_argument("--keep", action="store_true", help="leave the files and logs")
    parser.add_argument("faults", nargs="*", help=" ".join(FAULTS))
    args = parser.parse_args()
    args.binary = os.path.abspath(args.binary)
    directory = tempfile.mkdtemp(prefix="failover-", dir=args.under)
    up = subprocess.Popen(
        [args.binary, "up", "--dir", directory, "--port", "0", "--nodes", args.nodes, "--shards", args.shards, "--stores", "2"],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    nodes = []
    try:
        while not os.path.exists(directory + "/cluster.json"):
            if up.poll() is not None:
                raise SystemExit("the cluster did not start")
            time.sleep(0.1)
        with open(directory + "/cluster.json") as file:
            nodes = [Node(entry) for entry in json.load(file)["nodes"]]
        if args.set:
            configure(nodes, args.set)
        time.sleep(2)
        print(f"idle: {cores(nodes, 4) / len(nodes):.3f} cores a node, at a load average of {os.getloadavg()[0]:.0f}", flush=True)
        if args.faults:
            run_faults(args, directory, nodes)
    finally:
        for node in nodes:
            node.stop(signal.SIGKILL)
        up.terminate()
        up.wait()
        if args.keep:
            print(directory)
        else:
            shutil.rmtree(directory)


main()
