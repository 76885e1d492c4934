"""Disasters that do lose commits, each followed by its runbook. `Loss` in the record says which commits may be gone."""
import os
import shutil
import signal
import time
from client import now
from world import Faults, sh


class Disasters(Faults):
    OF_NODES = ["restore"]
    OF_REPLICAS = ["lagging_survivor", "old_disks"]
    OF_DATABASE = ["old_database"]
    OF_OTHERS = "lose_replies false_404s freeze_store kill_server upgrade_agent freeze_agent".split()

    def begin(self):
        """Lets the load make what must survive."""
        well = self.w.wait_until_well()
        time.sleep(10)
        return well

    def kill_nodes(self):
        for node in self.w.nodes:
            self.w.procs[node].send_signal(signal.SIGSTOP)
        for node in self.w.nodes:
            self.w.kill(node)

    def note_loss(self, since, restored=False):
        time.sleep(1)  # for answers that are on their way
        self.run.note("Loss", since, restored=restored)

    def restore(self):
        """Every disk is lost some seconds after a backup."""
        if not self.begin():
            return
        operator, config = self.w.operator, self.run.path("node1.toml")
        with operator.busy, self.w.alarms_expected():
            since = now()
            backup = operator.insist("backup", "take").stdout.split()[-1]
            time.sleep(self.time + 1)
            self.kill_nodes()
            self.note_loss(since, restored=True)
            for node in self.w.nodes:
                shutil.rmtree(self.run.path(node))
            if self.run.postgres:
                self.w.kill_database("database")
                self.w.create_database()
            operator.insist("backup", "restore", backup, "--config", config, "--yes", remote=False)
            for node in self.w.nodes:
                self.w.start(node)
            self.finish_runbook("--restored")

    def lagging_survivor(self):
        """One node falls behind, and the disks of the other two are lost."""
        if not self.begin():
            return
        with self.w.operator.busy, self.w.alarms_expected():
            since = self.replicated()
            self.w.cut(self.around(self.node))
            time.sleep(self.time + 2)
            for node in [self.other, *self.rest]:
                self.w.kill(node)
            self.note_loss(since)
            self.w.cut(self.around(self.node), on=False)
            self.w.start_without_disks([self.other, *self.rest])
            self.w.operator.force_start()
            self.finish_runbook()

    def replicated(self):
        """Returns a time before which every commit is on every node. A replica has all that it has applied, and applies in order."""
        since = now()
        time.sleep(3)
        self.w.wait_until_well()
        return since

    def old_disks(self):
        """All disks go back by some seconds, which no node can tell from a power cut if no ownership record was written meanwhile."""
        if not self.begin():
            return
        with self.w.operator.busy, self.w.alarms_expected():
            self.hide_commits()
            since = now()
            for node in self.w.nodes:
                self.w.procs[node].send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            for node in self.w.nodes:
                sh(f"rm -rf {self.run.path(node + '.old')}; cp -a --sparse=always {self.run.path(node)} {self.run.path(node + '.old')}")
            for node in self.w.nodes:
                self.w.procs[node].send_signal(signal.SIGCONT)
            time.sleep(self.random.choice([1, 2, 4]))
            self.kill_nodes()
            self.note_loss(since)
            self.show_commits()
            for node in self.w.nodes:
                self.swap_disk(node, old=True)
                self.w.start(node)
            self.leave_alone()
            self.w.operator.force_start()
            self.finish_runbook()

    def old_database(self):
        """A standby that lags by some seconds is promoted."""
        if not self.begin():
            return
        with self.w.operator.busy, self.w.alarms_expected():
            self.hide_commits()
            since = now()
            self.w.copy_database("database", self.run.path("standby"))
            time.sleep(self.random.choice([1, 2, 4]))
            self.w.kill_database("database")
            self.kill_nodes()  # or the records that they are trying to write would show the loss
            self.note_loss(since)
            shutil.rmtree(self.run.path("database"))
            os.rename(self.run.path("standby"), self.run.path("database"))
            self.w.start("database")
            self.show_commits()
            for node in self.w.nodes:
                self.w.start(node)
            self.leave_alone()
            self.w.operator.force_start()
            self.finish_runbook()

    def hide_commits(self):
        """Leaves no trace of the next commits in the bucket: hosts upload nothing, and nodes write no record."""
        open(self.run.path("no uploads"), "w").close()
        time.sleep(3)
        self.w.cut([(node, "store") for node in self.w.nodes])

    def show_commits(self):
        self.w.cut([(node, "store") for node in self.w.nodes], on=False)
        os.unlink(self.run.path("no uploads"))

    def leave_alone(self):
        """Nobody looks for longer than the 30 s after which a shard that has noticed nothing would delete."""
        time.sleep(45)

    def finish_runbook(self, *resume_flags):
        operator = self.w.operator
        if self.random.random() < 0.5:
            time.sleep(self.random.uniform(0, 35))
            self.kill()
        operator.find_losses()
        self.load_does("pin again")
        self.run.note("Accepting")
        operator.accept_losses()
        self.w.check_listed_chains()
        self.load_does("checkpoint")
        operator.resume(*resume_flags)
        self.run.note("Recovered")

    def load_does(self, step):
        """Asks load_recovery.py for a step of the runbook, and waits until it has removed the request."""
        t0, request = now(), self.run.path("please " + step)
        open(request, "w").close()
        while os.path.exists(request) and now() < t0 + 180:
            time.sleep(0.2)
        self.w.waited(t0, f"the hosts to {step}", not os.path.exists(request))

    def finish(self):
        """An agent does not know of the holds that a recovery has brought back. Its host's next reboot ends them."""
        self.time = 0
        for host in self.run.hosts:
            self.host = host
            self.reboot_host()
