"""Says which answers the loss of a catalog's disks may undo. docs/reference/guarantees.md allows these, and no others."""

import itertools
from typing import Any

Event = dict[str, Any]


def overlap(a: Event, b: Event) -> bool:
    return bool(a["t0"] < b["t1"] and b["t0"] < a["t1"])


def group_of(pin: Event) -> int:
    return max([int(p.get("group", 0)) for p in pin["ok"]["hold"].get("settlement", {}).get("progress", [])], default=0)


def as_unanswered(e: Event) -> Event:
    return {**{k: v for k, v in e.items() if k != "ok"}, "err": "unavailable", "undone": e.get("ok", {})}


class Losses:
    def __init__(self, events: list[Event], settings: dict[str, Any]) -> None:
        self.losses = [e for e in events if e["op"] == "Loss"]
        self.depositions = [e for e in events if e["op"] == "Deposed"]
        self.has_tickets = bool(settings.get("tickets"))
        self.settled = {e["token"]: e for e in reversed(events) if e["op"] == "Settled"}  # the first for each pin
        self.restored = {e["req"]["token"] for e in events if self.has_tickets and self.is_settled_pin(e) and self.at_risk(e)}

    def at_risk(self, e: Event) -> bool:
        return any(overlap(loss, e) for loss in self.losses)

    def is_settled_pin(self, e: Event) -> bool:
        """Reports whether an event has granted a hold whose receipt its holder has presented."""
        if e["op"] != "Pin" or e["req"]["token"] not in self.settled:
            return False
        return bool(e.get("ok", {}).get("hold", {}).get("id") == self.settled[e["req"]["token"]]["hold"])

    def is_undone(self, e: Event) -> bool:
        if self.is_settled_pin(e):
            return False
        is_early = self.has_tickets and e["op"] == "Pin" and "ok" in e and not e["req"].get("durable")
        return is_early and "unheard" in e and self.at_risk(e)  # its holder never saw the reply

    def is_from_deposed(self, e: Event) -> bool:
        """A majority that a mistaken `recover` deposes may have granted a pin under its last lease."""
        return any(overlap(deposed, e) and e.get("node") in deposed["nodes"] for deposed in self.depositions)

    def discarded_pins(self, tries: dict[str, list[Event]]) -> dict[str, str]:
        """A holder that knows a later group discards a deposed one's grant, and repeats its token. This maps that hold to the next."""
        found = {}
        for token, events in tries.items():
            granted = [e for e in events if e["op"] == "Pin" and "ok" in e]
            for first, later in itertools.combinations(granted, 2):
                hold = first["ok"]["hold"]["id"]
                was_used = self.settled.get(token, {}).get("hold") == hold
                if self.is_from_deposed(first) and group_of(first) < group_of(later) and not was_used:
                    found[hold] = later["ok"]["hold"]["id"]
        return found

    def as_it_stands(self, e: Event) -> Event:
        if self.is_undone(e):
            return as_unanswered(e)
        if self.is_settled_pin(e):
            return e
        if e["op"] == "Pin" and "receipt" in e.get("ok", {}).get("hold", {}).get("settlement", {}) and self.is_from_deposed(e):
            return as_unanswered(e)  # its holder knew a later group
        return e


def without_lost_answers(events: list[Event], settings: dict[str, Any]) -> list[Event]:
    """An answer that may be undone counts as no answer, so that every rule still holds for all the others."""
    losses = Losses(events, settings)
    if not losses.losses:
        return events
    return [losses.as_it_stands(e) for e in events if not (losses.has_tickets and e.get("in_doubt"))]  # such a listing claims nothing
