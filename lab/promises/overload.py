"""Floods of pins, which the nodes cannot serve because they share one core meanwhile. Most come with another fault."""

import json
import os
import subprocess
import time
from collections.abc import Callable

from client import now, token
from host import Host
from unattended import Probes, note_time
from world import Faults, World

FLOOD = {"Clients": 100, "Rate": 12_000, "Seconds": 15}


class Floods(Faults):
    OF_NODES = "flood flood_and_kill flood_and_freeze flood_and_isolate flood_and_kill_all flood_without_store".split()
    OF_REPLICAS = []
    OF_OTHERS = "lose_replies late_requests kill_server freeze_agent fence_host".split()

    @staticmethod
    def prepare(world: World) -> None:
        world.threads.update(dict.fromkeys(world.nodes, 1))

    def confine_nodes(self, cores: set[int]) -> None:
        for node in self.w.nodes:  # this fails for a thread that has just ended
            subprocess.run(["taskset", "-acp", ",".join(map(str, cores)), str(self.w.procs[node].pid)], capture_output=True)

    def flood(self, meanwhile: Callable[[], None] = lambda: None) -> None:
        if not self.w.wait_until_well():
            return
        t0, probes, cores = now(), Probes(self.w), os.sched_getaffinity(0)
        hosts = [Host(self.run, token()) for _ in range(self.run.shards)]
        targets = [host.publish(host.add(count=depth, namespace="probe"), namespace="probe")["id"] for depth in (1, 2, 5) for host in hosts]
        with open(self.run.path("logs", "crowd.log"), "a") as log:
            crowd = subprocess.Popen(
                self.run.helper("crowd"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, env={"GOMAXPROCS": "2"}
            )
        assert crowd.stdin and crowd.stdout
        print(json.dumps({"Nodes": self.run.urls, "Snapshots": targets, **FLOOD}), file=crowd.stdin, flush=True)
        crowd.stdout.readline()
        self.confine_nodes({self.random.choice(sorted(cores))})
        deleting = self.run.spawn(self.delete, targets[::2], 2)
        time.sleep(self.random.uniform(1, 5))
        meanwhile()
        crowd.stdout.readline()
        note_time(self.w, "service after a flood", probes.pin_all)
        note_time(self.w, "the end of a flood's backlog", crowd.wait)
        self.confine_nodes(cores)
        crowd.kill()  # if it has not ended, the time that was noted is over its limit
        if crowd.wait() > 0:
            self.run.note("Died", name="crowd", code=crowd.returncode)
        self.run.note("Crowd", t0, answers=json.loads(crowd.stdout.read() or "[]"))
        deleting.join()
        self.delete(targets, 0)
        note_time(self.w, "deletion after a flood", probes.be_reclaimed)

    def delete(self, snapshots: list[str], pause: float) -> None:
        for snapshot in snapshots:
            time.sleep(pause)
            self.w.admin.call("DeleteSnapshot", {"snapshot": snapshot})

    def flood_and_kill(self) -> None:
        self.flood(self.kill)

    def flood_and_freeze(self) -> None:
        self.flood(self.freeze)

    def flood_and_isolate(self) -> None:
        self.flood(self.isolate)

    def flood_and_kill_all(self) -> None:
        self.flood(self.kill_all)

    def flood_without_store(self) -> None:
        self.flood(self.freeze_store)
