"""Searches that fork and roll back on their hosts, from captures that need not be durable yet.

Each volume's files are compared with a model at every turn, and its captures are restored in the end."""

import contextlib
import os
import random
import sys
from dataclasses import dataclass

from boxes import Json, clear_up, delete
from client import Agent, Client, PrefixedRun, Refused, RemoteAgent, Run, digest, sha, token
from load_files import Commands
from mapper import Mapper
from sandbox import Lost, Sandbox, life
from templates import Files, new_template, restored

NAMESPACE, FORKS, ROLLBACKS, REMOTE, RELATIVES = "branches", 299, 300, 302, 304
MOST_OPEN = 6

run = Run(sys.argv[1], "branches")
calls = PrefixedRun(sys.argv[1], "branches-calls", "Branch.")
user, cli = Client(calls, "user", key=run.scheduler), Commands(calls)
maps_memory = run.extension == "tracked"  # Under other faults an agent can lose its mount.


@dataclass
class Capture:
    token: str
    volume_id: str
    files: Files
    promise: int = FORKS


class Branch(Sandbox):
    def __init__(self, agent: Agent, life: int, files: Files) -> None:
        super().__init__(Client(run, "user", key=run.scheduler), "agent, branches", NAMESPACE)
        self.agent, self.life, self.start = agent, life, files
        self.name, self.volume_name = f"{NAMESPACE}/{token()}", f"{NAMESPACE}@{token()}"
        self.mapper: Mapper | None = None
        self.captures: list[Capture] = []
        self.repeatable: list[tuple[str, Json]] = []

    def become(self, volume: Json, files: Files) -> None:
        self.volume, self.memory = volume, files["memory"]
        self.files = {name: bytearray(data) for name, data in files.items()}
        if maps_memory:
            self.mapper = Mapper(volume["path"] + "/memory")
            self.compare_mapping()
            run.note("Mapped", is_sharing=self.mapper.is_sharing())
        self.compare()

    def compare_mapping(self, is_whole: bool = False) -> None:
        if self.mapper:
            start = 0 if is_whole else random.randrange(len(self.memory))
            end = len(self.memory) if is_whole else start + (1 << 18)
            run.expect(RELATIVES, "a mapped memory", self.volume_name, sha(self.memory[start:end]), self.mapper.checksum(start, end))

    def unmap(self) -> None:
        if self.mapper:
            self.mapper.end()
            self.mapper = None

    def open_from(self, template: str) -> None:
        request = {"name": self.volume_name, "token": token(), "sandbox": self.name, "source": template}
        grant = self.grant(self.agent, new_sandbox=self.name, source=template, may_roll_back=True)
        self.become(self.agent.call("OpenVolume", {**request, **grant})["volume"], self.start)

    def be_granted(self) -> None:
        """Under grants, a child's sandbox is made by its scheduler."""
        if run.secure:
            box = user.call("CreateSandbox", {"token": token(), "name": self.name})["sandbox"]["id"]
            self.agent.call("ExtendVolume", {"name": self.volume_name, **self.grant(self.agent, sandbox=box, may_roll_back=True)})

    def scribble(self) -> None:
        for _ in range(random.randint(1, 3)):
            self.write()

    def target(self) -> Json:
        return {"name": self.volume_name, "id": self.volume["id"], "token": token()}

    def capture(self, method: str = "CaptureVolume", **more: object) -> Json:
        request: Json = {"checkpoint": {**self.target(), "asIs": True}, **more}
        reply: Json = self.agent.call(method, request)
        files = {name: bytes(data) for name, data in self.files.items()}
        self.captures.append(Capture(request["checkpoint"]["token"], self.volume["id"], files))
        if method == "CaptureVolume":
            self.repeatable.append((method, request))
        return reply

    def fork(self, family: list["Branch"]) -> None:
        earlier = random.choice(self.captures) if self.captures and random.random() < 0.4 else None
        files = earlier.files if earlier else {name: bytes(data) for name, data in self.files.items()}
        children = [Branch(self.agent, self.life, files) for _ in range(random.choice([1, 1, 3]))]
        family += children
        names = [{"name": child.volume_name, "sandbox": child.name} for child in children]
        if earlier:
            request: Json = {"checkpoint": self.target(), "children": names, "capture": earlier.token}
            try:
                reply = self.agent.call("ForkVolume", request)
            except Refused as refusal:
                if refusal.reason != "not_granted":  # The host no longer holds that capture.
                    raise
                request |= {"checkpoint": self.target(), **self.grant(self.agent, snapshot=self.await_durable(earlier)["id"])}
                reply = self.agent.call("ForkVolume", request)
        else:
            reply = self.capture("ForkVolume", children=names)
        self.scribble()
        for child, volume in zip(children, reply["children"], strict=True):
            child.become(volume, files)
            child.be_granted()
        run.note("ForkedOnHost")

    def await_durable(self, capture: Capture) -> Json:
        request = {"name": self.volume_name, "id": capture.volume_id, "token": capture.token}
        snapshot: Json = self.agent.call("AwaitCapture", request)["snapshot"]
        return snapshot

    def roll_back(self) -> None:
        self.compare_mapping(is_whole=True)
        self.unmap()
        request, capture = self.target(), random.choice([None, *self.captures])
        if not capture:
            request["start"] = True
        elif random.random() < 0.3:
            request["snapshot"] = self.await_durable(capture)["id"]
        else:
            request["capture"] = capture.token
        try:
            reply = self.agent.call("RollBackVolume", request)
        except Refused as refusal:
            if refusal.reason != "not_granted" or not capture:
                raise
            request |= {"token": token(), **self.grant(self.agent, snapshot=self.await_durable(capture)["id"])}
            reply = self.agent.call("RollBackVolume", request)
        files = capture.files if capture else self.start
        self.become(reply["volume"], files)
        if "capture" in reply:
            self.captures.append(Capture(request["token"], reply["capture"]["id"], files, ROLLBACKS))
        self.repeatable.append(("RollBackVolume", request))
        run.note("RolledBackOnHost")

    def repeat_a_call(self) -> None:
        """It may be refused by now, but must drop no write."""
        if self.repeatable:
            with contextlib.suppress(Refused):
                self.agent.call(*random.choice(self.repeatable))
        self.compare()

    def try_wrong_passes(self) -> None:
        host = self.agent.host
        other = random.choice([other for other in run.hosts if other != host])
        who, agent = random.choice(
            [
                ("another tenant", RemoteAgent(calls, host, run.stranger)),
                ("a pass for another host", RemoteAgent(calls, host, run.scheduler, other)),
            ]
        )
        requests: dict[str, Json] = {
            "CloseVolume": {"name": self.volume_name, "discard": True},
            "RollBackVolume": {**self.target(), "start": True},
            "ForkVolume": {"checkpoint": {**self.target(), "asIs": True}, "children": [{"name": "other@" + token()}]},
            "ListVolumes": {},
        }
        method, request = random.choice(list(requests.items()))
        is_served = False
        with contextlib.suppress(Refused):
            is_served = bool(agent.call(method, request)) or method != "ListVolumes"
        run.expect(REMOTE, f"{method} serves {who}", self.volume_name, False, is_served)

    def finish(self) -> None:
        """Captures become durable in their order, also once the volume is closed."""
        self.compare_mapping(is_whole=True)
        self.unmap()
        self.compare()
        if random.random() < 0.5:
            self.capture()
            self.agent.call("CloseVolume", {"name": self.volume_name, "id": self.volume["id"]})
        for sequence, capture in enumerate(self.captures, 1):
            snapshot = self.await_durable(capture)
            run.expect(capture.promise, "the sequence of a branch's capture", self.name, sequence, int(snapshot["sequence"]))
            if capture is self.captures[-1] or random.random() < 0.3:
                found = restored(cli, snapshot["id"])
                run.expect(capture.promise, "the files of a branch's capture", snapshot["id"], digest(capture.files), found)
        box = user.attempt("GetSandbox", {"sandbox": self.name})
        if self.captures:
            run.expect(FORKS, "the head of a branch's sandbox", self.name, snapshot["id"], box and box["sandbox"].get("head"))
        self.abandon()
        if box and random.random() < 0.7:  # Its children must outlive it.
            delete(user, box["sandbox"]["id"])

    def abandon(self) -> None:
        self.unmap()
        self.agent.call("CloseVolume", {"name": self.volume_name, "discard": True})


def take_turns(family: list[Branch]) -> None:
    for _ in range(random.choice([5, 30, 120])):  # The longest cannot do without merges.
        if not run.going():
            break
        branch = random.choice(family)
        branch.scribble()
        branch.compare_mapping()
        draw = random.random()
        if draw < 0.5:
            branch.capture()
        elif draw < 0.7:
            branch.fork(family)
        elif draw < 0.9:
            branch.roll_back()
        else:
            if run.remote:
                branch.try_wrong_passes()
            branch.repeat_a_call()
        while len(family) > MOST_OPEN or (len(family) > 1 and random.random() < 0.05):
            end(family)
    while family:
        end(family)


def end(family: list[Branch]) -> None:
    branch = random.choice([family[0], random.choice(family)])
    branch.finish()
    family.remove(branch)


def search() -> None:
    """Only the loss of its host excuses a refusal."""
    template, files = new_template(cli, NAMESPACE, memory=4 << 20 if maps_memory else 1 << 18)
    host = random.choice(run.hosts)
    agent = RemoteAgent(calls, host, run.scheduler) if run.remote else Agent(calls, host)
    root = Branch(agent, life(agent), files)
    family = [root]
    try:
        if root.life % 2 == 0:
            root.open_from(template)
            delete(user, template)
            take_turns(family)
    except Refused as refusal:
        if not (isinstance(refusal, Lost) or root.lost()):
            run.expect(FORKS, "a refusal of a search's own request", str(refusal), None, refusal.reason)
    finally:
        for branch in family:
            branch.abandon()


run.loop(4, 0.2, search)
run.finish()
clear_up(user, NAMESPACE)
os._exit(0)  # A read on a fenced host may never end.
