"""A holder with a ticket, written from api/ticket.proto. Only its pins are early; the client makes its other calls durable."""

import threading
import time
from typing import Any

from client import now, token
from host import Host

Json = dict[str, Any]


def settle(host: Host, pinned: Json, **evidence: str) -> None:
    """Returns once the bucket has a hold. The evidence, a receipt or a proof, brings it back if it was lost."""
    t0 = now()
    shown = host.c.call("GetHold", {"hold": pinned["hold"]["id"], "durable": True, **evidence})
    note_settled(host, t0, pinned, lost=shown["hold"].get("released", False))


def note_settled(host: Host, t0: float, pinned: Json, lost: bool) -> None:
    host.run.note("Settled", t0, token=pinned["hold"]["token"], hold=pinned["hold"]["id"], lost=lost)


class TicketHolder(Host):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.enrolment = token()
        self.lock = threading.Lock()  # for the next two
        self.groups: dict[int, int] = {}
        self.unsettled: dict[str, Json] = {}  # the replies to pins, by hold
        taken = self.c.call("TakeTicket", {"token": self.enrolment, "holder": self.id})
        self.ticket = taken["ticket"]
        self.learn(taken.get("groups", []))
        self.returning = threading.Event()
        self.answering = self.run.spawn(self.answer_roll_calls)

    def learn(self, progress: list[Json]) -> bool:
        """Notes the groups, and reports whether none is lower than one that is known."""
        with self.lock:
            for p in progress:
                shard = p.get("shard", 0)
                self.groups[shard] = max(self.groups.get(shard, 0), int(p.get("group", 0)))
            return all(int(p.get("group", 0)) == self.groups[p.get("shard", 0)] for p in progress)

    def pin(self, snapshot: str, delay: float = 0) -> Json:
        return self.pin_early(self.pin_request(snapshot))

    def pin_early(self, request: Json) -> Json:
        while True:
            pinned: Json = self.c.call("Pin", {**request, "ticket": self.ticket})
            settlement = pinned["hold"].get("settlement", {})
            if "receipt" not in settlement:
                return pinned
            # A roll call either finds this entry, or has noted its groups before they are compared.
            self.unsettled[pinned["hold"]["id"]] = pinned
            if self.learn(settlement["progress"]):
                return pinned
            self.unsettled.pop(pinned["hold"]["id"], None)
            time.sleep(0.1)

    def read(self, pinned: Json, **more: str) -> None:
        super().read(pinned, ticket=self.ticket, **more)

    def release(self, reply: Json) -> None:
        pinned = self.unsettled.get(reply["hold"]["id"])
        if not pinned:
            super().release(reply)
            return
        t0 = now()
        self.c.call("Release", {"hold": pinned["hold"]["id"], "receipt": pinned["hold"]["settlement"]["receipt"]})
        note_settled(self, t0, pinned, lost=False)
        self.unsettled.pop(pinned["hold"]["id"], None)

    def answer_roll_calls(self) -> None:
        answered = 0
        while not self.returning.wait(2):
            called = self.c.call("AnswerRollCall", {"holder": self.id, "ticket": self.ticket, "answers": answered})
            if "rollCall" not in called:
                continue
            self.learn(called.get("groups", []))
            for hold, pinned in list(self.unsettled.items()):
                settle(self, pinned, receipt=pinned["hold"]["settlement"]["receipt"])
                self.unsettled.pop(hold, None)
            answered = called["rollCall"]

    def return_ticket(self) -> None:
        self.returning.set()
        self.answering.join()
        self.c.call("ReturnTicket", {"holder": self.id, "enrolment": self.enrolment})
