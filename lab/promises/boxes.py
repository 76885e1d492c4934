"""What the loads share whose sandboxes each belong to one thread."""

import contextlib
import os
import time
from typing import Any

from client import Client, Refused, token

Json = dict[str, Any]


def expect(user: Client, what: str, of: str, expected: object, found: object) -> None:
    """Notes an answer beside the right one, for the rule `forks`."""
    user.run.note("Expected", what=what, of=of, expected=expected, found=found)


def seen(user: Client, box: str) -> Json:
    found: Json = user.call("GetSandbox", {"sandbox": box})["sandbox"]
    return found


def deletion(box: Json, **how: Any) -> Json:
    """Returns the request to delete a sandbox as it was seen."""
    state = {"expectedGeneration": box["generation"], "expectedSequence": box.get("sequence", 0)}
    return {"token": token(), "sandbox": box["id"], **state, **{k: box[k] for k in box.keys() & {"undeletions"}}, **how}


def delete(user: Client, snapshot_or_sandbox: str) -> None:
    if snapshot_or_sandbox.startswith("s"):
        user.call("DeleteSnapshot", {"snapshot": snapshot_or_sandbox})
    else:
        user.call("DeleteSandbox", deletion(seen(user, snapshot_or_sandbox)))


def clear_up(user: Client, namespace: str) -> None:
    """Deletes all that a load has left, once the faults have ended."""
    while not os.path.exists(user.run.path("calm")):
        time.sleep(0.2)
    delete_all(user, namespace)


def delete_all(user: Client, namespace: str) -> None:
    for method, field in (("ListSandboxes", "sandboxes"), ("ListSnapshots", "snapshots")):
        for left in user.listing(method, field, namespace=namespace):
            with contextlib.suppress(Refused):  # It is a checkpoint, and has just gone with its sandbox.
                delete(user, left["id"])
