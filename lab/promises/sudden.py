"""As disasters.py, but the nodes die at the height of a rush, and the store may get their last writes after the recovery has begun."""

import time
from collections.abc import Callable

from disasters import RoughDisasters
from rush import Rush, strand_intents


class SuddenDisasters(RoughDisasters):
    OF_REPLICAS = ["no_disks", "no_disks", "rolled_back_disks", "crash"]
    disasters = 0

    def crash(self) -> None:
        """All disks stay as they were, and nobody helps."""
        if self.begin():
            self.lose_early_answers(self.kill_nodes)
            for node in self.w.nodes:
                self.w.start(node)
            self.w.wait_until_well()
            self.rush.check()

    def lose_early_answers(self, kill: Callable[[], None], first: Callable[[], None] = lambda: None) -> None:
        since, self.rush = self.shipped(), Rush(self.run, 13)
        time.sleep(self.random.uniform(2, 4))
        self.disasters += 1
        if self.disasters % 2:
            strand_intents(self.w)
        else:
            self.w.gateway(self.random.choice(["", "late", "lose", "slow"]))
            time.sleep(self.random.uniform(0.1, 1))
        kill()
        self.rush.halt()
        self.w.gateway("")
        time.sleep(1)  # for answers that are on their way
        self.run.note("Loss", since)

    def follow_runbook(self) -> None:
        super().follow_runbook()
        self.rush.check()
