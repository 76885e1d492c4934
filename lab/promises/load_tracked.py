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

from client import Agent, Client, PrefixedRun, Refused, Run, now, token
from load_files import Commands

run = Run(sys.argv[1], "tracked")
refusals = PrefixedRun(sys.argv[1], "tracked-refusals", "VM.")  # for calls that `only_time` would misjudge
user, cli = Client(run, "user"), Commands(run)
OWN_VMS = 297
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
        self.is_paused = False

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
        if not snapshot and random.random() < 0.3:
            self.attach_late()
        elif not self.agent.call("AttachFirecracker", self.where).get("loaded"):
            self.ask("PUT", "/actions")
        self.ask("PUT", "/test", KeepBusy=True)

    def state(self) -> str:
        return str(json.loads(self.ask("GET", "/"))["state"])

    def is_refused(self, method: str, request: dict[str, Any]) -> bool:
        try:
            Agent(refusals, self.agent.host).call(method, request)
        except Refused:
            return True
        return False

    def attach_late(self) -> None:
        """Boots with no drive, so that nothing shows whose VM this is."""
        self.ask("PUT", "/actions")
        for method, request in (("CheckpointVolume", self.request()), ("SetVmPaused", {"name": self.name, "paused": True})):
            run.expect(OWN_VMS, method + " refuses a VM that is not attached", self.name, True, self.is_refused(method, request))
        run.expect(OWN_VMS, "the state of a VM that was refused", self.name, "Running", self.state())
        run.expect(OWN_VMS, "AttachVm refuses a running VM", self.name, False, self.is_refused("AttachVm", self.where))

    def save_a_stranger(self) -> None:
        """Names the socket of a VM that belongs to no volume."""
        request = {**self.request(), "firecracker": stranger.where["firecracker"]}
        run.expect(OWN_VMS, "a checkpoint refuses another's VM", self.name, True, self.is_refused("CheckpointVolume", request))
        run.expect(OWN_VMS, "the state of another's VM", self.name, "Running", stranger.state())

    def set_paused(self, is_paused: bool) -> None:
        request = {"name": self.name, "paused": is_paused}
        run.expect(OWN_VMS, "SetVmPaused refuses an attached VM", self.name, False, self.is_refused("SetVmPaused", request))
        self.is_paused = is_paused
        run.expect(OWN_VMS, "the state after SetVmPaused", self.name, "Paused" if is_paused else "Running", self.state())

    def stand_still(self) -> None:
        """The owner's pause may begin during a checkpoint's, and must outlast that and whatever the agent suffers."""
        abandoning = run.spawn(self.give_up_on_a_checkpoint)
        time.sleep(random.random() * 0.02)
        self.set_paused(True)
        abandoning.join()
        for _ in range(random.choice([1, 3])):
            self.checkpoint()
            run.rest(random.choice([0, 2]))
            run.expect(OWN_VMS, "the state of a VM that its owner has paused", self.name, "Paused", self.state())
        self.set_paused(False)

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
        while not self.is_paused and self.state() != "Running" and now() < t1 + 90:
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
                if random.random() < 0.1:
                    random.choice([vm.stand_still, vm.stand_still, vm.save_a_stranger])()
                snapshot = vm.checkpoint()
                run.rest(0.2)
        finally:
            vm.end()
    for left in user.listing("ListSnapshots", "snapshots", namespace="vols", labels={"vm": line}):
        user.call("DeleteSnapshot", {"snapshot": left["id"]})


stranger = VM("")
stranger.ask("PUT", "/actions")
run.loop(4, 0.2, live)
run.finish()
