"""Crowds that make a snapshot and its name popular enough for leases, while their owner moves the name and deletes the snapshot."""

import contextlib
import random
import sys
import threading
import time
from collections.abc import Callable

from boxes import Json, deletion
from client import Client, PrefixedRun, Refused, now, sha, token, transfer

NAMESPACE = "leases"
OF_PINS, OF_NAMES = 305, 307  # the promises

run = PrefixedRun(sys.argv[1], "leases", "Lease.")
user = Client(run)
holder = user.call("RegisterHost", {"host": "leases", "bootId": "1"})["holder"]


def publish() -> str:
    data = random.randbytes(100)
    mine = {"holder": holder, "namespace": NAMESPACE}
    layers = [{"kind": "disk", "size": len(data), "sha256": sha(data)}]
    added = user.call("AddLayers", {**mine, "token": token(shard=random.randrange(run.shards)), "presign": True, "layers": layers})
    transfer("PUT", added["layers"][0]["transfer"], data)
    snapshot: str = user.call("Publish", {**mine, "token": token(), "head": added["hold"]["layer"]})["snapshot"]["id"]
    user.call("Release", {"hold": added["hold"]["id"]})
    return snapshot


class Template:
    """A name and its snapshot. Each caller looks at what has been acknowledged before it begins its call."""

    def __init__(self) -> None:
        self.name, self.snapshot, self.successor = f"{NAMESPACE}/{token()}:1", publish(), publish()
        self.moved, self.deleted, self.ended = threading.Event(), threading.Event(), threading.Event()
        self.point("", self.snapshot)

    def point(self, expected: str, to: str) -> None:
        user.call("SetName", {"token": token(), "name": self.name, "snapshot": to, "expected": expected})

    def resolve(self, node: str) -> None:
        was_moved = self.moved.is_set()
        with contextlib.suppress(Refused):
            found = user.once("GetName", {"name": self.name}, node=node, timeout=1)["snapshot"]
            if was_moved:
                run.expect(OF_NAMES, "a popular name after its move", self.name, self.successor, found)

    def use(self, method: str, request: Json) -> Json | None:
        was_deleted = self.deleted.is_set()
        reply: Json | None = user.attempt(method, request)
        if was_deleted:
            run.expect(OF_PINS, f"{method} of a popular snapshot after its deletion", self.snapshot, None, reply and request["token"])
        return reply

    def pin(self, shard: int) -> None:
        if pinned := self.use("Pin", {"token": token(shard=shard), "holder": holder, "snapshot": self.snapshot}):
            user.call("Release", {"hold": pinned["hold"]["id"]})

    def fork(self) -> None:
        if made := self.use("CreateSandbox", {"token": token(), "name": f"{NAMESPACE}/{token()}", "source": self.snapshot}):
            user.call("DeleteSandbox", deletion(made["sandbox"]))

    def crowd(self, pause: float, step: Callable[..., None], *args: object) -> threading.Thread:
        def work() -> None:
            while not self.ended.wait(pause):
                step(*args)

        thread: threading.Thread = run.spawn(work)
        return thread

    def live(self) -> None:
        crowds = [self.crowd(0.01, self.resolve, node) for node in run.urls * 2]
        crowds += [self.crowd(0.04, self.pin, shard) for shard in range(run.shards)] + [self.crowd(0.04, self.fork)]
        try:
            run.rest(random.uniform(2, 3))  # A name gets no lease until it has been copied.
            t0 = now()
            self.point(self.snapshot, self.successor)
            self.moved.set()
            run.note("Moved", t0)
            t0 = now()
            user.call("DeleteSnapshot", {"snapshot": self.snapshot})
            self.deleted.set()
            run.note("Deleted", t0)
            time.sleep(0.6)
        finally:
            self.ended.set()
            for thread in crowds:
                thread.join()
        self.point(self.successor, "")
        user.call("DeleteSnapshot", {"snapshot": self.successor})


def one_life() -> None:
    try:
        Template().live()
    except Refused as refusal:
        run.expect(OF_PINS, "a refusal of an owner's own request", str(refusal), None, refusal.reason)


run.loop(2, 0.1, one_life)
run.finish()
