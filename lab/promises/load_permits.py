"""A host asks the run's agents for a layer that they have read, with the right permit and with wrong ones."""

import base64
import os
import random
import socket
import ssl
import struct
import sys

from boxes import Json, clear_up
from client import Agent, Client, PrefixedRun, Run, transfer
from host import Host
from load_files import Commands
from sandbox import Sandbox
from templates import Files, new_template

NAMESPACE, PROMISE = "permits", 295
ADDRESS = "198.18.0.1:7410"  # Nothing listens there, so the agents also meet a dead peer.
LENGTH = 4096
RELAYED, OK, ALIVE = 3, 0, 1  # See internal/agent/peers/wire.go.

run = Run(sys.argv[1], "permits")
calls = PrefixedRun(sys.argv[1], "permits-calls", "Permits.")
user, cli = Client(calls, "user", key=run.scheduler), Commands(calls)
reader = Host(calls, "reader", "host")


def tls_of(credential: str) -> ssl.SSLContext:
    tls = ssl.create_default_context()
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE  # A host's certificate names no address, and is made for clients.
    tls.load_cert_chain(run.path("certs", credential + ".pem"))
    return tls


contexts = {credential: tls_of(credential) for credential in ("api", "host1", "admin")}


def fetch(host: str, layer: Json, permit: bytes, credential: str = "api") -> bytes | None:
    address, name = (f"198.18.0.{31 + run.hosts.index(host)}", 7410), layer["id"].encode()
    try:
        with contexts[credential].wrap_socket(socket.create_connection(address, 2)) as peer, peer.makefile("rb") as answers:
            peer.sendall(struct.pack(">BIQIBH", RELAYED, 1, 0, LENGTH, len(name), len(permit)) + name + permit)
            status = ALIVE
            while status == ALIVE:
                status, _ = struct.unpack(">BI", answers.read(5))
            return answers.read(LENGTH) if status == OK else None
    except (OSError, struct.error):
        return None


def request_for(pinned: Json, layer: Json) -> Json:
    return {"hold": pinned["hold"]["id"], "proof": pinned["renewal"]["proof"], "layers": [layer["id"]], "address": ADDRESS}


def permit_for(pinned: Json, layer: Json) -> bytes:
    return base64.b64decode(reader.c.call("FindPeers", request_for(pinned, layer))["permit"])


def largest(pinned: Json) -> Json:
    layer: Json = max(pinned["chain"], key=lambda layer: int(layer["spec"]["size"]))
    return layer


def ask(host: str, files: Files, pinned: Json, other: Json) -> None:
    layer = largest(pinned)
    permit = permit_for(pinned, layer)
    if data := fetch(host, layer, permit):
        stored = transfer("GET", (layer["transfer"].get("parts") or [layer["transfer"]])[0])[1][:LENGTH]
        run.note("PeerServed", as_stored=data == stored)  # Its cache may be damaged, so this is no promise.
        is_clear = any(data[-32:] in file for file in files.values())
        run.expect(PROMISE, "a peer gives a guest's bytes in the clear", layer["id"], False, is_clear)
    at = random.randrange(len(permit))
    for what, wrong, credential in (
        ("no permit", b"", "api"),
        ("a permit for another layer", permit_for(other, largest(other)), "api"),
        ("a damaged permit", permit[:at] + bytes([permit[at] ^ 4]) + permit[at + 1 :], "api"),
        ("another host's permit", permit, "host1"),
        ("no host's certificate", permit, "admin"),
    ):
        run.expect(PROMISE, "a peer serves a caller with " + what, layer["id"], False, fetch(host, layer, wrong, credential) is not None)
    for what, client, request in (
        ("a layer of another chain", reader.c, request_for(other, layer)),
        ("another hold's proof", reader.c, {**request_for(pinned, layer), "proof": other["renewal"]["proof"]}),
        ("another host's hold", Client(calls, "host", "host1"), request_for(pinned, layer)),
    ):
        run.expect(PROMISE, "a node gives a permit for " + what, layer["id"], False, client.attempt("FindPeers", request) is not None)


def visit(other: str) -> None:
    snapshot, files = new_template(cli, NAMESPACE)
    box = Sandbox(Client(run, "user", key=run.scheduler), "agent, permits", NAMESPACE)
    holds = [reader.pin(snapshot), reader.pin(other)]
    try:
        box.open(Agent(calls, random.choice(run.hosts)), snapshot, files)
        for _ in range(3):
            ask(box.agent.host, files, *holds)
            run.rest(1)
    finally:
        box.close()
        for hold in holds:
            reader.release(hold)
        user.call("DeleteSnapshot", {"snapshot": snapshot})


run.loop(2, 0.5, visit, new_template(cli, NAMESPACE)[0])
run.finish()
calls.deliver_late()
clear_up(user, NAMESPACE)
os._exit(0)  # A read on a fenced host may never end.
