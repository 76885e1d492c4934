"""Disasters that do lose commits, each followed by its runbook. `Loss` in the record says which commits may be gone."""
import contextlib
import datetime
import os
import re
import shutil
import signal
import time
from client import Agent, Refused, now
from world import Faults, sh

AT_RISK = "agent_volume_at_risk"


class Disasters(Faults):
    OF_NODES = ["restore"]
    OF_REPLICAS = ["lagging_survivor", "old_disks"]
    OF_DATABASE = ["old_database"]
    OF_OTHERS = "lose_replies false_404s freeze_store kill_server upgrade_agent freeze_agent".split()

    def begin(self):
        """Lets the load make what must survive."""
        well = self.w.wait_until_well()
        time.sleep(10)
        self.load_does("open their volumes")  # No checkpoint saves one whose memory comes from a lost snapshot.
        return well

    def kill_nodes(self):
        for node in self.w.nodes:
            self.w.procs[node].send_signal(signal.SIGSTOP)
        for node in self.w.nodes:
            self.w.kill(node)

    def note_loss(self, since, restored=False, **more):
        time.sleep(1)  # for answers that are on their way
        self.run.note("Loss", since, restored=restored, **more)

    def restore(self):
        """Every disk is lost some seconds after a backup."""
        if not self.begin():
            return
        operator, config = self.w.operator, self.run.path("node1.toml")
        with operator.busy, self.w.alarms_expected():
            since, backup = self.back_up_and_die()
            self.note_loss(since, restored=True)
            for node in self.w.nodes:
                shutil.rmtree(self.run.path(node))
            if self.run.postgres:
                self.w.kill_database("database")
                self.w.create_database()
            operator.insist("backup", "restore", backup, "--config", config, "--yes", "--discard-logs", remote=False)
            for node in self.w.nodes:
                self.w.start(node)
            self.finish_runbook("--restored")

    def back_up_and_die(self):
        """Returns when the backup to restore began, and its ID."""
        since = now()
        backup = self.w.operator.insist("backup", "take").stdout.split()[-1]
        time.sleep(self.time + 1)
        self.kill_nodes()
        return since, backup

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
            self.note_loss(since, from_log=True)
            self.w.cut(self.around(self.node), on=False)
            self.w.start_without_disks([self.other, *self.rest])
            self.w.operator.recover()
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
            self.note_loss(since, from_log=True)
            self.show_commits()
            for node in self.w.nodes:
                self.swap_disk(node, old=True)
                self.w.start(node)
            self.leave_alone()
            self.w.operator.recover()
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
            self.note_loss(since, from_log=True)
            shutil.rmtree(self.run.path("database"))
            os.rename(self.run.path("standby"), self.run.path("database"))
            self.w.start("database")
            self.show_commits()
            for node in self.w.nodes:
                self.w.start(node)
            self.leave_alone()
            self.w.operator.recover()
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
        if "tenants" in self.run.loads:
            self.load_does("register again")
        self.run.note("Accepting")
        operator.accept_losses()
        self.w.check_listed_chains()
        self.save_volumes(*resume_flags)
        if "tenants" in self.run.loads:
            self.load_does("check retention")
        operator.resume(*resume_flags)
        self.run.note("Recovered")

    def save_volumes(self, *resume_flags):
        self.load_does("checkpoint")

    def load_does(self, step):
        """Asks a load for a step of the runbook, and waits until it has removed the request."""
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


class HastyOperator(Disasters):
    """The sandboxes are idle from just before each restore, and the operator tries to resume deletion before saving them."""

    OF_REPLICAS = []
    OF_DATABASE = []

    def kill_nodes(self):
        open(self.run.path("no checkpoints"), "w").close()
        time.sleep(2)  # for the checkpoints that are under way
        super().kill_nodes()

    def volumes_at_risk(self):
        """Returns those that the agents name. An agent that does not answer names none."""
        named = set()
        for host in self.run.hosts:
            with contextlib.suppress(Refused):
                problems = Agent(self.run, host).once("GetAgentStatus", {}).get("problems", [])
                named |= {re.match(r"volume (\S+):", p["what"])[1] for p in problems if p["kind"] == AT_RISK}
        return named

    def await_reports(self, limit=60):
        """Returns the volumes at risk once `status` names every host. One that was frozen since the backup may have none."""
        t0 = now()
        while now() < t0 + limit:
            lines = [line for line in self.w.operator.command("status", "--timeout", "10s").stdout.splitlines() if AT_RISK in line]
            if all(host in " ".join(lines) for host in self.run.hosts):
                break
            time.sleep(2)
        return self.volumes_at_risk()

    def save_volumes(self, *resume_flags):
        t0, at_risk = now(), self.await_reports()
        self.run.note("AtRisk", t0, volumes=sorted(at_risk))
        for fault in (contextlib.nullcontext, self.new_servers, self.frozen_agents, self.new_leaders) if at_risk else ():
            t0 = now()
            with fault():
                done = self.w.operator.command("gc", "resume", "--alarm", "--yes", "--timeout", "8s", *resume_flags)
            shards = (self.w.status() or {}).get("shards", [])
            running = [i for i, shard in enumerate(shards) if "collector" in shard and not shard["collector"].get("paused")]
            self.run.note("HastyResume", t0, code=done.returncode, running=running, at_risk=sorted(at_risk & self.volumes_at_risk()))
        os.unlink(self.run.path("no checkpoints"))
        super().save_volumes(*resume_flags)

    @contextlib.contextmanager
    def new_servers(self):
        self.time = 0
        for self.host in self.run.hosts:
            self.kill_server()
        yield

    @contextlib.contextmanager
    def frozen_agents(self):
        pids = [pid for host in self.run.hosts for pid in self.w.agent_pids(host)]
        freezing = self.run.spawn(self.frozen, pids, 20)
        time.sleep(10)
        yield
        freezing.join()

    @contextlib.contextmanager
    def new_leaders(self):
        """Each node is killed in turn while the agents are cut off, so that no leader has heard from them."""
        pairs = [(host, node) for host in self.run.hosts for node in self.w.nodes]
        self.w.cut(pairs)
        for node in self.w.nodes:
            self.down([node])
            self.w.wait_until_well()
        yield
        self.w.cut(pairs, on=False)


class NewestBackup(Disasters):
    """For load_squashes.py. Only the newest backup is sure to have a squashed snapshot or its copy, so that is the one to restore."""

    OF_NODES = ["restore"] * 3
    OF_OTHERS = Disasters.OF_OTHERS + "late_requests late_requests kill_store kill_supervisor kill_agent delete_cache cut_agent".split()

    def note_loss(self, since, restored=False, **more):
        super().note_loss(since, restored, **more)
        self.lost_at = now()

    def back_up_and_die(self):
        """The store is slow and a node freezes, so that whole squashes fall between the copies of two shards."""
        operator = self.w.operator
        open(self.run.path("slow backups"), "w").close()
        taking = self.run.spawn(operator.insist, "backup", "take")
        self.frozen([self.w.procs[self.node].pid], self.random.choice([0, 0, 1, 3]))
        taking.join()
        time.sleep(self.time + 1)
        self.kill_nodes()
        os.unlink(self.run.path("slow backups"))
        time.sleep(2)  # for a manifest that is on its way
        listed = operator.insist("backup", "list", "--config", self.run.path("node1.toml"), remote=False)
        backup = max(line for line in listed.stdout.splitlines() if line[:1].isdigit())
        began = datetime.datetime.strptime(backup.replace("Z", "+0000"), "%Y%m%dT%H%M%S.%f%z")
        return began.timestamp() - self.run.wall, backup

    def finish_runbook(self, *resume_flags):
        super().finish_runbook(*resume_flags)
        self.run.note("Recovery", self.lost_at - 1)
        open(self.run.path("recoveries"), "a").write("x")

    def finish(self):
        """The commands that have ended do not know of the holds that a recovery has brought back."""
        super().finish()
        admin = self.w.admin
        for holder in admin.listing("ListHolders", "holders", pageSize=1000):
            if holder["host"].endswith("/cli") and os.path.exists(self.run.path("recoveries")):
                for hold in admin.listing("ListHolds", "holds", holder=holder["id"]):
                    admin.call("Release", {"hold": hold["id"]})
