"""Faults that wait for a retention rule, which shows that they do not starve it."""
import threading
import time
from client import now, token
from host import Host
from world import Faults


def be_pruned(client):
    """Publishes a chain of three checkpoints under keep-last 2 through the client's nodes, and waits until the first has gone."""
    run, line, parent = client.run, token(), ""
    host = Host(run, token(), urls=client.urls)
    run.note("Line", line=line, keep=2, kind="rule, a fault waits for it")
    for seq in range(3):
        t0, added = now(), host.add(parent, namespace="keep")
        run.note("Saving", t0, line=line, seq=seq)
        made = host.publish(added, namespace="keep", labels={"line": line, "seq": str(seq)})
        run.note("Saved", t0, line=line, seq=seq, snapshot=made["id"])
        parent = made["head"]
    while len(client.look("keep", line)) > 2:
        time.sleep(0.5)


class PatientFaults(Faults):
    """For faults that follow each other so closely that the rule hardly gets its turn. After the usual time, some more follow that wait for it."""

    @staticmethod
    def prepare(world):
        world.patient_faults = 0
        world.may_begin = threading.Event()
        world.may_begin.set()

    @staticmethod
    def prolong(world, storm):
        world.patient_faults = 7
        while world.patient_faults and world.run.going() and storm.is_alive():
            time.sleep(0.2)

    def inflict(self, kind):
        patient = self.series == "nodes" and self.w.patient_faults
        if patient:
            self.wait_for_the_rule()
        self.w.may_begin.wait()
        super().inflict(kind)
        if patient:
            self.w.patient_faults -= 1

    def wait_for_the_rule(self, limit=90):
        """No fault of the other series begins meanwhile."""
        self.w.may_begin.clear()
        if self.w.wait_until_well():
            t0, pruning = now(), self.run.spawn(be_pruned, self.w.admin)
            pruning.join(limit)
            self.w.waited(t0, "the rule to delete between two faults", not pruning.is_alive())
        self.w.may_begin.set()


class RuleFaults(Faults):
    """The lasting faults, each of which also lasts until the rule has deleted through the other nodes."""

    OF_NODES = []
    OF_REPLICAS = []
    OF_OTHERS = "kill_server lose_replies late_requests".split()

    def also_outlasting(self):
        return [be_pruned] * self.run.shards
