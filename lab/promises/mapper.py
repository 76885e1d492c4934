"""A process that maps a volume's memory as a VMM does, so that it shares pages with its relatives."""

import mmap
import subprocess
import sys
from pathlib import Path

from client import sha


class Mapper:
    def __init__(self, path: str) -> None:
        command, env = [sys.executable, "-B", __file__, path], {"TIDEMARK_SHARE_MEMORY": "1"}
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env)

    def checksum(self, start: int, end: int) -> str:
        """Returns "" if the process has died."""
        assert self.process.stdin and self.process.stdout
        print(start, end, file=self.process.stdin, flush=True)
        return str(self.process.stdout.readline()).strip()

    def is_sharing(self) -> bool:
        return ".tidemark.base-" in Path(f"/proc/{self.process.pid}/maps").read_text()

    def end(self) -> None:
        self.process.kill()
        self.process.communicate()


def serve(path: str) -> None:
    """After each answer it changes a byte, which no relative may see. It drops that change before the next."""
    with open(path, "rb") as file:
        memory = mmap.mmap(file.fileno(), 0, flags=mmap.MAP_PRIVATE)
    for line in sys.stdin:
        start, end = map(int, line.split())
        memory.madvise(mmap.MADV_DONTNEED)
        print(sha(memory[start:end]), flush=True)
        memory[start] ^= 1


if __name__ == "__main__":
    serve(sys.argv[1])
