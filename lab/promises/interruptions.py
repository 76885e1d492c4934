"""Disasters in which `recover` is interrupted, and a node may die with it, before the operator lets it finish."""

import signal

from disasters import Disasters


class InterruptedRecoveries(Disasters):
    OF_REPLICAS = ["no_disks", "lagging_survivor", "rolled_back_disks"]

    def follow_runbook(self) -> None:
        for longest in (0.1, 0.3, 1, 3):  # Each try may get further than the last.
            if not self.w.operator.is_told_to_recover():
                break
            interruption = self.random.uniform(longest / 3, longest), self.random.choice([signal.SIGINT, signal.SIGKILL])
            self.w.operator.command("recover", "--yes", interruption=interruption)
            if self.random.random() < 0.4:
                self.down([self.random.choice(self.w.nodes)])
        super().follow_runbook()
