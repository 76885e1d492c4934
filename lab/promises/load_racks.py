"""Racks of hosts, which are fenced with one call or command while they work. Some of those fences must fence nobody."""

import random
import sys
import threading
import time
from typing import Any

from client import Client, Refused, Run, now, token
from host import Host
from load_files import Commands

run = Run(sys.argv[1], "racks")
admin, cli = Client(run, mischief=True), Commands(run)
templates: dict[str, str] = {}  # a snapshot on each shard that has been met


class Rack:
    def __init__(self) -> None:
        names = [token() for _ in range(random.choice([2, 5, 12]))]
        self.names = [f"{name}/{run.name}" for name in names]
        self.hosts = [Host(run, name) for name in names]
        self.request = {"holders": [host.id for host in self.hosts], "reason": "promise-check"}
        made = self.hosts[0].publish(self.hosts[0].add(namespace="probe"), namespace="probe")["id"]
        self.holds = [host.pin(made) for host in self.hosts]
        if templates.setdefault(made.split("-")[0], made) != made:  # from now on only this rack keeps it
            admin.call("DeleteSnapshot", {"snapshot": made})

    def pin_everywhere(self) -> None:
        pins = [run.spawn(host.pin, snapshot) for snapshot in list(templates.values()) for host in random.sample(self.hosts, 2)]
        for pin in pins:
            pin.join()

    def show_life(self) -> None:
        run.rest(2)
        self.pin_everywhere()
        for host, hold in zip(self.hosts, self.holds, strict=True):
            run.spawn(host.read, hold).join()

    def command(self, *more_names: str, **marks: Any) -> bool:
        """Runs `fence --hosts`, and records it as the call that it stands for."""
        t0 = now()
        process = cli.start("fence", "--hosts", *self.names, *more_names, "--reason", "promise-check", "--even-if-alive", "--yes")
        process.hurt = bool(marks)  # it is meant to fail
        is_done = cli.wait(process) is not None
        answer: dict[str, Any] = {"ok": {}} if is_done else {"err": "unavailable"}
        run.note("FenceHosts", t0, who="admin", node="any", req=self.request, **answer, **marks)
        return is_done

    def misspell_a_name(self) -> None:
        self.command("no-such-host", must_fail="a host of its rack is unknown")

    def overlook_a_living_host(self) -> None:
        """A fault may hide its heartbeats, so this fence can succeed."""
        living, is_over = random.choice(self.hosts), threading.Event()

        def beat() -> None:
            while not is_over.wait(0.3):
                living.c.call("Heartbeat", {"holder": living.id})

        living.c.call("Heartbeat", {"holder": living.id})
        run.spawn(beat)
        alone = {"holder": living.id, "reason": "promise-check"}
        method, request = random.choice([("FenceHosts", self.request)] * 2 + [("FenceHost", alone)])
        request = {**request, **random.choice([{}, {"token": token()}])}
        try:
            admin.call(method, request, again=False)
        except Refused as refusal:
            is_over.set()
            if refusal.reason == "holder_alive":
                run.rest(8)  # By then the host counts as silent.
                admin.attempt(method, request, again=False, must_fail="an earlier try of this fence was refused")
        is_over.set()

    def fence(self) -> None:
        working = run.spawn(self.pin_everywhere)
        time.sleep(random.random() * 0.05)
        if random.random() < 0.7 or not self.command():
            admin.call("FenceHosts", {**self.request, "evenIfAlive": True})
        self.pin_everywhere()
        working.join()

    def live(self) -> None:
        try:
            random.choice([self.misspell_a_name, self.overlook_a_living_host])()
            self.show_life()
        finally:
            self.fence()
        run.later(random.uniform(10, 90), self.pin_everywhere)  # by then there may be new shards and leaders


run.threads.append(run.spawn(run.deliver_late))
run.loop(6, 1, lambda: Rack().live())
run.finish()
run.deliver_late()
