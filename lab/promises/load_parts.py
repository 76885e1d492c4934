"""Layers in parts that are spread over prefixes, from the API and from volumes. Some parts come late, or never."""

import hashlib
import os
import random
import sys
from typing import Any

from client import Agent, Client, Run, sha, token
from host import NS, Host
from load_files import SECRET, Commands
from sandbox import Sandbox

run = Run(sys.argv[1], "parts")
user, cli = Client(run, "user"), Commands(run)
PART = 1 << 16


def add(host: Host, parent: str) -> Any:
    parts = [os.urandom(PART) for _ in range(random.choice([1, 3, 9]))] + [os.urandom(random.randint(1, PART))]
    sums = [hashlib.sha256(part).digest() for part in parts]
    spec = {"kind": "disk", "size": sum(map(len, parts)), "sha256": sha(b"".join(sums))}
    spec.update(partSize=PART, partSha256=[s.hex() for s in sums], spread=True)
    added = host.c.call("AddLayers", host.request(parent=parent, layers=[spec], presign=True, namespace=NS))
    layer = added["layers"][0]
    added["uploads"] = [(layer["id"], *upload) for upload in zip(layer["transfer"]["parts"], parts, strict=True)]
    random.shuffle(added["uploads"])
    return added


def publish(host: Host, parent: str) -> Any:
    """At times it first tries with any one part missing."""
    added = add(host, parent)
    last = added["uploads"].pop()
    host.upload(added)
    if random.random() < 0.3:
        host.c.attempt("Publish", host.publish_request(last[0]), must_fail="its layer lacks a part")
    host.upload({"uploads": [last]})
    return host.publish(added)


def family() -> None:
    """Children after the eighth go to other shards. Only a hold keeps the last one, and its root, while they are read."""
    host = Host(run, token())
    made = [publish(host, "")]
    made += [publish(host, made[0]["head"]) for _ in range(random.choice([1, 1, 10]))]
    pinned = host.pin(made[-1]["id"])
    for snapshot in made:
        user.call("DeleteSnapshot", {"snapshot": snapshot["id"]})
    run.rest(random.uniform(0, 5))
    host.read(pinned)
    host.release(pinned)


def abandon() -> None:
    """Some parts land after their layer has gone."""
    host = Host(run, token())
    added = add(host, "")
    cut = random.randrange(len(added["uploads"]))
    host.upload({"uploads": added["uploads"][:cut]})
    host.release(added)
    run.later(random.uniform(0, 15), lambda: host.upload({"uploads": added["uploads"][cut:][:2]}))


class BulkySandbox(Sandbox):
    def write(self, one_page: bool = False) -> None:
        if one_page or random.random() < 0.7:
            return super().write(one_page)
        new, done = SECRET + os.urandom(random.randint(2 << 20, 7 << 20)), 0
        while done < len(new):
            done += self.io("disk", os.O_WRONLY, lambda fd, done=done: os.pwrite(fd, new[done:], done))
        self.files["disk"][: len(new)] = new


def sandbox() -> None:
    box = BulkySandbox(user, "agent, large checkpoints", "vols")
    try:
        box.open(Agent(run, random.choice(run.hosts)))
        for _ in range(3):
            box.work()
            cli.restore(box.save()[0])
            box.close()
            box.open(Agent(run, random.choice(run.hosts)), *box.saved)
            run.rest(2)
    finally:
        box.close()
    user.look("vols", box.line)
    box.drop(spare=not run.going())


run.threads.append(run.spawn(run.deliver_late))
run.loop(3, 0.5, family)
run.loop(1, 1, abandon)
run.loop(3, 0.5, sandbox)
run.finish()
run.deliver_late()
os._exit(0)  # a read on a fenced host waits for ever
