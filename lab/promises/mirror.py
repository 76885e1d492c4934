"""Two processes keep a mirror through the faults. In the end the first site is destroyed in a rush, and the mirror is promoted."""

import math
import random
import re
import shutil
import signal
import threading
import time
from datetime import datetime
from pathlib import Path

from boxes import Json, delete_all
from client import STORES, Agent, Client, PrefixedRun, digest, now, token
from load_files import Commands
from rush import Rush
from sandbox import Sandbox, life
from templates import new_template, restored
from world import Faults, send

PROMISE, NAMESPACE = 301, "mirrored"
COPIERS = ["mirror1", "mirror2"]
MARGIN = 2  # seconds by which the shards' times may differ


class Writer(Sandbox):
    """A sandbox that is saved again and again, until its site is lost."""

    def __init__(self, run: PrefixedRun, host: str, template: str, files: dict[str, bytes]) -> None:
        super().__init__(Client(run), "agent, mirrored", NAMESPACE)
        self.agent, self.name = Agent(run, host), f"{NAMESPACE}/{token()}"
        self.life = life(self.agent)
        request = {"name": "v" + token(), "token": token(), "sandbox": self.name, "source": template}
        request |= self.grant(self.agent, new_sandbox=self.name, source=template)
        self.volume = self.agent.call("OpenVolume", request)["volume"]
        self.files = {name: bytearray(data) for name, data in files.items()}
        self.digests: list[str] = []  # by sequence, with that of the checkpoint that is under way
        self.acknowledged: list[float] = []

    def save_until(self, halted: threading.Event) -> None:
        while not halted.is_set():
            self.write()
            self.digests.append(digest(self.files))
            self.agent.once("CheckpointVolume", {"name": self.volume["name"], "token": token(), "asIs": True}, 10)
            self.acknowledged.append(time.time())
            time.sleep(random.uniform(0, 0.3))

    def check(self, as_of: float) -> None:
        box: Json = (self.user.attempt("GetSandbox", {"sandbox": self.name}) or {}).get("sandbox", {})
        sequence, due = int(box.get("sequence", 0)), sum(t < as_of for t in self.acknowledged)
        self.run.expect(PROMISE, "the checkpoints that a mirror lacks", self.name, 0, max(0, due - sequence))
        if sequence:
            found = restored(Commands(self.run), box["head"])
            self.run.expect(PROMISE, "the files of a sandbox in a mirror", self.name, self.digests[sequence - 1], found)
            self.run.note("SandboxRestored", sequence=sequence, due=due)


def in_second_bucket(settings: str) -> str:
    return settings.replace(f'bucket = "{STORES["store"][0]}"', f'bucket = "{STORES["store2"][0]}"')


class Mirror(Faults):
    OF_OTHERS = Faults.OF_OTHERS + ["kill_copier", "kill_copiers", "freeze_copier", "kill_second_store"] * 3

    def storm(self, kinds: list[str]) -> None:
        if self.series == "others":
            self.start_mirroring()
        super().storm(kinds)

    def start_mirroring(self) -> None:
        store, node = (Path(self.run.path(name)).read_text() for name in ("store.toml", "node1.toml"))
        port, second_port = (f":{port}" for _, port in STORES.values())
        second = in_second_bucket(store).replace(port, second_port).replace(self.run.path("store"), self.run.path("store2"))
        Path(self.run.path("store2.toml")).write_text(second)
        table = node.partition("[[store]]")[2].partition("[collector]")[0]
        Path(self.run.path("mirror.toml")).write_text(f'every = "2s"\n[[from]]{table}[[to]]{in_second_bucket(table)}')
        for name in ["store2", *COPIERS]:
            self.start(name)

    def start(self, name: str) -> None:
        if name == "store2":
            self.w.spawn(name, self.run.binary, "store", "--config", self.run.path("store2.toml"))
        else:
            nodes = {"TIDEMARK_NODE": ",".join(self.run.urls)}
            credential = ["--credential", self.run.path("certs", "mirror.pem")] * self.run.secure
            self.w.spawn(name, self.run.binary, "mirror", "--config", self.run.path("mirror.toml"), *credential, env=nodes)

    def kill_and_start(self, *names: str) -> None:
        for name in names:
            self.w.kill(name)
        time.sleep(self.time)
        for name in names:
            self.start(name)

    def kill_copier(self) -> None:
        self.kill_and_start(self.random.choice(COPIERS))

    def kill_copiers(self) -> None:
        self.kill_and_start(*COPIERS)

    def kill_second_store(self) -> None:
        self.kill_and_start("store2")

    def freeze_copier(self) -> None:
        self.frozen([self.w.procs[self.random.choice(COPIERS)].pid], self.time + 5)

    def shown_time(self) -> float:
        mirrors = self.w.admin.call("GetCollector", {"shard": 0}).get("mirrors", [{}])
        return int(mirrors[0].get("wholeUnixMs", 0)) / 1000

    def await_whole(self) -> None:
        t0, wanted = now(), time.time()
        while self.shown_time() < wanted and now() < t0 + 120:
            time.sleep(0.2)
        self.w.waited(t0, "the mirror to have a new whole time", self.shown_time() >= wanted)

    def destroy_first_site(self) -> None:
        for name in [*self.w.nodes, "store"]:
            self.w.procs[name].send_signal(signal.SIGSTOP)
        for name in [*self.w.nodes, "store"]:
            self.w.kill(name)
            shutil.rmtree(self.run.path(name))
        self.w.stores = ["store2"]
        for node in self.w.nodes:
            settings = Path(self.run.path(node + ".toml"))
            settings.write_text(in_second_bucket(settings.read_text()))

    def promote(self) -> float:
        """Returns the time to which the repository has gone back. The nodes are in a loop of restarts, as the guide allows."""
        is_over = threading.Event()

        def keep_nodes_running() -> None:
            while not is_over.wait(1):
                for node in self.w.nodes:
                    if node not in self.w.procs or self.w.procs[node].poll() is not None:
                        self.w.start(node)

        restarting = self.run.spawn(keep_nodes_running)
        settings = "--config", self.run.path("node1.toml"), "--work", self.run.path("tmp")
        self.w.operator.insist("mirror", "drill", "--read", *settings, limit=0, remote=False)
        said = self.w.operator.insist("mirror", "promote", "--yes", *settings, remote=False).stdout
        is_over.set()
        restarting.join()
        for name in COPIERS:
            self.w.procs.pop(name).kill()
        Path(self.run.path("promoted")).touch()
        stated = re.search(r"back to (\d\S+Z)", said)
        return datetime.fromisoformat(stated[1]).timestamp() if stated else math.inf

    def finish(self) -> None:
        self.await_whole()
        calls, operator = PrefixedRun(self.run.dir, "mirrored", "Mirror."), self.w.operator
        template = new_template(Commands(calls), NAMESPACE)
        writers = [Writer(calls, host, *template) for host in self.run.hosts]
        rush = Rush(self.run, PROMISE)
        for writer in writers:
            self.run.spawn(writer.save_until, rush.halted)
        deadline = now() + 30  # A whole time from before the first checkpoints would leave nothing to check.
        while not all(writer.acknowledged for writer in writers) and now() < deadline:
            time.sleep(0.1)
        self.await_whole()
        self.w.kill(COPIERS[0])
        self.start(COPIERS[0])
        time.sleep(self.random.uniform(0, 5))
        shown = self.shown_time()
        with self.w.alarms_expected():
            self.destroy_first_site()
            rush.halt()
            for host in self.run.hosts:  # They are lost with their site.
                self.lose_host(host)
            as_of = self.promote()
            self.run.note("Promoted", lost_seconds=time.time() - as_of)
            self.run.expect(PROMISE, "a mirror goes back beyond the time that it has shown", f"{as_of} {shown}", False, as_of < shown)
            operator.insist("fsck", "--timeout", "3m", codes=(0, 5))
            for writer in writers:
                writer.check(as_of)
            for holder in self.w.admin.listing("ListHolders", "holders", pageSize=1000):
                if holder["host"] in self.run.hosts:
                    self.w.admin.call("FenceHost", {"holder": holder["id"], "reason": "promise-check", "evenIfAlive": True})
            operator.insist("gc", "accept-loss", "--yes")
            operator.insist("gc", "resume", "--restored", "--yes")
        rush.check(as_of, MARGIN)
        delete_all(Client(calls), NAMESPACE)

    def lose_host(self, host: str) -> None:
        pids = self.w.agent_pids(host)
        self.w.kill(host)
        for pid in pids:
            send(pid, signal.SIGKILL)
