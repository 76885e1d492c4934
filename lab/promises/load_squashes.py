"""Users who name their snapshots and squash them again and again, and look for them after each recovery."""
import os
import random
import shutil
import sys
import tempfile
import time
from client import Client, Run, digest, now, token
from load_files import Commands, scribble

run = Run(sys.argv[1], "squashes")
cli, user = Commands(run), Client(run, "user", key=run.scheduler)
VERSIONS = 3  # how many each user keeps


def over():
    return os.path.exists(run.path("calm"))


def recoveries():
    path = run.path("recoveries")
    return os.path.getsize(path) if os.path.exists(path) else 0


class Line:
    """One user's versions. Each has a name that only squashes move, except that the user moves `latest` too."""

    def __init__(self):
        self.line, self.seq, self.versions = token(), 0, []
        self.files = {"disk": bytearray(os.urandom(100_000))}
        self.directory = tempfile.mkdtemp(dir=run.path("tmp"))
        run.note("Line", line=self.line, keep=0, kind="squashes through recoveries")

    def name(self, tag):
        return f"files/{self.line}:{tag}"

    def push(self, *options):
        at, new = scribble(self.files["disk"])
        self.files["disk"][at : at + len(new)] = new
        with open(self.directory + "/disk", "wb") as f:
            f.write(self.files["disk"])
        return cli.do("push", "--namespace", "files", *options, f"disk={self.directory}/disk")

    def set_name(self, tag, snapshot):
        t0 = now()
        run.note("Naming", name=self.name(tag), seq=self.seq)
        if cli.do("name", "set", self.name(tag), snapshot) is not None:
            run.note("Named", t0, name=self.name(tag), seq=self.seq)

    def save(self):
        self.seq += 1
        base, t0 = self.push(), now()
        if not base:
            return
        made = self.push("--parent", base, "--label", "line=" + self.line, "--label", f"seq={self.seq}")
        run.note("Saving", t0, line=self.line, seq=self.seq, digests=[digest(self.files)])
        if made:
            run.note("Saved", t0, line=self.line, seq=self.seq, snapshot=made)
            self.versions.append(self.seq)
            self.set_name(self.seq, made)
            self.set_name("latest", made)
        user.attempt("DeleteSnapshot", {"snapshot": base})

    def snapshots_of(self, seq):
        return user.listing("ListSnapshots", "snapshots", namespace="files", labels={"line": self.line, "seq": str(seq)})

    def squash(self):
        found = self.snapshots_of(random.choice(self.versions))
        if found:
            cli.do("squash", random.choice(found)["id"], hurt=0.05)

    def drop_oldest(self):
        seq = self.versions.pop(0)
        run.note("Dropping", line=self.line, seq=seq)
        for snapshot in self.snapshots_of(seq):
            cli.do("rm", "--now", "--named", "--yes", snapshot["id"])

    def follow(self, tag):
        """Restores a name. Only exit code 3 says that it is gone, and `only_time` judges any other."""
        directory, t0 = tempfile.mkdtemp(dir=run.path("tmp")), now()
        command = cli.start("restore", self.name(tag), directory)
        cli.wait(command)
        if command.returncode in (0, 3):
            got = None if command.returncode else digest({"disk": open(directory + "/disk", "rb").read()})
            run.note("Followed", t0, line=self.line, name=self.name(tag), digest=got)
        shutil.rmtree(directory)

    def look(self):
        user.look("files", self.line)
        for tag in [*self.versions, "latest"]:
            self.follow(tag)

    def live(self):
        looked = 0
        while not over():
            if looked < recoveries():
                looked = recoveries()
                self.look()
            if not self.versions or random.random() < 0.05:
                self.save()
            else:
                self.squash()
            if len(self.versions) > VERSIONS:
                self.drop_oldest()
            if random.random() < 0.02:
                self.look()
            time.sleep(0.1)
        self.look()


run.threads += [run.spawn(Line().live) for _ in range(5)]
run.finish()
