"""Measures what a run takes of the machine, by looking at its processes now and then."""

import contextlib
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path


def family_of(pid: int) -> list[int]:
    found = [pid]
    with contextlib.suppress(OSError):  # it may end at any time
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            found += [member for child in children.read_text().split() for member in family_of(int(child))]
    return found


@dataclass
class Cost:
    seconds: float = 0
    core_seconds: float = 0
    memory: int = 0  # the most bytes that its processes had, without mapped files
    disk: int = 0  # the most bytes in its directory

    def __str__(self) -> str:
        cores = self.core_seconds / max(self.seconds, 1)
        return f"{self.seconds / 60:4.1f} min {cores:3.1f} cores {self.memory / 2**30:3.1f} GiB {self.disk / 2**30:3.1f} GiB of disk"

    def look(self, pid: int, directory: Path) -> None:
        ticks = pages = 0
        for member in family_of(pid):
            with contextlib.suppress(OSError):
                times = Path(f"/proc/{member}/stat").read_text().rpartition(")")[2].split()[11:15]  # its own, and its dead children's
                _, resident, shared, *_ = map(int, Path(f"/proc/{member}/statm").read_text().split())
                ticks += sum(map(int, times))
                pages += resident - shared
        self.core_seconds = max(self.core_seconds, ticks / os.sysconf("SC_CLK_TCK"))
        self.memory = max(self.memory, pages * os.sysconf("SC_PAGESIZE"))
        used = subprocess.run(["du", "-sxB1", directory], capture_output=True, text=True).stdout.split()
        self.disk = max(self.disk, int(used[0]) if used else 0)

    def follow(self, process: "subprocess.Popen[bytes]", directory: Path, limit: float) -> int:
        """Returns the exit code of a process, which it kills after some seconds."""
        began = time.monotonic()
        while process.poll() is None:
            self.look(process.pid, directory)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(10)
            self.seconds = time.monotonic() - began
            if self.seconds > limit:
                process.kill()
        return process.returncode
