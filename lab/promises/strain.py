"""The store is throttled or slow, also while a node fails. That may cost time, but must raise no alarm and give no wrong verdict."""

import contextlib
import time
from collections.abc import Iterator

from world import Faults


class Strain(Faults):
    OF_OTHERS = Faults.OF_OTHERS + ["throttled_store", "slow_store"] * 8

    @contextlib.contextmanager
    def gateway(self, mode: str) -> Iterator[None]:
        self.w.gateway(mode)
        yield
        self.w.gateway("")

    def throttled_store(self) -> None:
        with self.gateway("throttle"):
            time.sleep(3 * self.time + 3)

    def slow_store(self) -> None:
        with self.gateway("slow"):
            time.sleep(3 * self.time + 3)
