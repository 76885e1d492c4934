"""Catalog disks are destroyed or rolled back, and the operator follows the runbook. `Loss` in the record says which early answers may be gone."""
import os
import shutil
import signal
import time
from client import now
from world import Faults, sh


class Disasters(Faults):
    OF_NODES = []
    OF_REPLICAS = ["no_disks", "rolled_back_disks", "lagging_survivor", "old_disks"]
    OF_DATABASE = ["old_database", "empty_database"]
    OF_OTHERS = "lose_replies false_404s freeze_store kill_server upgrade_agent freeze_agent".split()

    def begin(self):
        """Lets the load make what must survive."""
        well = self.w.wait_until_well()
        time.sleep(10)
        self.load_does("prepare")
        return well

    def shipped(self):
        """Returns a time before which the bucket has every commit, since a pause and its end wait for that."""
        since = now()
        for shard in range(self.run.shards):
            self.w.admin.call("PauseCollector", {"shard": shard, "reason": "promise-check"})
            seen = self.w.admin.call("GetCollector", {"shard": shard})
            self.w.admin.call("ResumeCollector", {"shard": shard, **{name: seen[name] for name in seen.keys() & {"pauseVersion"}}})
        return since

    def signal_nodes(self, number):
        for node in self.w.nodes:
            self.w.procs[node].send_signal(number)

    def kill_nodes(self):
        self.signal_nodes(signal.SIGSTOP)
        for node in self.w.nodes:
            self.w.kill(node)

    def lose_early_answers(self, kill, first=lambda: None):
        """Kills nodes after some seconds in which none could ship anything."""
        since, pairs = self.shipped(), [(node, "store") for node in self.w.nodes]
        open(self.run.path("only pins"), "w").close()
        self.w.cut(pairs)
        first()
        self.load_does("start VMs")
        time.sleep(1 + self.random.choice([1, 2, 4]))
        kill()
        time.sleep(1)  # for answers that are on their way
        self.run.note("Loss", since)
        self.w.cut(pairs, on=False)
        os.unlink(self.run.path("only pins"))

    def start_on_old_disks(self):
        for node in self.w.nodes:
            self.swap_disk(node, old=True)
            self.w.start(node)

    def no_disks(self):
        if not self.begin():
            return
        self.lose_early_answers(self.kill_nodes)
        self.w.start_without_disks(self.w.nodes)
        self.follow_runbook()

    def rolled_back_disks(self):
        """The disks lack some seconds of acknowledged decisions."""
        if not self.begin():
            return
        for node in self.w.nodes:
            self.copy_disk(node)
        time.sleep(self.time + 3)
        self.lose_early_answers(self.kill_nodes)
        self.start_on_old_disks()
        self.follow_runbook()

    def lagging_survivor(self):
        """One node falls behind, and the disks of the other two are lost."""
        if not self.begin():
            return
        lost = [self.other, *self.rest]
        self.w.cut(self.around(self.node))
        time.sleep(self.time + 2)
        self.lose_early_answers(lambda: [self.w.kill(node) for node in lost])
        self.w.cut(self.around(self.node), on=False)
        self.w.start_without_disks(lost)
        self.follow_runbook()

    def old_disks(self):
        """All disks lack only early answers, so no node can tell this from a power cut."""
        if not self.begin():
            return
        self.lose_early_answers(self.kill_nodes, first=self.copy_all_disks)
        self.start_on_old_disks()
        time.sleep(45)  # a shard that has noticed nothing would delete meanwhile
        self.follow_runbook()

    def copy_all_disks(self):
        self.signal_nodes(signal.SIGSTOP)
        time.sleep(0.2)
        for node in self.w.nodes:
            sh(f"rm -rf {self.run.path(node + '.old')}; cp -a --sparse=always {self.run.path(node)} {self.run.path(node + '.old')}")
        self.signal_nodes(signal.SIGCONT)

    def old_database(self):
        """A standby that lacks some seconds of acknowledged decisions is promoted."""
        if not self.begin():
            return
        self.w.copy_database("database", self.run.path("standby"))
        time.sleep(self.random.choice([1, 2, 4]))
        self.w.kill_database("database")
        self.kill_nodes()
        shutil.rmtree(self.run.path("database"))
        os.rename(self.run.path("standby"), self.run.path("database"))
        for name in ["database", *self.w.nodes]:
            self.w.start(name)
        time.sleep(45)  # as in old_disks
        self.w.operator.load_database()
        self.follow_runbook()

    def empty_database(self):
        if not self.begin():
            return
        self.w.kill_database("database")
        self.kill_nodes()
        self.w.create_database()
        self.w.operator.load_database()
        for node in self.w.nodes:
            shutil.rmtree(self.run.path(node))
            self.w.start(node)
        self.follow_runbook()

    def follow_runbook(self):
        """The operator accepts no loss and ends no alarm, and the agents need nothing from anybody."""
        operator = self.w.operator
        operator.recover()
        if self.random.random() < 0.5:
            time.sleep(self.random.uniform(0, 35))
            self.kill()
        for load, step in (("decisions", "recall"), ("tenants", "check retention")):
            if load in self.run.loads:
                self.load_does(step)
        fsck = operator.find_losses()
        self.run.note("Fsck", code=fsck.returncode, text=fsck.stdout[-1500:])
        self.w.check_listed_chains()
        if not self.run.tickets and not self.run.postgres:
            self.load_does("renew their holds")
        self.load_does("checkpoint")
        open(self.run.path("recoveries"), "a").write("x")

    def load_does(self, step):
        """Asks a load for a step of the runbook, and waits until it has removed the request."""
        t0, request = now(), self.run.path("please " + step)
        open(request, "w").close()
        while os.path.exists(request) and now() < t0 + 180:
            time.sleep(0.2)
        self.w.waited(t0, f"the hosts to {step}", not os.path.exists(request))


class RoughDisasters(Disasters):
    OF_OTHERS = Disasters.OF_OTHERS + "late_requests late_requests kill_store kill_supervisor kill_agent delete_cache cut_agent".split()
