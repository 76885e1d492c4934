"""Disks are destroyed or rolled back while the nodes acknowledge decisions. The operator runs `recover`, and accepts no loss."""

import time

from client import now
from disasters import Disasters


class Rebuilds(Disasters):
    OF_NODES = []
    OF_REPLICAS = ["no_disks", "rolled_back_disks", "lagging_survivor"]

    def no_disks(self) -> None:
        if not self.begin():
            return
        with self.w.operator.busy, self.w.alarms_expected():
            since = self.shipped()
            time.sleep(self.time)
            self.kill_nodes()
            self.note_loss(since, from_log=True)
            self.w.start_without_disks(self.w.nodes)
            self.w.operator.recover()
            self.finish_runbook()

    def rolled_back_disks(self) -> None:
        """Unlike in `old_disks`, the nodes reach the bucket, so they acknowledge what the disks will lack."""
        if not self.begin():
            return
        with self.w.operator.busy, self.w.alarms_expected():
            for node in self.w.nodes:
                self.copy_disk(node)
            time.sleep(self.time + 3)
            since = self.shipped()
            self.kill_nodes()
            self.note_loss(since, from_log=True)
            for node in self.w.nodes:
                self.swap_disk(node, old=True)
                self.w.start(node)
            self.w.operator.recover()
            self.finish_runbook()

    def shipped(self) -> float:
        """Returns a time before which the bucket has every commit, since a pause and its end wait for that."""
        since = now()
        for shard in range(self.run.shards):
            self.w.admin.call("PauseCollector", {"shard": shard, "reason": "promise-check"})
            self.w.admin.call("ResumeCollector", {"shard": shard})
        return since

    def finish_runbook(self, *resume_flags: str) -> None:
        """Ends only the pause after an unclean stop, so that any alarm is left for the rule `recovers`."""
        self.load_does("recall")
        self.load_does("pin again")
        fsck = self.w.operator.find_losses()
        self.run.note("Fsck", code=fsck.returncode, text=fsck.stdout[-1500:])
        self.w.check_listed_chains()
        self.save_volumes()
        self.run.note("Accepting")
        self.w.operator.insist("gc", "resume", "--unclean-stop")
        self.run.note("Recovered")
