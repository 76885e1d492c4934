"""Ticket holders take the early holds of opens, most of all just before a loss, and dawdle before they confirm their places."""

import os
import random
import sys
import time

from boxes import Json, clear_up, delete, seen
from client import Client, PrefixedRun, Refused, now, sha, token, transfer
from tickets import TicketHolder

NAMESPACE, PROMISE = "early", 298

run = PrefixedRun(sys.argv[1], "early", "Early.")
user = Client(run, "user")
holders = [TicketHolder(run, f"early{i}") for i in range(3)]


def await_a_loss() -> None:
    """Returns after some seconds in any case."""
    end = now() + random.uniform(0, 12)
    while now() < end and run.going() and not os.path.exists(run.path("only pins")):
        time.sleep(0.05)
    time.sleep(random.uniform(0, 0.5))


def is_readable(chain: list[Json]) -> bool:
    def is_whole(layer: Json) -> bool:
        status, data = transfer("GET", layer["transfer"])
        return bool(status == 200 and sha(data) == layer["spec"]["sha256"])

    return all(is_whole(layer) for layer in chain if "parts" not in layer["transfer"])


def is_confirmed(host: TicketHolder, opened: Json | None) -> bool:
    if not opened:
        return False
    return host.c.attempt("ConfirmSandbox", {"sandbox": opened["id"], "generation": opened["generation"], "holder": host.id}) is not None


def settle_the_open(host: TicketHolder, request: Json, early: Json, name: str) -> list[Json]:
    """Returns the further holds that it has got. A rival may ask for the place first, even for the same holder."""
    holds = []
    rival = random.choice([None, host, random.choice(holders)])
    if rival and (box := user.attempt("GetSandbox", {"sandbox": name})):
        if won := rival.c.attempt("Pin", {"token": token(), "holder": rival.id, "sandbox": box["sandbox"]["id"]}):
            holds.append(won)
    has_place = is_confirmed(host, early.get("opened"))
    if not has_place and (final := host.c.attempt("Pin", request)):
        run.note("Repeated", was_lost=final["hold"]["id"] != early["hold"]["id"])
        holds.append(final)
        has_place = is_confirmed(host, final["opened"])
        run.expect(PROMISE, "the head of a repeated open", name, early["hold"]["layer"], final["hold"]["layer"])
    writers = has_place + any(hold["hold"]["token"] != request["token"] for hold in holds)
    run.expect(PROMISE, "the writers after an early hold", name, 1, writers)
    return holds


def open_early() -> None:
    host, name = random.choice(holders), f"{NAMESPACE}/{token()}"
    template = host.publish(host.add(count=2, namespace=NAMESPACE, anywhere=True), namespace=NAMESPACE)
    creation = {"name": name, "source": template["id"]}
    request = {"token": token(), "holder": host.id, "presign": True}
    if random.random() < 0.5:
        request["newSandbox"] = creation
    else:
        request["sandbox"] = user.call("CreateSandbox", {"token": token(), **creation})["sandbox"]["id"]
    await_a_loss()
    early = host.pin_early({**request, "earlyHold": True})
    run.note("Held", is_early=early.get("opened", {}).get("provisional", False), is_interim="opened" not in early)
    run.expect(PROMISE, "the head of an early hold", name, template["head"], early["hold"]["layer"])
    time.sleep(random.choice([0, 0, 3]))
    holds = settle_the_open(host, request, early, name)
    delete(user, template["id"])
    delete(user, seen(user, name)["id"])
    others = [hold for hold in holds if hold["hold"]["id"] != early["hold"]["id"]]
    # The decision of an open ends its interim hold, and the open's own hold takes over.
    for hold in others if "opened" in early else []:
        host.release(hold)
    run.rest(random.choice([1, 6]))  # A collector that overlooks a hold needs some time.
    if "opened" in early or others:
        run.expect(PROMISE, "an early hold's chain can be read", name, True, is_readable(early["chain"]))
    for hold in [early, *others]:
        host.release(hold)


def step() -> None:
    try:
        open_early()
    except Refused as refusal:
        run.expect(PROMISE, "a refusal of an early open's own request", str(refusal), None, refusal.reason)


run.loop(24, 0.1, step)
late = run.spawn(run.deliver_late)
run.finish()
late.join()
run.deliver_late()
clear_up(user, NAMESPACE)
for holder in holders:
    holder.return_ticket()
