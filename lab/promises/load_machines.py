"""VMs that the agents start under QEMU. Each guest counts its questions in its memory, so every answer shows whether a question
was sent twice, a second VM was started, or a checkpoint has resumed at another moment."""

import contextlib
import glob
import json
import random
import sys
import time
from pathlib import Path

from boxes import Json, clear_up
from client import Agent, Client, PrefixedRun, Refused, Run, now, token

PROMISE, NAMESPACE = 306, "machines"
MOST_QUESTIONS = 40  # A later count would be a character that JSON escapes.

# This firmware echoes its console. It turns "ask" into "answer", and each # into the next character after "0".
GUEST = bytes.fromhex("bafd03eca80174fb baf803ec 3c237509fe060010a000100430 3c737502b06e 3c6b750bb073eeb077eeb065eeb072 eeebcf")
JUMP_TO_GUEST = bytes.fromhex("e90d00")

run = Run(sys.argv[1], "machines")
calls = PrefixedRun(sys.argv[1], "machines-calls", "Machine.")
firmware = run.path("firmware")


def list_machine() -> None:
    Path(firmware).write_bytes(GUEST.ljust(0xFFF0, b"\0") + JUMP_TO_GUEST.ljust(16, b"\0"))
    command = "qemu-system-x86_64 -M microvm -accel tcg -nodefaults -display none -serial stdio -drive id=disk,if=none,format=raw,file=disk"
    # The guest polls its console, and would starve the nodes.
    words = ["nice", "-n", "19", *command.split(), "-bios", firmware]
    script = Path(run.path("qemu"))
    script.write_text(f'#!/bin/sh\nexec {" ".join(words)} "$@"\n')
    script.chmod(0o755)
    Path(run.path("machines.toml")).write_text(f'[counter]\nvmm = "qemu"\ncommand = {json.dumps([str(script)])}\n')


def vmms() -> list[bytes]:
    """Returns the command lines of the guests' processes. The run has a PID namespace of its own."""
    lines = []
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            lines.append(Path(path).read_bytes())
    return [line for line in lines if firmware.encode() in line]


class Machine:
    def __init__(self, snapshot: str, counts: set[int]) -> None:
        self.agent, self.name = Agent(calls, random.choice(run.hosts)), "v" + token()
        self.counts = set(counts)  # It has several after a question whose answer was lost.
        self.answered: list[tuple[str, str]] = []
        self.resumes = bool(snapshot)
        request = {"name": self.name, "token": token()}
        if snapshot:
            opened = self.must("OpenVolume", {**request, "snapshot": snapshot})
        else:
            opened = self.must("CreateVolume", {**request, "files": {"memory": 16 << 20, "disk": 1 << 20}})
        self.where = {"name": self.name, "id": opened["volume"]["id"]}

    def expect(self, what: str, expected: object, found: object) -> None:
        run.expect(PROMISE, what, self.name, expected, found)

    def must(self, method: str, request: Json) -> Json:
        try:
            reply: Json = self.agent.call(method, request)
        except Refused as refusal:
            self.expect(f"the refusal of {method}", None, str(refusal))
            raise
        return reply

    def abandon(self, method: str, request: Json) -> None:
        if random.random() < 0.3:
            with contextlib.suppress(Refused):
                self.agent.once(method, request, random.uniform(0.001, 0.1))

    def start(self) -> None:
        request = {**self.where, "machine": "counter"}
        self.abandon("StartVm", request)
        self.expect("whether a start has resumed", self.resumes, self.must("StartVm", request).get("resumed", False))

    def server(self) -> int:
        return int(self.must("GetAgentStatus", {})["serverPid"])

    def answer_to(self, question: str) -> str | None:
        """Returns None if the agent says that the answer is lost."""
        try:
            return str(self.agent.call("AskVm", {**self.where, "token": question, "question": "#"})["answer"])
        except Refused as refusal:
            if "may have acted" not in str(refusal):
                self.expect("the refusal of AskVm", None, str(refusal))
                raise
            return None

    def ask(self) -> None:
        question, server = token(), self.server()
        self.abandon("AskVm", {**self.where, "token": question, "question": "#"})
        answer = self.answer_to(question)
        following = {count + 1 for count in self.counts}
        if answer is None:
            self.expect("an answer is lost under one server", False, self.server() == server)
            self.counts |= following
            return
        count = ord(answer) - ord("0")
        self.expect("the count of a guest's questions", count if count in following else sorted(following), count)
        self.counts = {count}
        self.answered.append((question, answer))

    def ask_again(self) -> None:
        """The next question shows that the guest has not counted this one."""
        if self.answered:
            question, answer = random.choice(self.answered)
            self.expect("the answer to a repeat", answer, self.answer_to(question) or answer)

    def checkpoint(self) -> str:
        request = {**self.where, "token": token(), "namespace": NAMESPACE}
        self.abandon("CheckpointVolume", request)
        return str(self.must("CheckpointVolume", request)["snapshot"]["id"])

    def fork(self) -> None:
        snapshot, counts = self.checkpoint(), set(self.counts)
        self.ask()
        child = Machine(snapshot, counts)
        try:
            child.start()
            child.ask()
        finally:
            child.close()

    def suspend(self) -> str:
        return str(self.must("SuspendVolume", {"checkpoint": {**self.where, "namespace": NAMESPACE}})["snapshot"])

    def stop(self) -> None:
        self.abandon("StopVm", self.where)
        self.must("StopVm", self.where)
        self.expect("the VMMs of a stopped VM", 0, self.processes())
        for method, more in (("StartVm", {"machine": "counter"}), ("AskVm", {"token": token(), "question": "#"})):
            try:
                self.agent.call(method, {**self.where, **more})
                reason = None
            except Refused as refusal:
                reason = refusal.reason
            self.expect(f"{method} after a stop", "not_found", reason)

    def processes(self) -> int:
        return sum(self.name.encode() in line for line in vmms())

    def close(self) -> None:
        self.must("CloseVolume", {**self.where, "discard": True})


def live() -> None:
    """A VM boots, and moves until it has had all its questions."""
    snapshot, counts = "", {0}
    while run.going() and max(counts) < MOST_QUESTIONS - 10:
        vm = Machine(snapshot, counts)
        try:
            vm.start()
            for _ in range(8):
                random.choice([vm.ask, vm.ask, vm.ask, vm.ask, vm.ask_again, vm.ask_again, vm.start, vm.fork])()
                run.rest(random.choice([0, 0.3]))
            vm.ask()
            vm.expect("the VMMs of a running VM", 1, vm.processes())
            if random.random() < 0.5:
                snapshot = vm.suspend()
            else:
                snapshot = vm.checkpoint()
                vm.stop()
            counts = vm.counts
        finally:
            vm.close()


list_machine()
run.loop(3, 0.2, live)
run.finish()
deadline = now() + 30
while vmms() and now() < deadline:
    time.sleep(0.2)
run.expect(PROMISE, "the VMMs that outlive their volumes", NAMESPACE, 0, len(vmms()))
clear_up(Client(calls), NAMESPACE)
