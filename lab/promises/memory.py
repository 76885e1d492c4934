"""One node at a time has too little memory for its rows, while others fail."""
import time
from client import now
from host import Host
from world import Faults, World, sh

BALLAST = 300  # snapshots, whose labels together take over 1 MiB


class MemoryFaults(Faults):
    OF_NODES = "short_of_memory short_of_memory short_of_memory kill freeze isolate kill_all old_disk empty_disk".split()
    OF_REPLICAS = ["damaged_disk"]

    @staticmethod
    def prepare(world: World) -> None:
        world.has_ballast = False

    def publish_ballast(self) -> None:
        host = Host(self.run, "ballast")
        added = host.add(namespace="probe")
        labels = {f"ballast{i}": "x" * 250 for i in range(15)}

        def publish_some() -> None:
            for _ in range(BALLAST // 20):
                host.c.call("Publish", host.publish_request(added["hold"]["layer"], namespace="probe", labels=labels))

        for thread in [self.run.spawn(publish_some) for _ in range(20)]:
            thread.join()
        host.release(added)
        self.w.has_ballast = True

    def short_of_memory(self) -> None:
        if not self.w.wait_until_well():
            return
        if not self.w.has_ballast:
            self.publish_ballast()
        t0, small = now(), self.node
        settings = self.run.path(small + ".toml")
        self.down([small], meanwhile=lambda _: sh(f"sed -i '1i rows_mib = 1' {settings}"))
        self.w.wait_until_well()
        time.sleep(2)
        self.node = self.other
        self.random.choice([self.kill, self.freeze, self.isolate])()
        self.down([small], meanwhile=lambda _: sh(f"sed -i 1d {settings}"))
        self.w.wait_until_well()
        time.sleep(2)  # until every leader has heard of it
        self.run.note("ShortOfMemory", t0, node=small)
