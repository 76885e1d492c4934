"""A local cluster in which each node has its own address and disk, and a probe beside it."""
import collections
import contextlib
import http.client
import json
import os
import secrets
import signal
import threading
import time
import urllib.request

import limits
import network
from machine import NotRun, lacking, read, run, spawn, write

NODE_PORT = 7401
STORE_PORTS = (7400, 7399)
PROBE_PORT = 7490
MACHINE_PROBE = f"{network.HUB}:{PROBE_PORT}"

Sample = collections.namedtuple("Sample", "time cpu_seconds status")


def get(url):
    """Returns the body of a successful answer, or None."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(url, timeout=1) as response:
            return response.read()
    except (OSError, http.client.HTTPException):
        return None


def wait_until(what, holds, seconds=120):
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            raise SystemExit(f"waited in vain until {what}")
        time.sleep(0.05)


def toml(**settings):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


class Node:
    def __init__(self, number, binary, directory):
        self.name = f"node{number}"
        self.address = network.address(number)
        self.url = f"http://{self.address}:{NODE_PORT}"
        self.disk = f"{directory}/{self.name}"
        self.command = [binary, "serve", "--config", self.disk + ".toml"]
        self.prefix = []  # the command that enters its network namespace
        self.process = None
        self.probe = None
        self.stopped = True
        self.samples = []

    def start(self):
        with open(self.disk + ".log", "a") as log:
            self.process = spawn(self.prefix + self.command, stdout=log, stderr=log)
        self.stopped = False

    def send(self, number):
        self.process.send_signal(number)

    def stop(self, number):
        self.check_running()
        self.stopped = True
        self.send(number)
        self.process.wait()

    def check_running(self):
        if not self.stopped and self.process.poll() is not None:
            raise SystemExit(f"VIOLATION: {self.name} ended by itself; see its log")

    def await_ready(self):
        wait_until(f"{self.name} is ready", lambda: get(self.url + "/readyz") is not None)

    def pids(self):
        return [self.process.pid, self.probe.pid]

    def watch(self):
        """Samples the node for as long as the program runs."""
        while True:
            text = get(self.url + "/cluster/status")
            with contextlib.suppress(OSError):  # it has just been killed
                stat = read(f"/proc/{self.process.pid}/stat").rsplit(")", 1)[1].split()
                cpu_seconds = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
                if text:
                    self.samples.append(Sample(time.time(), cpu_seconds, json.loads(text)))
            time.sleep(0.25)

    def sampled(self, since, until=float("inf")):
        return [sample for sample in self.samples if since <= sample.time < until]

    def cores(self):
        """Returns how many cores it has used in the last few seconds."""
        recent = self.sampled(time.time() - 4)
        if len(recent) < 2:
            raise NotRun(f"{self.name} does not answer")
        return (recent[-1].cpu_seconds - recent[0].cpu_seconds) / (recent[-1].time - recent[0].time)


class Cluster:
    def __init__(self, args, directory, isolated):
        self.args = args
        self.directory = directory
        self.file = directory + "/cluster.json"
        self.nodes = [Node(number, args.binary, directory) for number in range(1, args.nodes + 1)]
        self.others = []  # the stores and the probes
        self.isolated = isolated
        # These say why the faults of a kind cannot be injected, or are None.
        self.no_network = "it takes root, to make namespaces"
        self.no_disks = self.no_network

    def start(self):
        for node in self.nodes:
            os.mkdir(node.disk)
        if self.isolated:
            network.start_loopback()
            self.no_network = lacking(lambda: network.connect(self.nodes))
            self.no_disks = lacking(self.make_disks)
        stores = [self.start_store(port) for port in STORE_PORTS]
        self.start_probe("machine", [], self.directory, MACHINE_PROBE)
        for node in self.nodes:
            self.configure(node, stores)
            node.start()
            node.probe = self.start_probe(node.name, node.prefix, node.disk, f"{node.address}:{PROBE_PORT}", MACHINE_PROBE)
        for node in self.nodes:
            node.await_ready()
            threading.Thread(target=node.watch, daemon=True).start()
        wait_until("every shard has a leader", lambda: len(self.leaders()) == self.args.shards)
        self.no_network = self.no_network or lacking(self.check_wire)
        write(self.file, json.dumps({"nodes": [{"url": node.url} for node in self.nodes], "store": stores[0], "more_stores": stores[1:]}))

    def make_disks(self):
        for node in self.nodes:
            limits.make_disk(node.disk)
        limits.check_slow_disk(self.nodes[0].disk)

    def check_wire(self):
        """Raises NotRun unless TCP works through the wire, and is delayed in both directions."""
        delay_ms = 50
        crossings = 4  # two to connect, the request and the answer
        with network.disturbed(self.nodes[0], delay_ms):
            began = time.time()
            answer = get(self.nodes[0].url + "/cluster/status")
            took_ms = 1000 * (time.time() - began)
        if answer is None or took_ms < crossings * delay_ms:
            raise NotRun("this kernel does not divert TCP as it should")

    def start_store(self, port):
        listen = f"{network.HUB}:{port}"
        base = f"{self.directory}/store{port}"
        access = {"bucket": "tidemark", "access_key": secrets.token_hex(12), "secret_key": secrets.token_hex(12)}
        write(base + ".toml", toml(listen=listen, dir=base, **access))
        with open(base + ".log", "w") as log:
            self.others.append(spawn([self.args.binary, "store", "--config", base + ".toml"], stdout=log, stderr=log))
        wait_until("the store is ready", lambda: get(f"http://{listen}/healthz") is not None)
        return {"url": "http://" + listen, **access}

    def start_probe(self, name, prefix, directory, listen, *peers):
        with open(f"{self.directory}/{name}.probe", "w") as out:
            self.others.append(spawn([*prefix, self.args.probe, "-dir", directory, "-listen", listen, *peers], stdout=out))
        return self.others[-1]

    def probed(self, name, since, until):
        lines = map(json.loads, read(f"{self.directory}/{name}.probe").splitlines())
        return [line for line in lines if since < line["unix"] <= until]

    def configure(self, node, stores):
        founders = [founder.url for founder in self.nodes]
        text = toml(url=node.url, listen=f"{node.address}:{NODE_PORT}", dir=node.disk + "/data", founders=founders, shards=self.args.shards)
        key = f"{self.directory}/master.key"
        if not os.path.exists(key):
            run(self.args.binary, "keys", "add", key)
        text += toml(master_key=key)
        text += "".join(line + "\n" for line in self.args.set)
        text += "".join("[[store]]\n" + toml(**store) for store in stores)
        text += "[collector]\n" + toml(token_window="3m") + "[testing]\n" + toml(filler=True)
        write(node.disk + ".toml", text)

    def replicas(self, since, until=float("inf")):
        """Yields each node, shard and replica that was sampled in a span of time."""
        for node in self.nodes:
            for sample in node.sampled(since, until):
                for shard, replica in (sample.status.get("Hosted") or {}).items():
                    yield node, shard, replica

    def leaders(self):
        """Returns the latest leader of each shard, and what it says of the shard."""
        in_order = sorted(self.replicas(time.time() - 2), key=lambda found: found[2].get("Term", 0))
        return {shard: (node, replica) for node, shard, replica in in_order if replica.get("Leads")}

    def hottest(self):
        """Returns the shard with the most load, and its leader."""
        leaders = self.leaders()
        if len(leaders) < self.args.shards:
            raise NotRun("some shard had no leader beforehand")
        shard = max(leaders, key=lambda shard: leaders[shard][1].get("Load", 0))
        return shard, leaders[shard][0]

    def leaders_seen(self, until):
        """Returns how many leaders all shards have had. Terms cannot tell, since a restart skips some."""
        return len({(shard, replica["Term"]) for _, shard, replica in self.replicas(0, until) if replica.get("Leads")})

    def close(self):
        for process in [node.process for node in self.nodes] + self.others:
            if process:
                process.send_signal(signal.SIGKILL)
                process.wait()
        for node in self.nodes:
            if os.path.ismount(node.disk):
                run("umount", node.disk)
