"""Many callers publish and delete without a pause until the cluster dies under them. What they were told must then stand."""

import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from boxes import Json, delete_all
from client import Client, PrefixedRun, Refused, Run, token
from host import Host
from world import World

NAMESPACE, CALLERS = "rush", 16


@dataclass
class Saved:
    """Its times are times of day."""

    snapshot: Json
    acknowledged: float
    deletion_sent: float = math.inf
    deletion_acknowledged: float = math.inf


class Halting(Client):
    """Repeats nothing once the cluster has died, so that no later try makes up for a loss."""

    halted: threading.Event

    def once(self, *args: Any, **options: Any) -> Any:
        if self.halted.is_set():
            raise Refused("halted")
        return super().once(*args, **options)


def strand_intents(world: World) -> None:
    """Lets checkpoints ship their intents, and then be answered while the store takes no more of the log."""
    for mode in ("slow looks", "no log"):
        world.gateway(mode)
        time.sleep(0.7)


class Rush:
    def __init__(self, run: Run, promise: int) -> None:
        self.run, self.promise = PrefixedRun(run.dir, "rush-" + token(), "Rush."), promise
        self.halted = threading.Event()
        self.saved: list[Saved] = []
        self.hosts = [Host(self.run, token()) for _ in range(CALLERS)]
        for host in self.hosts:
            host.c = Halting(self.run)
            host.c.halted = self.halted
        self.refused: set[str] = set()  # the layers of checkpoints that must never count
        self.threads = [self.run.spawn(self.work, host) for host in self.hosts[::2]]
        self.threads += [self.run.spawn(self.write_a_sandbox, host) for host in self.hosts[1::2]]

    def work(self, host: Host) -> None:
        own: list[Saved] = []
        while not self.halted.is_set():
            draw = random.random()
            if draw < 0.15:
                self.publish_unsent(host)
            elif draw < 0.4 and own:
                doomed = own.pop(random.randrange(len(own)))
                doomed.deletion_sent = time.time()
                host.c.call("DeleteSnapshot", {"snapshot": doomed.snapshot["id"]})
                doomed.deletion_acknowledged = time.time()
            else:
                own.append(self.publish(host, random.choice(own).snapshot["head"] if own and draw < 0.6 else ""))

    def publish(self, host: Host, parent: str) -> Saved:
        added = host.add(parent, namespace=NAMESPACE, anywhere=True)
        snapshot = host.c.call("Publish", host.publish_request(added["hold"]["layer"], namespace=NAMESPACE))["snapshot"]
        saved = Saved(snapshot, time.time())
        self.saved.append(saved)
        host.release(added)
        return saved

    def publish_unsent(self, host: Host) -> None:
        """Its layer was never uploaded, so not even a recovery may make this snapshot."""
        added = host.add(namespace=NAMESPACE, upload=False, anywhere=True)
        made = host.c.attempt("Publish", host.publish_request(added["hold"]["layer"], namespace=NAMESPACE))
        self.run.expect(18, "a snapshot of a layer that was never uploaded", added["hold"]["layer"], None, made)
        host.release(added)

    def write_a_sandbox(self, host: Host) -> None:
        """Some checkpoints race with a takeover."""
        source = self.publish(host, "").snapshot["id"]
        box = host.c.call("CreateSandbox", {"token": token(), "name": f"{NAMESPACE}/{token()}", "source": source})["sandbox"]["id"]
        place = host.c.call("Pin", host.request(sandbox=box))["opened"]
        while not self.halted.is_set():
            added = host.add(namespace=NAMESPACE, beside=box)
            saving = self.run.spawn(self.checkpoint, host, added, dict(place))
            sequence = int(place.get("sequence", 0))
            if random.random() < 0.3:
                time.sleep(random.uniform(0, 0.03))
                place = host.c.call("Pin", host.request(sandbox=box, takeOver=place["generation"]))["opened"]
                if int(place.get("sequence", 0)) == sequence:
                    self.refused.add(added["hold"]["layer"])
            else:
                place["sequence"] = sequence + 1
            saving.join()
            host.release(added)

    def checkpoint(self, host: Host, added: Json, place: Json) -> None:
        terms = {"sandbox": place["id"], "generation": place["generation"], "expectedSequence": place.get("sequence", 0)}
        request = host.publish_request(added["hold"]["layer"], namespace=NAMESPACE, checkpoint=terms, uploaded=True)
        self.saved.append(Saved(host.c.call("Publish", request)["snapshot"], time.time()))

    def halt(self) -> None:
        self.halted.set()

    def check(self, as_of: float = math.inf, margin: float = 0) -> None:
        """Requires all that was acknowledged before a time, and then clears up. A deletion may count if it was sent within the margin."""
        for thread in self.threads:
            thread.join(0.5)  # It may be uploading to a store that is gone for good.
        auditor = Host(self.run, token())
        auditor.c.mischief = False
        listed = {s["id"]: s["head"] for s in auditor.c.listing("ListSnapshots", "snapshots", namespace=NAMESPACE, pageSize=1000)}
        self.run.expect(97, "deposed writers' checkpoints after a disaster", NAMESPACE, [], sorted(self.refused & {*listed.values()}))
        for s in list(self.saved):
            id = s.snapshot["id"]
            if s.deletion_acknowledged < as_of:
                self.run.expect(self.promise, "a deleted snapshot is listed after a disaster", id, False, id in listed)
            elif s.acknowledged < as_of and s.deletion_sent >= as_of + margin:
                self.run.expect(self.promise, "the head of a saved snapshot after a disaster", id, s.snapshot["head"], listed.get(id))

        def read(snapshot: str) -> None:
            pinned = auditor.c.attempt("Pin", auditor.request(snapshot=snapshot, presign=True))
            bad = auditor.c.read(pinned["hold"]["id"], pinned["chain"]) if pinned else "its pin is refused"
            self.run.expect(self.promise, "what is wrong with a snapshot after a disaster", snapshot, [], bad)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(read, listed))
        delete_all(auditor.c, NAMESPACE)
        self.run.note("Checked", saved=len(self.saved), listed=len(listed))
        for holder in auditor.c.listing("ListHolders", "holders", pageSize=1000):  # A salvage gives each a new ID.
            if holder["host"].endswith("/" + self.run.name):
                auditor.c.call("FenceHost", {"holder": holder["id"], "reason": "promise-check", "evenIfAlive": True})
