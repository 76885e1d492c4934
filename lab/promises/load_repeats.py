"""Families of snapshots whose files repeat their ancestors' blocks, on a root that is large enough to be spread over prefixes."""
import os
import random
import shutil
import sys
import tempfile
import threading
from client import Agent, Client, Run, digest, now, token
from load_files import SECRET, Commands
from sandbox import Sandbox

run = Run(sys.argv[1], "repeats")
cli, user, agents = Commands(run), Client(run, "user"), [Agent(run, host) for host in run.hosts]
BLOCK = 4096
CHILDREN = 10  # of each root, since those after the eighth go to other shards
Files = dict[str, bytes]


def repetition(sources: list[Files], size: int) -> tuple[int, bytes]:
    """Returns an offset in a file of this size, and blocks for it that some file has or once had. At times a new block follows them."""
    source = random.choice(list(random.choice(sources).values()))
    start = random.randrange(0, len(source), BLOCK)
    blocks = source[start : start + BLOCK * random.choice([1, 3, 20])] + (SECRET + os.urandom(BLOCK))[: random.choice([0, BLOCK])]
    at = random.randrange(0, size, BLOCK)
    return at, bytes(blocks[: size - at])


class RepeatingSandbox(Sandbox):
    def __init__(self, sources: list[Files]) -> None:
        super().__init__(user, "agent, repeated blocks", "files")
        self.sources = sources

    def write(self, one_page: bool = False) -> None:
        if one_page or random.random() < 0.2:
            return super().write(one_page)
        name = random.choice(list(self.files))
        at, new = repetition([random.choice(self.sources), self.files], len(self.files[name]))
        target = "memory.diff" if name == "memory" else name
        done = 0
        while done < len(new):
            done += self.io(target, os.O_WRONLY, lambda fd, done=done: os.pwrite(fd, new[done:], at + done))
        self.files[name][at : at + len(new)] = new


def warm_and_open(box: Sandbox, snapshot: str, files: Files) -> None:
    agent = random.choice(agents)
    if random.random() < 0.7:
        agent.call("WarmSnapshot", {"snapshot": snapshot, "workingSetOnly": random.random() < 0.3})
    box.open(agent, snapshot, files)


class Family:
    def __init__(self) -> None:
        self.line, self.numbering = token(), threading.Lock()
        self.versions: list[Files] = []  # by the label seq
        run.note("Line", line=self.line, keep=0, kind="repeated blocks, squashes")

    def files_of(self, snapshot: dict) -> Files:
        return self.versions[int(snapshot["labels"]["seq"])]

    def push(self, files: Files, *options: str) -> None:
        with self.numbering:
            seq, t0 = len(self.versions), now()
            self.versions.append(files)
        directory = tempfile.mkdtemp(dir=run.path("tmp"))
        for name, data in files.items():
            with open(os.path.join(directory, name), "wb") as f:
                f.write(data)
        run.note("Saving", line=self.line, seq=seq, digests=[digest(files)])
        labels = "--label", "line=" + self.line, "--label", f"seq={seq}"
        if made := cli.do("push", "--namespace", "files", *labels, *options, *[f"{name}={directory}/{name}" for name in files]):
            run.note("Saved", t0, line=self.line, seq=seq, snapshot=made)
        shutil.rmtree(directory)

    def push_child(self, parent: dict) -> None:
        files = dict(self.files_of(parent))
        for name in random.choices(list(files), k=6):
            at, new = repetition(self.versions, len(files[name]))
            files[name] = files[name][:at] + new + files[name][at + len(new) :]
        self.push(files, "--parent", parent["id"])

    def restore(self, snapshot: dict) -> None:
        cli.restore(snapshot["id"])

    def squash(self, snapshot: dict) -> None:
        cli.do("squash", snapshot["id"], hurt=0.1)

    def drop(self, snapshot: dict) -> None:
        run.note("Dropping", line=self.line, seq=int(snapshot["labels"]["seq"]))
        user.attempt("DeleteSnapshot", {"snapshot": snapshot["id"]})

    def resume(self, snapshot: dict) -> None:
        """Runs a sandbox from the snapshot, moves it, and restores one of its checkpoints."""
        box = RepeatingSandbox(self.versions)
        try:
            warm_and_open(box, snapshot["id"], self.files_of(snapshot))
            for _ in range(random.choice([2, 2, 2, 65])):  # the longest cannot do without a merge
                run.going() and box.work()
            box.save()
            box.close()
            warm_and_open(box, *box.saved)
        finally:
            box.close()
        self.restore(random.choice(user.look("files", box.line)))
        box.drop(spare=True)

    def live(self) -> None:
        disk = os.urandom(5 << 20)
        self.push({"disk": disk, "data": disk[BLOCK:100_001], "memory": disk[-1 << 18 :]})
        for thread in [run.spawn(self.push_child, root) for root in user.look("files", self.line) * CHILDREN]:
            thread.join()
        steps = [self.push_child] * 6 + [self.restore] * 5 + [self.squash] * 3 + [self.resume] * 3 + [self.drop] * 12
        for step in random.sample(steps, len(steps)):
            found = sorted(user.look("files", self.line), key=lambda s: int(s["labels"]["seq"]))
            if found and run.going():
                step(found[0] if step == self.drop else random.choice(found[-3:]))
        user.look("files", self.line)


run.loop(4, 0.5, lambda: Family().live())
run.finish()
os._exit(0)  # a read on a fenced host waits for ever
