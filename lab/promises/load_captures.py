"""Rollouts on the hosts' agents. Each generation is forked and opened in one call, and captures its steps while it goes on writing.

Every capture is then restored, and must have the files as they were. sandbox_rules.py judges what this notes."""

import contextlib
import os
import random
import sys
from collections.abc import Iterator

from boxes import Json, clear_up, delete, expect
from client import Agent, Client, PrefixedRun, Refused, Run, digest, token
from load_files import Commands
from sandbox import Lost, Sandbox, life
from templates import Files, new_template, restored

NAMESPACE = "steps"

run = Run(sys.argv[1], "captures")
calls = PrefixedRun(sys.argv[1], "captures-calls", "Sandbox.")
user, cli = Client(calls, "user", key=run.scheduler), Commands(calls)
agents = [Agent(calls, host) for host in run.hosts]


class Generation(Sandbox):
    """A sandbox's volume. The usual rules judge its reads."""

    def __init__(self) -> None:
        super().__init__(Client(run, "user", key=run.scheduler), "agent, captures", NAMESPACE)
        self.name = f"{NAMESPACE}/{token()}"

    def fork(self, source: str, files: Files) -> None:
        self.agent = random.choice(agents)
        self.life = life(self.agent)
        if self.life % 2:
            raise Lost("lost")
        request = {"name": "v" + token(), "token": token(), "sandbox": self.name, "source": source}
        self.volume = self.agent.call("OpenVolume", {**request, **self.grant(self.agent, new_sandbox=self.name, source=source)})["volume"]
        calls.note("ForkedAndOpened")
        self.files = {name: bytearray(data) for name, data in files.items()}
        self.memory = files["memory"]
        run.rest(random.choice([0, 0.3]))  # The host may learn of other readers meanwhile.
        self.compare()
        self.agent.call("GetAgentStatus", {})  # It says how much has come from them.

    def step(self) -> tuple[Json, Files]:
        """Returns the request of a capture, and the files that it must have."""
        for _ in range(random.randint(1, 4)):
            self.write()
        request = {"checkpoint": {"name": self.volume["name"], "id": self.volume["id"], "token": token(), "asIs": True}}
        self.agent.call("CaptureVolume", request)
        return request, {name: bytes(data) for name, data in self.files.items()}

    def await_durable(self, request: Json) -> Json:
        asked = {field: request["checkpoint"][field] for field in ("name", "id", "token")}
        snapshot: Json = self.agent.call("AwaitCapture", asked)["snapshot"]
        return snapshot

    def work(self) -> Files:
        """Returns the files of the last capture."""
        steps = [self.step() for _ in range(random.choice([1, 3, 8]))]
        self.write()
        self.agent.call("CaptureVolume", random.choice(steps)[0])  # A repeat captures nothing more.
        self.compare()
        if random.random() < 0.3:  # What is still on its way must then be saved with no volume left to ask.
            steps.append(self.step())
            self.agent.call("CloseVolume", {"name": self.volume["name"], "id": self.volume["id"]})
        for sequence, (request, files) in enumerate(steps, 1):
            snapshot = self.await_durable(request)
            expect(user, "the sequence of a capture", self.name, sequence, int(snapshot["sequence"]))
            if sequence == len(steps) or random.random() < 0.3:
                expect(user, "the files of a capture", snapshot["id"], digest(files), restored(cli, snapshot["id"]))
        return steps[-1][1]


@contextlib.contextmanager
def generation() -> Iterator[Generation]:
    """Only the loss of its host excuses a refusal."""
    box = Generation()
    try:
        yield box
    except Refused as refusal:
        if not (isinstance(refusal, Lost) or box.lost()):
            expect(user, "a refusal of a rollout's own request", str(refusal), None, refusal.reason)
        raise
    finally:
        box.close()


def sibling(source: str, files: Files) -> None:
    with generation() as box:
        box.fork(source, files)
        delete(user, box.volume["sandbox"]["id"])
        box.compare()


def rollout() -> None:
    source, files = new_template(cli, NAMESPACE)
    for _ in range(random.choice([1, 2, 30])):
        if not run.going():
            break
        with generation() as box:
            box.fork(source, files)
            for thread in [run.spawn(sibling, source, files) for _ in range(random.choice([0, 2]))]:
                thread.join()
            delete(user, source)
            source = box.volume["sandbox"]["id"]
            files = box.work()


run.loop(4, 0.2, rollout)
run.finish()
clear_up(user, NAMESPACE)
os._exit(0)  # A read on a fenced host may never end.
