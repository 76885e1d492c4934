"""Decisions of every kind that a recovery must keep. Nobody changes one again, and all are read back after each recovery."""

import os
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from client import Client, Refused, Run, now, token
from host import NS, Host

Json = dict[str, Any]
run = Run(sys.argv[1], "decisions")
admin = Client(run)
hosts = [Host(run, f"d{i}") for i in range(4)]  # their homes are different shards
recalls: list[Callable[[], None]] = []


def remember(what: str, expected: Any, method: str, request: Json, pick: Callable[[Json], Any]) -> None:
    def recall() -> None:
        t0 = now()
        try:
            found = pick(admin.call(method, request))
        except Refused as refusal:
            found = refusal.reason
        run.note("Recalled", t0, what=what, of=request, expected=expected, found=found)

    recalls.append(recall)


def change(method: str, **request: Any) -> Json:
    begun = token()
    admin.call("BeginChange", {"token": begun, "expiryOf": request["snapshot"] if method == "SetExpiry" else "", "ignoreDate": True})
    reply: Json = admin.call(method, {"token": begun, **request})
    return reply


def publish() -> str:
    host = random.choice(hosts)
    return str(host.publish(host.add())["id"])


def set_expiry() -> None:
    snapshot = publish()
    expiry = change("SetExpiry", snapshot=snapshot, ttlMs=24 * 3600_000)["snapshot"]["expiresUnixMs"]
    remember("an expiry", expiry, "GetSnapshot", {"snapshot": snapshot}, lambda reply: reply["snapshot"].get("expiresUnixMs"))


def delete() -> None:
    snapshot = publish()
    admin.call("DeleteSnapshot", {"snapshot": snapshot})
    remember("a deletion", "snapshot_deleted", "GetSnapshot", {"snapshot": snapshot}, lambda reply: "alive")


def move_name() -> None:
    """Sets a name, and then moves or removes it."""
    name, last = f"{NS}/{token()}:decided", random.choice([publish(), ""])
    for snapshot in (publish(), last):
        change("SetName", name=name, snapshot=snapshot)
    remember("a name", last or "not_found", "GetName", {"name": name}, lambda reply: reply["snapshot"])


def set_up_namespace() -> None:
    namespace, number = {"namespace": "n" + token()}, random.randint(1, 100)
    change("SetQuota", scope=namespace, quota={"snapshots": number})
    remember("a quota", str(number), "GetNamespace", namespace, lambda reply: reply["namespace"].get("quota", {}).get("snapshots"))
    change("SetRetention", rule={"keepLast": number}, **namespace)
    remember("a rule", number, "GetNamespace", namespace, lambda reply: int(reply["namespace"].get("retention", {}).get("keepLast", 0)))
    change("SetTrash", leastTrashMs=number * 60_000, **namespace)
    remember("a time in the trash", str(number * 60_000), "GetNamespace", namespace, lambda reply: reply["namespace"].get("leastTrashMs"))


def fence() -> None:
    host = {"host": "doomed-" + token()}
    holder = admin.call("RegisterHost", {**host, "bootId": "1"})["holder"]
    admin.call("FenceHost", {"holder": holder, "reason": "promise-check"})
    remember("a fence", [holder], "ListHolders", host, lambda reply: [h["id"] for h in reply.get("holders", []) if h.get("fenced")])


def over() -> bool:
    return os.path.exists(run.path("calm"))


def repeat(step: Callable[[], None]) -> None:
    while not over():
        run.spawn(step).join()
        time.sleep(random.uniform(0, 0.4))


def recall_all() -> None:
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda recall: recall(), list(recalls)))


run.threads += [run.spawn(repeat, step) for step in (set_expiry, delete, move_name, set_up_namespace, fence)]
while not over():
    if os.path.exists(run.path("please recall")):
        recall_all()
        os.unlink(run.path("please recall"))
    time.sleep(0.2)
run.finish()
recall_all()
for used in hosts:  # a recovery may have undone a release
    admin.call("FenceHost", {"holder": used.id, "reason": "promise-check"})
