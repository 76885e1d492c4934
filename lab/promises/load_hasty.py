"""Hosts that take a node's word when it turns a call away, and never repeat that call."""

import random
import sys
from typing import Any

from client import OPEN, Refused, Run, sha, token
from host import Host

run = Run(sys.argv[1], "hasty")


def unless_turned_away(host: Host, method: str, request: dict[str, Any]) -> Any:
    try:
        return host.c.once(method, request)
    except Refused as refusal:
        if refusal.cause == "turned_away":
            return None
        if refusal.reason not in OPEN:
            raise
    return host.c.call(method, request, again=False)


def live() -> None:
    """The rule `turned_away` finds the holds of abandoned calls in the listing, and `saved` finds their deletions."""
    host = Host(run, token())
    snapshot = {"snapshot": host.publish(host.add(namespace="probe"), namespace="probe")["id"]}
    root = {"parent": "", "namespace": "probe", "layers": [{"kind": "disk", "size": 1, "sha256": sha(b"x")}]}
    for _ in range(30):
        method, fields = random.choice([("Pin", snapshot), ("Pin", snapshot), ("AddLayers", root)])
        if granted := unless_turned_away(host, method, host.request(**fields)):
            host.release(granted)
        host.c.call("Heartbeat", {"holder": host.id})
        run.rest(0.3)
    while unless_turned_away(host, "DeleteSnapshot", snapshot) is None:
        host.c.call("GetSnapshot", snapshot)
    host.c.listing("ListHolds", "holds", holder=host.id)
    host.c.call("FenceHost", {"holder": host.id, "reason": "promise-check", "evenIfAlive": True})


run.loop(6, 0.2, live)
run.finish()
