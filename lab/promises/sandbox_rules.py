"""The rules for what load_sandboxes.py notes. As in checker.py, a rule accuses only if no order of the events could excuse them."""

import collections
import itertools
import math
from collections.abc import Iterator, Mapping
from typing import Any

Event = dict[str, Any]


class Box:
    """The events of one sandbox, by their kinds."""

    def __init__(self) -> None:
        self.of: dict[str, list[Event]] = collections.defaultdict(list)

    def note_fences(self, faults: list[Event]) -> None:
        """A host that is fenced or reboots loses its places."""
        for e, fault in itertools.product(self.of["Opened"], faults):
            if fault["kind"] in ("fence_host", "reboot_host") and fault["host"] == e.get("host") and e["t0"] < fault["t1"]:
                self.of["MayEnd"].append({"generation": e["generation"], "t0": fault["t0"]})

    def may_have_ended(self, generation: int, by: float) -> bool:
        return any(e["generation"] == generation and e["t0"] < by for e in self.of["MayEnd"])

    def never_back(self) -> Iterator[str]:
        saved: dict[int, Event] = {}
        for e in self.of["Saved"]:
            if saved.setdefault(e["sequence"], e) is not e:
                yield f"[two checkpoints have one sequence] {saved[e['sequence']]} and {e}"
        for e in self.of["Opened"] + self.of["Resolved"] + self.of["Overridden"]:
            confirmed = max((s["sequence"] for s in saved.values() if s["t1"] < e["t0"]), default=0)
            if e["sequence"] < confirmed:
                yield f"[back in time] {e}, after sequence {confirmed} was confirmed"
        for e in self.of["Opened"]:
            if saved.get(e["sequence"], {}).get("head") not in (None, e["head"]):
                yield f"[the wrong head] {e}, and not that of {saved[e['sequence']]}"

    def one_writer(self) -> Iterator[str]:
        for e in self.of["Opened"]:
            for s in self.of["Saved"]:
                if 0 < s["generation"] < e["generation"] and s["sequence"] > e["sequence"]:
                    yield f"[a stale writer was accepted] {s}, after {e}"
        opens = sorted(self.of["Opened"], key=lambda e: e["generation"])
        for earlier, later in itertools.pairwise(opens):
            if earlier["generation"] == later["generation"] or not self.may_have_ended(earlier["generation"], later["t1"]):
                yield f"[two writers] {earlier} and {later}"
        for e in self.of["Deposed"]:
            if e["generation"] and not self.may_have_ended(e["generation"], e["t1"]):
                yield f"[a writer was deposed for no reason] {e}"
        for e in self.of["Overridden"]:
            for unseen in opens:
                if unseen["generation"] > e["generation"] and unseen["t1"] < e["t0"]:
                    yield f"[the wrong writer was deposed] {e}, after {unseen}"

    def keeps_its_name(self, lookups: list[Event]) -> Iterator[str]:
        for first in self.of["Resolved"][:1]:
            deleted = min((e["t0"] for e in self.of["MayBeDeleted"]), default=math.inf)
            for e in lookups:
                if e["name"] == first["name"] and e["box"] != first["box"] and first["t1"] < e["t0"] < e["t1"] < deleted:
                    yield f"[a name lost its sandbox] {e}, after {first}"


def violations(of: Mapping[str, list[Event]]) -> Iterator[str]:
    """Takes a record's events by their kinds."""
    boxes: dict[str, Box] = collections.defaultdict(Box)
    for kind in ("Opened", "Saved", "Deposed", "Resolved", "Overridden", "MayEnd", "MayBeDeleted"):
        for e in of.get("Sandbox." + kind, []):
            if e["box"]:
                boxes[e["box"]].of[kind].append(e)
    for box in boxes.values():
        box.note_fences(of.get("Fault", []))
        yield from box.never_back()
        yield from box.one_writer()
        yield from box.keeps_its_name(of.get("Sandbox.Resolved", []))
    for e in of.get("Sandbox.Read", []):
        if e["bad"]:
            yield f"[the head of an open sandbox cannot be read] {e}"
    for e in of.get("Sandbox.StillTaken", []):
        if e["boxes"]:
            yield f"[a place was never freed] every writer has closed, but {e['boxes']} are still taken"


def outcome(e: Event) -> tuple[str, ...]:
    """Returns the IDs in an answer, or the reason of a refusal."""
    if "ok" not in e:
        return (e["err"],)
    return tuple(e["ok"][field]["id"] for field in ("hold", "snapshot", "sandbox") if field in e["ok"])


def wrong_answers(of: Mapping[str, list[Event]]) -> Iterator[str]:
    for e in of.get("Sandbox.Expected", []):
        if e["found"] != e["expected"]:
            yield f"[{e['what']}] {e['of']}: expected {e['expected']}, and found {e['found']}"
    answers: dict[str, Event] = {}
    for method in ("Pin", "AddLayers", "Publish", "CreateSandbox"):
        for e in of.get("Sandbox." + method, []):
            if e.get("err") not in ("unavailable", "no_reason", "token_expired"):
                first = answers.setdefault(e["req"]["token"], e)
                if outcome(first) != outcome(e):
                    yield f"[a token of {method} has two answers] {e['req']['token']} got {outcome(first)}, and {outcome(e)}: {e}"
