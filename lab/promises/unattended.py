"""Faults that must need no operator, and no more than the promised time."""

import os
import signal
import time
from collections.abc import Callable
from typing import Any

from client import Agent, Client, Refused, now, token
from disks import DiskFaults
from host import Host
from sandbox import Sandbox
from world import Faults, World, send


class Probes:
    """One snapshot on each shard, with a layer that nothing else keeps."""

    def __init__(self, world: World, **terms: Any) -> None:
        self.world = world
        self.keys: dict[str, str] = {}  # by snapshot
        while len({snapshot.split("-")[0] for snapshot in self.keys}) < world.run.shards:
            self.host = Host(world.run, token())
            added = self.host.add(namespace="probe")
            self.keys[self.host.publish(added, namespace="probe", **terms)["id"]] = added["layers"][0]["key"]

    def pin_all(self) -> None:
        pins = [self.world.run.spawn(lambda s: self.host.release(self.host.pin(s)), snapshot) for snapshot in self.keys]
        for pin in pins:
            pin.join()

    def delete(self) -> None:
        for snapshot in self.keys:
            self.world.admin.call("DeleteSnapshot", {"snapshot": snapshot})

    def layers_left(self) -> int:
        return sum(os.path.exists(self.world.run.path("store", "tidemark", key)) for key in self.keys.values())

    def be_reclaimed(self) -> None:
        self.delete()
        self.await_reclamation()

    def await_reclamation(self) -> None:
        while self.layers_left():
            time.sleep(0.2)


def note_time(world: World, what: str, work: Callable[[], Any]) -> None:
    """Notes how long some work takes, up to longer than any promise allows."""
    t0 = now()
    world.run.spawn(work).join(90)
    world.run.note("Timed", t0, what=what)


class PowerCuts(DiskFaults):
    """For a run in which every holder has a ticket."""

    OF_NODES = ["all_lose_power", "restart_beside_a_dead_node", "power_cut_beside_a_silent_host"]
    OF_OTHERS = ["kill_server", "kill_supervisor", "upgrade_agent"]

    def all_lose_power(self) -> None:
        if self.w.wait_until_well():
            probes = Probes(self.w)
            self.cut_power(self.w.nodes)
            note_time(self.w, "deletion after a power cut", probes.be_reclaimed)

    def restart_beside_a_dead_node(self) -> None:
        if not self.w.wait_until_well():
            return
        probes = Probes(self.w)
        self.w.kill(self.other)
        probes.pin_all()
        self.cut_power([self.node])
        note_time(self.w, "service beside a dead node", probes.pin_all)
        note_time(self.w, "deletion after a power cut", probes.be_reclaimed)
        self.w.start(self.other)

    def power_cut_beside_a_silent_host(self) -> None:
        if not self.w.wait_until_well():
            return
        probes = Probes(self.w)
        unheard = [(self.host, node) for node in self.w.nodes]
        self.w.cut(unheard)
        self.cut_power(self.w.nodes)
        probes.delete()
        time.sleep(15)
        lines = self.w.operator.command("status", "--timeout", "10s").stdout.splitlines()
        is_named = any("ticket" in line and self.host in line for line in lines)
        self.run.note("SilentTicket", host=self.host, named=is_named, deleted=len(probes.keys) - probes.layers_left())
        self.w.cut(unheard, on=False)
        note_time(self.w, "deletion after a power cut", probes.be_reclaimed)


class Outage(Faults):
    """The store is dead for five minutes, and later frozen for one. Neither lasts longer than the run's time."""

    OF_NODES = ["dead_bucket", "frozen_bucket"]
    OF_REPLICAS = []
    OF_OTHERS = []

    @staticmethod
    def prolong(world: World, storm: Any) -> None:
        storm.join()

    def storm(self, kinds: list[str]) -> None:
        for kind in kinds:
            time.sleep(30)  # for the load to do some work, and to catch up
            self.inflict(kind)

    def dead_bucket(self) -> None:
        self.outage(min(300, self.run.seconds), lambda: self.w.kill("store"), lambda: self.w.start("store"))

    def frozen_bucket(self) -> None:
        store = self.w.procs["store"].pid
        self.outage(min(60, self.run.seconds), lambda: send(store, signal.SIGSTOP), lambda: send(store, signal.SIGCONT))

    def outage(self, seconds: float, begin: Callable[[], None], end: Callable[[], None]) -> None:
        if not self.w.wait_until_well():
            return
        probes = Probes(self.w)
        agent = Agent(self.run, self.host)
        box = Sandbox(self.w.admin, "agent, resumed in an outage", "vols")
        box.open(agent)
        saved = box.save()

        def resume() -> None:
            box.close()
            box.open(agent, *saved)

        resume()  # which reads every byte into the cache
        begin()
        t0 = now()
        while now() < t0 + seconds:
            time.sleep(5)
            note_time(self.w, "a refusal without the bucket", self.try_a_decision)
        end()
        note_time(self.w, "a resume after an outage", resume)
        note_time(self.w, "deletion after an outage", probes.be_reclaimed)
        box.close()

    def try_a_decision(self) -> None:
        request = {"host": "outage-" + token(), "bootId": "1"}
        try:
            Client(self.run).once("RegisterHost", request, timeout=90, must_fail="the bucket is down")
        except Refused as refusal:
            self.run.note("RefusedInOutage", text=str(refusal))
