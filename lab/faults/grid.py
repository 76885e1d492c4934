#!/usr/bin/env python3
"""Measures what callers feel while the leader of the hottest shard suffers one fault after another.

lab/bench/README.md explains the faults and the table. The command fails if a promise was
broken. A goal that was missed, or a fault that was not run, is only a result.
"""
import argparse
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from cluster import Cluster
from faults import FAULTS, Target
from machine import NotRun, lacking, read, run, spawn
from report import WINDOW, Report, Trial

SETUP = 15  # seconds for the benchmark to take its holds
WARMUP = 15
SHORTEST = 5 + WINDOW  # a trial must have one window that begins 5 s after its fault


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="bin/tidemark-lab", type=os.path.abspath)
    parser.add_argument("--probe", default="bin/probe", type=os.path.abspath, help="lab/probe, built")
    parser.add_argument("--nodes", default=5, type=int)
    parser.add_argument("--shards", default=10, type=int)
    parser.add_argument("--rate", default=2000)
    parser.add_argument("--pin-share", default=0.95)
    parser.add_argument("--layers", default=200000)
    parser.add_argument("--seconds", default=20, type=int, help="how long each fault lasts")
    parser.add_argument("--rest", default=10, type=int, help="the seconds between two faults")
    parser.add_argument("--under", default="/dev/shm", help="where the cluster keeps its files")
    parser.add_argument("--out", default="bin/grid", help="the directory for the tables and the plot")
    parser.add_argument("--set", action="append", default=[], help="a line for the top of each node's config")
    parser.add_argument("--keep", action="store_true", help="leave the files and logs")
    parser.add_argument("--isolated-from", help=argparse.SUPPRESS)
    parser.add_argument("faults", nargs="*", default=list(FAULTS), help="by default all of: " + " ".join(FAULTS))
    args = parser.parse_args()
    for name in args.faults:
        if name not in FAULTS:
            parser.error(f"there is no fault {name}")
    if args.seconds + args.rest < SHORTEST:
        parser.error(f"--seconds and --rest must add up to {SHORTEST} or more")
    return args


def isolate(args):
    """Starts this program again in new namespaces if it may, and returns whether it is in them."""
    namespace = os.readlink("/proc/self/ns/net")
    if args.isolated_from:
        return args.isolated_from != namespace
    unshare = ["unshare", "--net", "--mount"]
    if lacking(lambda: run(*unshare, "true")):
        return False
    os.execvp("unshare", [*unshare, sys.executable, "-B", sys.argv[0], "--isolated-from", namespace, *sys.argv[1:]])


def start_bench(args, cluster, start):
    duration = len(args.faults) * (args.seconds + args.rest)
    command = [
        args.binary, "bench", "--cluster", cluster.file, "--rate", args.rate, "--pin-share", args.pin_share,
        "--holders", 200, "--holds", 2000, "--start-at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start)),
        "--warmup", f"{WARMUP}s", "--duration", f"{duration}s",
        "--series", cluster.directory + "/series.json", "--out", cluster.directory + "/record.json",
    ]
    with open(cluster.directory + "/bench.log", "w") as log:
        return spawn(command, stdout=log, stderr=log)


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def try_fault(args, cluster, name, start, planned):
    """Injects a fault in the planned second of the benchmark, or as soon after it as it can."""
    first = max(planned, math.ceil(time.time() - start))
    healed = planned + args.seconds
    end = healed + args.rest
    target = None
    sleep_until(start + first)
    try:
        if first > planned + args.rest or first + SHORTEST > end:
            raise NotRun("the fault before it took too long")
        target = Target(cluster, *cluster.hottest())
        print(f"{name}: {target.victim.name}, at a load average of {os.getloadavg()[0]:.0f}", file=sys.stderr)
        with FAULTS[name].inject(target):
            sleep_until(start + healed)
    except NotRun as why:
        return Trial(name, planned, healed, end, target, str(why))
    return Trial(name, first, healed, end, target, None)


def measure(args, cluster):
    load = [args.binary, "bench", "load", "--cluster", cluster.file, "--layers", args.layers, "--working-set", 20000]
    if spawn(load, stdout=subprocess.DEVNULL).wait() != 0:
        raise SystemExit("the catalog could not be loaded")
    start = int(time.time()) + SETUP
    bench = start_bench(args, cluster, start)
    trials = []
    for index, name in enumerate(args.faults):
        if bench.poll() is None:
            trials.append(try_fault(args, cluster, name, start, WARMUP + index * (args.seconds + args.rest)))
    bench.wait()
    if os.path.exists(cluster.directory + "/record.json"):
        Report(cluster, start).save(trials, args.out)
    for node in cluster.nodes:
        node.check_running()
    if bench.returncode != 0:
        raise SystemExit("the benchmark failed:\n" + read(cluster.directory + "/bench.log")[-3000:])


def main():
    args = parse()
    isolated = isolate(args)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    cluster = Cluster(args, tempfile.mkdtemp(prefix="grid-", dir=args.under), isolated)
    keep = True  # if it fails
    try:
        cluster.start()
        measure(args, cluster)
        keep = args.keep
    finally:
        cluster.close()
        if keep:
            print("The files and logs are in", cluster.directory, file=sys.stderr)
        else:
            shutil.rmtree(cluster.directory)


main()
