"""Snapshots that go into the trash and come back, while duplicates of all earlier requests arrive late."""
import itertools
import random
import sys
import time
from typing import Any

from client import Client, PrefixedRun, Refused, Run, now, token
from host import Host
from load_files import Commands

NAMESPACE = "trash"
GUARDED = "guarded"  # a namespace with a least time in the trash
NOT_FOUND, NO_ANSWER = 3, 7  # exit codes

run = Run(sys.argv[1], "trash")
admin = Client(PrefixedRun(sys.argv[1], "trash-calls", "Trash"))
host = Host(run, "trash")


def send(method: str, request: dict[str, Any]) -> None:
    """Makes a call, and repeats it soon and much later. The next look judges its effect."""
    admin.attempt(method, request)
    for delay in (random.uniform(0, 1), random.choice([2, 5, 20, 60])):
        run.later(delay, lambda: admin.attempt(method, request))


def look(snapshot: str, expected: str) -> None:
    t0 = now()
    try:
        found = admin.call("GetSnapshot", {"snapshot": snapshot, "orTrashed": True})["snapshot"]
        state = f"{'trashed' if found.get('deleted') else 'live'} {found.get('undeletions', 0)} {found.get('labels')}"
    except Refused as refusal:
        state = "gone" if refusal.reason in ("snapshot_deleted", "not_found") else refusal.reason
    run.note("TrashLook", t0, snapshot=snapshot, expected=expected, found=state)


def recycle() -> None:
    labels = {"owner": "trash"}
    snapshot = host.publish(host.add(count=2, namespace=NAMESPACE), namespace=NAMESPACE, labels=labels)["id"]
    rounds = random.randint(1, 4)
    for count in range(rounds):
        send("DeleteSnapshot", {"snapshot": snapshot, "trashForMs": 24 * 3600_000, "undeletions": count})
        run.rest(random.choice([0, 1, 8]))
        look(snapshot, f"trashed {count} {labels}")
        send("UndeleteSnapshot", {"snapshot": snapshot, "undeletions": count})
        run.rest(random.choice([0, 1, 3]))
        look(snapshot, f"live {count + 1} {labels}")
        pinned = host.pin(snapshot)
        host.read(pinned)
        host.release(pinned)
    send("DeleteSnapshot", {"snapshot": snapshot, "trashMode": "TRASH_MODE_PURGE", "undeletions": rounds})
    look(snapshot, "gone")


def command(*args: str) -> list[int]:
    """Repeats a command while its exit code leaves the outcome open, and returns all those codes."""
    cli, codes = Commands(admin.run), []
    while True:
        process = cli.start(*args)
        cli.wait(process)
        codes.append(process.returncode)
        if process.returncode != NO_ANSWER:
            return codes


def await_begun_deletion(snapshot: str) -> None:
    """An unanswered `rm` has removed the name. The cluster must finish that deletion unasked, within a minute in which it answers."""
    for _ in range(120):
        if not admin.attempt("GetSnapshot", {"snapshot": snapshot}):
            return
        time.sleep(0.5)


def undo_a_mistake() -> None:
    """Deletes with no option for the trash: by `rm` with a name, by `prune`, or by a program in a guarded namespace."""
    way = random.choice(["rm", "prune", "program"])
    namespace = GUARDED if way == "program" else NAMESPACE
    labels = {"owner": token()}
    name = f"{namespace}/{labels['owner']}:1"
    snapshot = host.publish(host.add(namespace=namespace), namespace=namespace, labels=labels)["id"]
    if way == "rm":
        admin.call("SetName", {"token": token(), "name": name, "snapshot": snapshot})
        if command("rm", name, "--yes")[-2:] == [NO_ANSWER, NOT_FOUND]:
            await_begun_deletion(snapshot)
    elif way == "prune":
        command("prune", "--namespace", namespace, "--label", "owner=" + labels["owner"], "--yes")
    else:
        admin.call("DeleteSnapshot", {"snapshot": snapshot})
    look(snapshot, f"trashed 0 {labels}")
    t0 = now()
    command("undelete", snapshot)
    admin.run.note("UndeleteSnapshot", t0, req={"snapshot": snapshot, "undeletions": 0}, ok={})
    look(snapshot, f"live 1 {labels}")
    if way == "rm":
        found = admin.attempt("GetName", {"name": name}) or {}
        run.note("TrashLook", t0, snapshot=name, expected=snapshot, found=found.get("snapshot"))
        command("name", "remove", name)
    send("DeleteSnapshot", {"snapshot": snapshot, "undeletions": 1})


def guard(least_ms: int) -> None:
    begun = token()
    admin.call("BeginChange", {"token": begun, "ignoreDate": True})
    admin.call("SetTrash", {"token": begun, "namespace": GUARDED, "leastTrashMs": least_ms})


def purge_the_rest() -> None:
    """A round stops half way if a token expires during a fault."""
    guard(0)
    for namespace, trashed in itertools.product((NAMESPACE, GUARDED), (False, True)):
        for left in admin.listing("ListSnapshots", "snapshots", namespace=namespace, trashed=trashed):
            purge = {"snapshot": left["id"], "trashMode": "TRASH_MODE_PURGE", "undeletions": left.get("undeletions", 0)}
            admin.call("DeleteSnapshot", purge)


run.threads.append(run.spawn(run.deliver_late))
run.loop(8, 0.2, recycle)
guard(3600_000)
run.loop(1, 0.5, undo_a_mistake)
run.finish()
purge_the_rest()
