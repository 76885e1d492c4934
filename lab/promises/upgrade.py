"""An upgrade under load, in the changelog's order: all nodes at once, then each agent, then the command line.

Nodes fail between its steps, and get back disks from before it."""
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
        for name in ["cli", *world.nodes, *world.run.hosts]:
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
            self.hurt_a_node()
            self.inflict("upgrade_nodes")
            for host in self.run.hosts:
                self.hurt_a_node()
                self.inflict("upgrade_host", host)
            install(self.run, "cli", self.run.binary)
        finally:
            open(self.run.path("upgraded"), "w").close()

    def hurt_a_node(self):
        for kind in self.random.sample(["kill", "freeze", "isolate", "restart"], 2):
            self.w.wait_until_well()
            self.inflict(kind)

    def upgrade_nodes(self):
        """The operator stops the nodes, or they have crashed."""
        if self.w.wait_until_well():
            how = self.random.choice([signal.SIGTERM, signal.SIGKILL])
            self.down(self.w.nodes, how, meanwhile=lambda node: install(self.run, node, self.run.binary))

    def upgrade_host(self, host):
        self.host = host
        install(self.run, host, self.run.binary)
        send(self.w.procs[host].pid, signal.SIGHUP)
