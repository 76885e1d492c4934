"""Families of forks, whose sources are deleted and whose requests come again. Each belongs to one thread, which knows every answer.

sandbox_rules.py judges what it notes."""

import contextlib
import os
import random
import sys
import time
from dataclasses import dataclass
from typing import Any

from boxes import Json, delete, deletion, expect, seen
from client import Client, PrefixedRun, Refused, sha, token, transfer

NAMESPACE = "forks"
A_DAY = 24 * 3600_000

run = PrefixedRun(sys.argv[1], "forks", "Sandbox.")
user = Client(run, "user", key=run.scheduler, mischief=True)
holders = [user.call("RegisterHost", {"host": f"forks{i}", "bootId": "1"})["holder"] for i in range(3)]


@dataclass
class Source:
    """A snapshot or a sandbox, and the IDs and checksums of its layers."""

    id: str
    chain: list[list[str]]


def chain_of(layers: list[Json]) -> list[list[str]]:
    return [[layer["id"], layer["spec"]["sha256"]] for layer in layers]


def publish(holder: str, parent: Json | None, add: Json, **more: Any) -> tuple[Json, Json]:
    """Returns the snapshot of one new layer, and the reply that has that layer and its hold."""
    data = os.urandom(100)
    request = {"token": token(), "holder": holder, "namespace": NAMESPACE, "presign": True, **add}
    if parent:
        request |= {"parent": parent["layer"], "citedHolds": [parent["id"]]}
    added = user.call("AddLayers", {**request, "layers": [{"kind": "disk", "size": len(data), "sha256": sha(data)}]})
    hold = added["hold"]
    transfer("PUT", added["layers"][0]["transfer"], data)
    request = {"token": token(), "holder": holder, "head": hold["layer"], "namespace": NAMESPACE, "citedHolds": [hold["id"]]}
    return user.call("Publish", {**request, **more})["snapshot"], added


def release(reply: Json) -> None:
    user.call("Release", {"hold": reply["hold"]["id"]})


def new_template() -> Source:
    snapshot, added = publish(random.choice(holders), None, {"token": token(shard=random.randrange(run.shards))})
    release(added)
    return Source(snapshot["id"], chain_of(added["layers"]))


class Fork:
    """An open sandbox."""

    def __init__(self, source: Source) -> None:
        self.name, self.holder, self.chain = f"{NAMESPACE}/{token()}", random.choice(holders), source.chain
        request = {"token": token(), "holder": self.holder, "presign": True}
        creation = {"name": self.name, "source": source.id}
        if run.upgraded() and random.random() < 0.5:
            self.request = {**request, "newSandbox": creation}
            run.note("ForkedAndOpened")
        else:
            self.request = {**request, "sandbox": user.call("CreateSandbox", {"token": token(), **creation})["sandbox"]["id"]}
        asking_early = run.spawn(self.ask_for_early_hold) if run.upgraded() and random.random() < 0.3 else None
        self.pinned = user.call("Pin", self.request)
        if asking_early:
            asking_early.join()
        self.id, self.generation = self.pinned["opened"]["id"], self.pinned["opened"]["generation"]
        self.sequence = 0
        expect(user, "the chain of a fork", self.name, source.chain, chain_of(self.pinned["chain"]))

    def ask_for_early_hold(self) -> None:
        """With no ticket this is one more try of the open, and must get the same answer."""
        if shown := user.once("Pin", {**self.request, "earlyHold": True}).get("chain"):
            expect(user, "the early hold of an open", self.name, self.chain, chain_of(shown))

    def read(self) -> None:
        """Reads through new URLs, which the hold's shard gives only while it has the hold."""
        hold = self.pinned["hold"]["id"]
        renewed = user.call("GetHold", {"hold": hold})
        urls = {layer["id"]: layer["transfer"] for layer in renewed.get("chain", [])}
        expect(user, "the layers of a fork's hold", hold, [layer["id"] for layer in self.pinned["chain"]], list(urls))
        user.read(hold, [{**layer, "transfer": urls.get(layer["id"], layer["transfer"])} for layer in self.pinned["chain"]])

    def checkpoint(self) -> None:
        place = {"sandbox": self.id, "generation": self.generation, "expectedSequence": self.sequence}
        snapshot, added = publish(self.holder, self.pinned["hold"], {"beside": self.id}, checkpoint=place)
        release(added)
        self.sequence += 1
        self.chain = chain_of(self.pinned["chain"]) + chain_of(added["layers"])
        expect(user, "the sequence of a checkpoint", self.name, self.sequence, int(snapshot["sequence"]))

    def close(self) -> None:
        user.call("CloseSandbox", {"sandbox": self.id, "generation": self.generation, "holder": self.holder})

    def repeat_the_open(self) -> None:
        """It must take no place, and bring back no sandbox, however the world has changed."""
        before = user.attempt("GetSandbox", {"sandbox": self.name})
        user.attempt("Pin", self.request)
        expect(user, "a sandbox after the repeat of its open", self.name, before, user.attempt("GetSandbox", {"sandbox": self.name}))

    def undo_a_deletion(self) -> None:
        """A deletion that was decided at the same time comes after the undeletion."""
        box = seen(user, self.id)
        late = deletion(box)
        deleted = user.call("DeleteSandbox", deletion(box, trashForMs=A_DAY))["sandbox"]
        user.call("UndeleteSandbox", {"token": token(), "sandbox": self.id, "expectedGeneration": deleted["generation"]})
        user.attempt("DeleteSandbox", late)
        found = user.attempt("GetSandbox", {"sandbox": self.name})
        expect(user, "an undeleted sandbox after a late deletion", self.name, self.id, found and found["sandbox"]["id"])


def for_many(method: str, request: Json) -> list[Json]:
    """Repeats a call until it has decided each of its sandboxes."""
    while True:
        results: list[Json] = user.call(method, request)["results"]
        if not any(result.get("reason") in ("unavailable", "overloaded") for result in results):
            return results
        time.sleep(0.1)


def litter(source: Source) -> None:
    """Makes and deletes many forks with one call each. The repeat of the first then brings none back."""
    names = [f"{NAMESPACE}/{token()}" for _ in range(random.choice([1, 8]))]
    creation = {"token": token(), "names": names, "source": source.id}
    boxes = [result.get("sandbox", result) for result in for_many("CreateSandboxes", creation)]
    wanted = [[name, source.chain[-1][0]] for name in names]
    expect(user, "the forks of one call", source.id, wanted, [[box.get("name", box), box.get("baseLayer")] for box in boxes])
    requests = [{k: v for k, v in deletion(box).items() if k != "token"} for box in boxes if "id" in box]
    deleted = for_many("DeleteSandboxes", {"token": token(), "requests": requests})
    expect(user, "the refusals of a deletion of many", source.id, [], [result for result in deleted if "reason" in result])
    again = [result.get("sandbox", result).get("id") for result in for_many("CreateSandboxes", creation)]
    expect(user, "the repeat of a call for many", source.id, [box.get("id") for box in boxes], again)
    expect(user, "a fork that was deleted with many", names[0], None, user.attempt("GetSandbox", {"sandbox": names[0]}))


def generation(source: Source) -> Source:
    """Forks a source some times, and deletes it. All forks but one are deleted too, while their holds stay. Returns that one."""
    forks = [Fork(source) for _ in range(random.randint(1, 3))]
    if run.upgraded() and random.random() < 0.3:
        litter(source)
    delete(user, source.id)
    heir = forks[0]
    for fork in forks:
        for _ in range(random.choice([0, 0, 1, 2])):
            fork.checkpoint()
        if fork is heir or random.random() < 0.5:
            fork.close()
    for fork in forks[1:]:
        delete(user, fork.id)
    if random.random() < 0.3:
        heir.undo_a_deletion()
    run.rest(random.choice([0, 1, 6]))  # A collector that overlooks a hold needs some time.
    for fork in forks:
        fork.read()
        release(fork.pinned)
        fork.repeat_the_open()
    return Source(heir.id, heir.chain)


def family() -> None:
    try:
        source = new_template()
        for _ in range(random.choice([1, 3, 12])):
            if run.going():
                source = generation(source)
        delete(user, source.id)
    except Refused as refusal:
        expect(user, "a refusal of a family's own request", str(refusal), None, refusal.reason)


def clear_up() -> None:
    """Every sandbox has been deleted, unless a refusal has ended its family or a late request has brought it back."""
    for box in user.listing("ListSandboxes", "sandboxes", namespace=NAMESPACE):
        expect(user, "a sandbox that was deleted", box["name"], None, box["id"])
        with contextlib.suppress(Refused):
            user.call("DeleteSandbox", deletion(box))


run.loop(6, 0.1, family)
late = run.spawn(run.deliver_late)
run.finish()
late.join()
run.deliver_late()
clear_up()
