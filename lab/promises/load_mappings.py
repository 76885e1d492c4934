"""Sandboxes that write to their disks through shared mappings, with no `msync`, and to their other files with `write`."""
import os
import random
import subprocess
import sys
from client import Agent, Client, Run, now
from load_files import Commands, scribble
from sandbox import Sandbox

run = Run(sys.argv[1], "mappings")
user, cli = Client(run, "user", key=run.scheduler), Commands(run)

# A page fault would stop every thread of a Python process, so each mapping has a process of its own.
MAPPER = """
import mmap
import os
import sys
mapping = None
while mapping is None:
    try:
        mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0, mmap.MAP_SHARED)
    except ConnectionAbortedError as e:
        print(e, flush=True)
print("mapped", flush=True)
for line in sys.stdin:
    at, data = line.split()
    data = bytes.fromhex(data)
    mapping[int(at):int(at) + len(data)] = data
    print("stored", flush=True)
"""


class Died(Exception):
    """A store into the mapping has killed its process."""


class MappingSandbox(Sandbox):
    def map(self):
        self.path = os.path.join(self.volume["path"], "disk")
        run.note("Mapping", volume=self.volume["name"])
        t0 = now()
        self.mapper = subprocess.Popen([sys.executable, "-c", MAPPER, self.path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        while (answer := self.mapper.stdout.readline().strip()) not in ("mapped", ""):  # `only_time` judges each try that was aborted
            run.note("FileError", t0, host=self.agent.host, path=self.path, text=answer)

    def unmap(self):
        self.mapper.communicate()

    def write(self, one_page=False):
        if random.random() < 0.4:
            return super().write(one_page)
        t0, (at, new) = now(), scribble(self.files["disk"])
        if one_page:
            new = new[:1]  # a longer store is not atomic, so a checkpoint could rightly have a part of it
        print(at, new.hex(), file=self.mapper.stdin, flush=True)
        if not self.mapper.stdout.readline():
            run.note("FileError", t0, host=self.agent.host, path=self.path, text=f"a store into a mapping: exit code {self.mapper.wait()}")
            raise Died()
        self.files["disk"][at : at + len(new)] = new


def live():
    box = MappingSandbox(user, "agent, a shared mapping", "vols")
    box.open(Agent(run, random.choice(run.hosts)))
    box.map()
    try:
        for _ in range(30):
            if not run.going():
                break
            last = box.tokens[-1:]
            box.work()
            if box.tokens[-1:] != last:
                cli.restore(box.tokens[-1][1])
            run.rest(0.3)
    except Died:
        pass
    finally:
        box.unmap()
        box.close()
    box.drop(spare=True)


run.loop(4, 0.2, live)
run.finish()
os._exit(0)
