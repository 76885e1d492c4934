"""An upgrade under load, in the order of docs/how-to/operations.md. Nodes fail between its steps, and get back disks from before it."""
import os
import signal
import time
from disasters import RoughDisasters
from world import send


def install(run, name, program):
    path = run.program(name)
    os.symlink(program, path + ".new")
    os.rename(path + ".new", path)


class Upgrade(RoughDisasters):
    """Until the upgrade has ended, only one process fails at a time and no disk is hurt, since the older version has known bugs."""

    OF_NODES = "old_disk old_disk kill_all freeze isolate".split()
    OF_REPLICAS = []

    @staticmethod
    def prepare(world):
        os.mkdir(world.run.path("programs"))
        for name in ["store", "cli", *world.nodes, *world.run.hosts]:
            install(world.run, name, world.run.previous)

    def storm(self, kinds):
        if self.series == "nodes":
            self.upgrade_all()
            kinds = kinds + ["no_disks", "rolled_back_disks"] * ("recovery" in self.run.loads)
        while not self.run.upgraded():
            self.inflict(self.random.choice(["lose_replies", "kill_server", "freeze_agent"]))
        super().storm(kinds)

    def upgrade_all(self):
        try:
            time.sleep(20)
            for node in self.w.nodes:
                self.copy_disk(node)
            for name in [*self.random.sample(self.w.nodes, len(self.w.nodes)), "store"]:
                self.inflict("upgrade_server", name)
                for kind in self.random.sample(["kill", "freeze", "isolate", "restart"], 2):
                    self.w.wait_until_well()
                    self.inflict(kind)
            for host in self.run.hosts:
                self.inflict("upgrade_host", host)
            install(self.run, "cli", self.run.binary)
        finally:
            open(self.run.path("upgraded"), "w").close()

    def upgrade_server(self, name):
        if self.w.wait_until_well():
            install(self.run, name, self.run.binary)
            self.down([name], signal.SIGTERM)

    def upgrade_host(self, host):
        self.host = host
        install(self.run, host, self.run.binary)
        send(self.w.procs[host].pid, signal.SIGHUP)
