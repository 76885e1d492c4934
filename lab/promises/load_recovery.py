"""Hosts and sandboxes that live through recoveries, and do their part of the runbooks."""
import os
import random
import sys
import threading
import time
from client import Agent, Client, Run, now, token
from host import NS, Host
from sandbox import Sandbox
from tickets import TicketHolder, settle

run = Run(sys.argv[1], "recovery")
user = Client(run, "user", key=run.scheduler)


def over():
    """The load goes on until the last runbook has ended, which may be long after the last fault has begun."""
    return os.path.exists(run.path("calm"))


def may_upload():
    """While the nodes cannot ship, a machine that waited for a publish would make no pin that could be lost."""
    return not os.path.exists(run.path("only pins"))


class Machine:
    """A host that keeps some snapshots for good, and runs VMs on chains that only its holds keep."""

    def __init__(self, name, role):
        self.host = (TicketHolder if run.tickets else Host)(run, name, role)
        self.kept, self.waiting, self.pinned = [], [], []  # snapshots
        self.running = []  # the replies to the pins of VMs
        self.steps, self.ordered_pins = [], []  # threads
        self.prepared = threading.Event()

    def publish(self):
        """A parent with many children has its next ones on other shards, so the first few snapshots are often chosen."""
        parents = random.choice([[], self.kept, self.kept[:3]])
        parent, host = random.choice(parents) if parents else {}, self.host
        if not parent or host.role == "admin":
            return host.publish(host.add(parent.get("head", ""), random.choice([1, 2]), anywhere=True))
        pinned = host.pin(parent["id"])
        try:
            return host.publish(host.add(parent["head"], random.choice([1, 2]), pinned["hold"]["id"], anywhere=True))
        finally:
            host.release(pinned)

    def keep(self):
        snapshot = self.publish()
        self.kept.append(snapshot)
        if random.random() < 0.3:
            user.call("SetName", {"token": token(), "name": f"{NS}/{snapshot['id']}:kept", "snapshot": snapshot["id"]})

    def churn(self):
        user.call("DeleteSnapshot", {"snapshot": self.publish()["id"]})

    def prepare_vm(self):
        if len(self.waiting) < 100:
            self.waiting.append(self.publish()["id"])

    def start_vm(self):
        """A snapshot is published, pinned and deleted, some seconds apart. So a loss can take only the pin."""
        if len(self.pinned) > 15:
            user.attempt("DeleteSnapshot", {"snapshot": self.pinned.pop(0)})
        if self.waiting:
            snapshot = self.waiting.pop(0)
            self.running.append(self.host.pin(snapshot))
            self.pinned.append(snapshot)

    def read_and_stop_vm(self):
        if self.running:
            pinned = random.choice(self.running)
            stops = len(self.running) > 60 and self.forget(pinned)
            try:
                self.host.read(pinned)
            finally:
                if stops:
                    self.host.release(pinned)

    def forget(self, pinned):
        """Returns whether the VM was still running."""
        try:
            self.running.remove(pinned)
        except ValueError:
            return False
        return True

    def look(self):
        if self.kept:
            snapshot = random.choice(self.kept)
            user.attempt("GetName", {"name": f"{NS}/{snapshot['id']}:kept"})
            user.attempt("GetSnapshot", {"snapshot": snapshot["id"]})

    def work(self):
        for _ in range(60):
            run.spawn(self.prepare_vm).join()  # a loss that comes meanwhile must not end the machine
        self.prepared.set()
        while not over():
            uploading = [self.keep, self.churn, self.prepare_vm, self.prepare_vm] if may_upload() else []
            step = random.choice([self.start_vm, self.read_and_stop_vm, self.look, *uploading])
            self.steps = [thread for thread in self.steps if thread.is_alive()]
            if len(self.steps) < 20:
                self.steps.append(run.spawn(step))
            self.steps[-1].join(1)
            time.sleep(random.uniform(0, 0.1))

    def renew_holds(self):
        """A proof has the receipt, so it restores a hold that was lost."""
        renewals = [run.spawn(lambda p: settle(self.host, p, proof=p["renewal"]["proof"]), pinned) for pinned in list(self.running)]
        for renewal in renewals:
            renewal.join()

    def finish(self):
        """Looks at all that must have survived."""
        for thread in self.steps + self.ordered_pins:
            thread.join()
        for snapshot in self.kept:
            user.attempt("GetSnapshot", {"snapshot": snapshot["id"]})
            user.attempt("GetName", {"name": f"{NS}/{snapshot['id']}:kept"})
        for pinned in self.running:
            run.spawn(self.host.read, pinned).join()
            self.host.release(pinned)
        if run.tickets:
            self.host.return_ticket()


class Survivor(Sandbox):
    """A sandbox that stays on its host whatever happens to the catalog, and must keep all its writes."""

    def __init__(self, agent, namespace):
        super().__init__(user, "agent, through recoveries" + ", under the rule" * (namespace == "keep"), namespace)
        self.saved_since = 0  # when its last confirmed checkpoint began
        self.open(agent)
        saved = self.save()
        self.close()
        self.open(agent, *saved)

    def live(self):
        drops = []  # threads
        while not over():
            t0 = now()
            if self.work():
                self.saved_since = t0
            if self.namespace == "vols" and random.random() < 0.1:
                run.note("Dropping", line=self.line, below=self.seq - 3)
                drops.append(run.spawn(self.drop_before, self.seq - 3))
            time.sleep(0.3)
        self.save()
        self.compare()
        user.look(self.namespace, self.line)
        self.close()
        for drop in drops:
            drop.join()  # a call that is under way when the load exits is not in the record

    def drop_before(self, seq):
        for snapshot in user.listing("ListSnapshots", "snapshots", namespace="vols", labels={"line": self.line}):
            if int(snapshot["labels"]["seq"]) < seq:
                user.attempt("DeleteSnapshot", {"snapshot": snapshot["id"]})


def prepare():
    for machine in machines:
        machine.prepared.wait()


def start_vms():
    """A shard that is changing its leader may grant nothing, so this waits only for a while."""
    t0, pins = now(), [(machine, run.spawn(machine.start_vm)) for machine in machines for _ in range(3)]
    for machine, pin in pins:
        machine.ordered_pins.append(pin)
        pin.join(max(0, t0 + 5 - now()))


def renew_holds():
    for machine in machines:
        machine.renew_holds()


def checkpoint():
    t0 = now()
    while any(box.saved_since < t0 for box in boxes) and not over():
        time.sleep(0.2)


def follow_runbooks():
    while not over():
        for name, step in (("prepare", prepare), ("start VMs", start_vms), ("renew their holds", renew_holds), ("checkpoint", checkpoint)):
            if os.path.exists(run.path("please " + name)):
                step()
                os.unlink(run.path("please " + name))
        time.sleep(0.2)


machines = [Machine(f"m{i}", role) for i, role in enumerate(["admin", "host", "user", "host"])]
namespaces = ["vols", "keep" if "tenants" in run.loads else "vols"]
boxes = [Survivor(Agent(run, host), namespace) for namespace in namespaces for host in run.hosts]
run.threads += [run.spawn(work) for work in [follow_runbooks, *[m.work for m in machines], *[box.live for box in boxes]]]
run.finish()
run.threads = [run.spawn(machine.finish) for machine in machines]
run.finish()
os._exit(0)
