"""Before each fault of the nodes, all callers are frozen until the shards sleep. They come back during the fault, or after it."""

import json
import signal
import threading
import time

from client import BROKEN_CONNECTION, now
from unattended import Probes, note_time
from world import Faults

LIFETIME = 40  # in seconds; a shard stays awake for the last 20


class Sleep(Faults):
    OF_NODES = "kill restart freeze isolate isolate one_way bridge kill_all stays_dead stays_frozen work_falls_due".split()
    OF_REPLICAS = "old_disk empty_disk amnesia".split()
    OF_OTHERS = "lose_replies kill_server freeze_agent cut_agent".split()

    def signal_loads(self, number: int) -> None:
        for load in self.run.loads.split(","):
            self.w.procs[load].send_signal(number)

    def sleeping_shards(self) -> set[str]:
        found = set()
        for url in self.run.urls:
            try:
                _, reply = self.w.admin.pool.exchange(url + "/cluster/status", "GET", None, {}, 2)
                found |= {shard for shard, replica in (json.loads(reply).get("Hosted") or {}).items() if replica.get("Asleep")}
            except BROKEN_CONNECTION:
                pass
        return found

    def await_sleep(self, limit: int = 30) -> None:
        """Shard 0 never sleeps, and a busy one should not hold up the faults."""
        t0 = now()
        while 2 * len(asleep := self.sleeping_shards()) <= self.run.shards and now() < t0 + limit:
            time.sleep(0.3)
        self.run.note("Asleep", t0, shards=sorted(asleep))

    def inflict(self, kind: str, *args: object) -> None:
        if self.series != "nodes":
            return super().inflict(kind)
        self.w.wait_until_well()
        time.sleep(3)
        self.signal_loads(signal.SIGSTOP)
        waking = threading.Timer(self.random.choice([0.05, 0.3, 1, 3, 6]), self.signal_loads, [signal.SIGCONT])
        try:
            if kind != "work_falls_due":
                self.await_sleep()
                waking.start()
            super().inflict(kind)
        finally:
            waking.cancel()
            self.signal_loads(signal.SIGCONT)

    def work_falls_due(self) -> None:
        """Snapshots expire on shards that sleep through a fault. No caller wakes those, and their layers must go all the same."""
        probes = Probes(self.w, ttlMs=LIFETIME * 1000)
        due = now() + LIFETIME
        self.await_sleep(LIFETIME)
        self.random.choice([self.kill, self.freeze, self.isolate])()
        time.sleep(max(0, due - now()))
        note_time(self.w, "an expiry on a sleeping shard", probes.await_reclamation)
