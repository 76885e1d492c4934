"""VMs whose writes the agents track. Each is the stand-in for Firecracker from the agent's tests, which writes and balloons
all the time, and whose saved state has the checksum of every page at that moment."""

import http.client
import json
import random
import socket
import struct
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path
from typing import Any

from client import Agent, Client, Refused, Run, now, token
from load_files import Commands

run = Run(sys.argv[1], "tracked")
user, cli = Client(run, "user"), Commands(run)
PAGE, PAGES = 4096, 512
MARKER = 1  # a page that is written once before each checkpoint, and at no other time


class VM:
    def __init__(self, line: str) -> None:
        self.line, self.name = line, "v" + token()
        self.agent = Agent(run, random.choice(run.hosts))
        self.socket = "/run/" + self.name
        env = {"TIDEMARK_TEST_FIRECRACKER": self.socket, "GOMAXPROCS": "2"}
        self.process = subprocess.Popen(run.helper("stand-in"), stdin=subprocess.PIPE, env=env)
        self.where = {"name": self.name, "firecracker": {"socket": self.socket}}
        self.markers: set[int] = set()

    def ask(self, method: str, path: str, **body: Any) -> str:
        connection = http.client.HTTPConnection("vm")
        connection.sock = socket.socket(socket.AF_UNIX)
        while connection.sock.connect_ex(self.socket):
            if self.process.poll() is not None:
                run.note("Died", name="a VM", code=self.process.returncode)
                raise Refused("lost")
            time.sleep(0.05)
        connection.request(method, path, json.dumps(body))
        reply = connection.getresponse()
        text = reply.read().decode()
        connection.close()
        if reply.status >= 300:
            raise RuntimeError(f"the stand-in refuses {path}: {text}")
        return text

    def start(self, snapshot: str) -> None:
        request = {"name": self.name, "token": self.name}
        if snapshot:
            opened = self.agent.call("OpenVolume", {**request, "snapshot": snapshot})
        else:
            opened = self.agent.call("CreateVolume", {**request, "files": {"memory": PAGES * PAGE}})
        self.volume = opened["volume"]
        self.ask("GET", "/")
        if not self.agent.call("AttachFirecracker", self.where).get("loaded"):
            self.ask("PUT", "/actions")
        self.ask("PUT", "/test", KeepBusy=True)

    def end(self) -> None:
        self.process.kill()
        self.process.communicate()
        self.agent.call("CloseVolume", {"name": self.name, "discard": True})

    def change(self) -> None:
        written, ballooned = ([random.randrange(MARKER + 1, PAGES - 32), random.randrange(32)] for _ in range(2))
        self.ask("PUT", "/test", Write=written, Balloon=ballooned)

    def request(self) -> dict[str, Any]:
        return {**self.where, "token": token(), "namespace": "vols", "labels": {"vm": self.line}}

    def give_up_on_a_checkpoint(self) -> None:
        run.spawn(self.agent.once, "CheckpointVolume", self.request(), random.uniform(0.002, 0.05)).join()

    def checkpoint(self) -> str:
        self.ask("PUT", "/test", Write=[MARKER, 1])
        t0, reply = now(), self.agent.call("CheckpointVolume", self.request(), 5)
        t1 = now()
        while "Running" not in self.ask("GET", "/") and now() < t1 + 90:
            time.sleep(0.1)
        run.note("Timed", t1, what="a VM's pause after its checkpoint")
        snapshot: str = reply["snapshot"]["id"]
        with tempfile.TemporaryDirectory(dir=run.path("tmp")) as directory:
            if cli.do("restore", snapshot, directory) is not None:
                memory, state = (Path(directory, name).read_bytes() for name in ("memory", "state"))
                sums = struct.unpack_from(f"<{PAGES}I", state.ljust(4 * PAGES))
                wrong = [page for page in range(PAGES) if zlib.crc32(memory[page * PAGE : (page + 1) * PAGE]) != sums[page]]
                copied = int(reply.get("dirtyMemoryBytes", 0)) // PAGE
                is_old = sums[MARKER] in self.markers
                run.note("Captured", t0, snapshot=snapshot, volume=self.name, wrong=wrong, is_old=is_old, copied=copied)
                self.markers.add(sums[MARKER])
        return snapshot


def live() -> None:
    """A VM boots, and moves twice."""
    line, snapshot = token(), ""
    for _ in range(3):
        vm = VM(line)
        try:
            vm.start(snapshot)
            for _ in range(random.choice([3, 15, 70])):  # the longest cannot do without a merge
                if not run.going():
                    return
                vm.change()
                if random.random() < 0.2:
                    vm.give_up_on_a_checkpoint()
                    vm.change()
                snapshot = vm.checkpoint()
                run.rest(0.2)
        finally:
            vm.end()
    for left in user.listing("ListSnapshots", "snapshots", namespace="vols", labels={"vm": line}):
        user.call("DeleteSnapshot", {"snapshot": left["id"]})


run.loop(4, 0.2, live)
run.finish()
