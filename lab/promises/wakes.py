"""The operator recovers on one node, and says that the other two are gone. They are not."""

import signal
import time

from client import now
from disasters import Disasters


class OldCluster(Disasters):
    OF_REPLICAS = ["wakes_during_recovery", "wakes_after_recovery", "runs_without_the_bucket"]

    def old_nodes(self) -> list[str]:
        return [self.other, *self.rest]

    def recover_without_them(self) -> list[str]:
        """Returns the command's arguments."""
        left_out = [word for node in self.old_nodes() for word in ("--without", self.w.url_of(node))]
        return ["recover", "--yes", "--node", self.w.url_of(self.node), *left_out]

    def signal_old_nodes(self, number: int) -> None:
        for node in self.old_nodes():
            self.w.procs[node].send_signal(number)

    def wakes_after_recovery(self) -> None:
        if not self.begin():
            return
        since = self.shipped()
        self.load_does("start VMs")
        self.signal_old_nodes(signal.SIGSTOP)
        self.w.operator.insist(*self.recover_without_them(), remote=False)
        time.sleep(self.time + 5)
        self.wake(since)

    def wakes_during_recovery(self) -> None:
        """They wake while the command waits for an answer to its question, or just after. So it may be refused."""
        if not self.begin():
            return
        since = self.shipped()
        self.load_does("start VMs")
        self.signal_old_nodes(signal.SIGSTOP)
        time.sleep(10)  # until nobody hears them
        recovering = self.run.spawn(lambda: self.w.operator.command(*self.recover_without_them(), remote=False))
        time.sleep(self.random.uniform(1, 8))
        self.wake(since)
        recovering.join()

    def wake(self, since: float) -> None:
        self.signal_old_nodes(signal.SIGCONT)
        self.run.note("Loss", since)
        self.follow_runbook()

    def runs_without_the_bucket(self) -> None:
        """The old majority cannot learn that it is deposed, and callers reach both groups."""
        if not self.begin():
            return
        since = self.shipped()
        apart = self.around(self.node) + [(node, "store") for node in self.old_nodes()]
        hidden = [(node, "clients") for node in self.old_nodes()]
        self.w.cut(apart + hidden)
        t0 = now()
        self.w.operator.insist(*self.recover_without_them(), remote=False)
        self.w.cut(hidden, on=False)
        self.load_does("start VMs")
        time.sleep(20)
        self.w.cut(apart, on=False)
        self.w.wait_until_well()
        self.run.note("Loss", since)
        self.run.note("Deposed", t0, nodes=[self.w.url_of(node) for node in self.old_nodes()])
        self.follow_runbook()
