"""Schedulers that fight over a few sandboxes, through the API and through the hosts' agents. sandbox_rules.py judges what they note."""

import contextlib
import os
import random
import sys
import time
from collections.abc import Callable
from typing import Any

from client import Agent, Client, PrefixedRun, Refused, in_an_hour, now, sha, sign, token, transfer

Json = dict[str, Any]
NAMESPACE = "boxes"

run = PrefixedRun(sys.argv[1], "sandboxes", "Sandbox.")
user = Client(run, "user", key=run.scheduler, mischief=True)
agents = [Agent(run, host) for host in run.hosts]
API_NAMES, AGENT_NAMES = ([f"{NAMESPACE}/{kind}{i}" for i in range(4)] for kind in ("api", "agent"))


def get(name: str) -> Json | None:
    t0 = now()
    reply = user.attempt("GetSandbox", {"sandbox": name})
    box: Json | None = reply and reply["sandbox"]
    run.note("Resolved", t0, name=name, box=box and box["id"], sequence=sequence_of(box or {}))
    return box


def sequence_of(message: Json) -> int:
    return int(message.get("sequence", 0))


def may_end(box: Json, generation: int | str) -> None:
    run.note("MayEnd", box=box["id"], generation=int(generation))


def note_open(t0: float, opened: Json, host: str | None = None) -> Json:
    place = {"box": opened["id"], "generation": int(opened["generation"])}
    run.note("Opened", t0, sequence=sequence_of(opened), head=opened["head"], host=host, **place)
    return place


def noting_checkpoint(place: Json, publish: Callable[[], Json]) -> Json | None:
    t0 = now()
    try:
        snapshot: Json = publish()["snapshot"]
    except Refused as refusal:
        if refusal.reason == "sandbox_taken":
            run.note("Deposed", t0, **place)
        return None
    if snapshot.get("deleted"):
        return None
    run.note("Saved", t0, sequence=sequence_of(snapshot), head=snapshot["id"], **place)
    return snapshot


def checkpoint(holder: str, place: Json, sequence: int, parent: Json | None) -> Json | None:
    data = os.urandom(100)
    request = {"token": token(), "holder": holder, "beside": place["box"], "namespace": NAMESPACE, "presign": True}
    if parent:
        request |= {"parent": parent["layer"], "citedHolds": [parent["id"]]}
    added = user.call("AddLayers", {**request, "layers": [{"kind": "disk", "size": len(data), "sha256": sha(data)}]})
    hold = added["hold"]
    transfer("PUT", added["layers"][0]["transfer"], data)
    publish = {"token": token(), "holder": holder, "head": hold["layer"], "namespace": NAMESPACE, "citedHolds": [hold["id"]]}
    publish["checkpoint"] = {"sandbox": place["box"], "generation": str(place["generation"]), "expectedSequence": sequence}
    saved = noting_checkpoint(place, lambda: user.call("Publish", publish))
    user.call("Release", {"hold": hold["id"]})
    return saved


def write_through_the_api(holders: list[str]) -> None:
    holder = random.choice(holders)
    box = get(random.choice(API_NAMES))
    if not box:
        return
    if "head" not in box or random.random() < 0.1:
        checkpoint(holder, {"box": box["id"], "generation": 0}, sequence_of(box), None)
        return
    take_over = box["generation"] if random.random() < 0.3 else 0
    may_end(box, take_over)
    t0 = now()
    pinned = user.call("Pin", {"token": token(), "holder": holder, "sandbox": box["id"], "takeOver": take_over, "presign": True})
    place, hold, sequence = note_open(t0, pinned["opened"]), pinned["hold"], sequence_of(pinned["opened"])
    try:
        for _ in range(random.randint(1, 6)):
            user.read(hold["id"], pinned["chain"])
            saved = checkpoint(holder, place, sequence, random.choice([hold, None]))
            sequence = sequence_of(saved or get(box["name"]) or {})  # A deposed writer tries again with the right sequence.
    finally:
        may_end(box, place["generation"])
        user.call("CloseSandbox", {"sandbox": box["id"], "generation": str(place["generation"]), "holder": holder})
        user.call("Release", {"hold": hold["id"]})


def write_through_an_agent(takeovers: float = 0.3) -> None:
    agent = random.choice(agents)
    box = get(random.choice(AGENT_NAMES))
    if not box:
        return
    volume = {"name": "box-" + token()}
    terms = {"host": agent.host, "token": token(), "sandbox": box["id"], "namespace": NAMESPACE, "deadline_unix_ms": in_an_hour()}
    try:
        if "head" not in box:
            agent.call("CreateVolume", {**volume, "token": token(), "files": {"disk": 4096}, "grant": sign(run.scheduler, **terms)})
            first = {**volume, "token": token(), "saveAs": box["name"]}
            noting_checkpoint({"box": box["id"], "generation": 0}, lambda: agent.call("CheckpointVolume", first))
            return
        if random.random() < takeovers:
            terms["take_over"] = box["generation"]
            may_end(box, box["generation"])
        t0 = now()
        opened = agent.call("OpenVolume", {**volume, "token": token(), "grant": sign(run.scheduler, **terms)})
        place = note_open(t0, opened["volume"]["sandbox"], agent.host)
        for _ in range(random.randint(1, 6)):
            noting_checkpoint(place, lambda: agent.call("CheckpointVolume", {**volume, "token": token()}))
        may_end(box, place["generation"])
    finally:
        agent.call("CloseVolume", {**volume, "discard": True})


def open_before_a_loss() -> None:
    """While the nodes cannot ship, the other writers soon wait for their checkpoints. This one then makes an open that will be lost."""
    if os.path.exists(run.path("only pins")):
        write_through_an_agent(takeovers=1)


def schedule() -> None:
    """Creates, forks, rolls back or deletes a sandbox. Some requests are first sent long after they were made."""
    names = random.choice([API_NAMES, AGENT_NAMES])
    name = random.choice(names)
    box = get(name)
    if not box:
        original = get(random.choice(names))
        user.attempt("CreateSandbox", {"token": token(), "name": name, "source": original["id"] if original else ""})
        return
    change = roll_back if sequence_of(box) and random.random() < 0.7 else delete
    if random.random() < 0.3:
        run.later(random.choice([0.2, 2, 20]), lambda: change(box))
    else:
        change(box)


def override(method: str, box: Json, **fields: Any) -> Json:
    may_end(box, box["generation"])
    t0 = now()
    request = {"token": token(), "sandbox": box["id"], "expectedGeneration": box["generation"], "expectedSequence": sequence_of(box)}
    if method == "DeleteSandbox" and "undeletions" in box:  # Nodes of 0.3 neither show it nor take it.
        request["undeletions"] = box["undeletions"]
    changed: Json = user.call(method, {**request, **fields})["sandbox"]
    run.note("Overridden", t0, box=box["id"], generation=int(box["generation"]), sequence=sequence_of(box))
    return changed


def roll_back(box: Json) -> None:
    t0 = now()
    override("RollBackSandbox", box, toSequence=random.randint(1, sequence_of(box)))
    run.note("Saved", t0, box=box["id"], generation=0, sequence=sequence_of(box) + 1, head=None)


def delete(box: Json) -> None:
    run.note("MayBeDeleted", box=box["id"])
    deleted = override("DeleteSandbox", box, trashForMs=random.choice([0, 5000]))
    if "generation" in deleted:
        user.call("UndeleteSandbox", {"token": token(), "sandbox": box["id"], "expectedGeneration": deleted["generation"]})


def listed(deleted: bool = False) -> list[Json]:
    boxes: list[Json] = user.listing("ListSandboxes", "sandboxes", namespace=NAMESPACE, deleted=deleted)
    return boxes


def clear_up() -> None:
    """Every writer has closed, so every place must come free. Then the audit must find nothing of the sandboxes in the bucket."""
    while not os.path.exists(run.path("calm")):
        time.sleep(0.2)
    t0 = now()
    while (taken := [box["id"] for box in listed() if "writer" in box]) and now() < t0 + 90:
        time.sleep(1)
    run.note("StillTaken", t0, boxes=taken)
    for name in API_NAMES + AGENT_NAMES:
        get(name)
    for box in listed() + listed(deleted=True):
        run.note("MayBeDeleted", box=box["id"])
        with contextlib.suppress(Refused):  # it has just left the trash
            override("DeleteSandbox", box, trashMode="TRASH_MODE_PURGE")


def main() -> None:
    holders = [user.call("RegisterHost", {"host": f"boxes{i}", "bootId": "1"})["holder"] for i in range(2)]
    run.loop(4, 0.1, write_through_the_api, holders)
    run.loop(4, 0.1, write_through_an_agent)
    run.loop(3, 0.2, open_before_a_loss)
    run.loop(2, 0.4, schedule)
    late = run.spawn(run.deliver_late)
    run.finish()
    late.join()
    clear_up()


main()
