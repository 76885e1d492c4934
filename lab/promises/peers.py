"""Agents fetch from each other, while they are parted and their caches are damaged. No read may fail or be wrong."""

import contextlib
from pathlib import Path

from world import Faults


class PeerFaults(Faults):
    OF_OTHERS = Faults.OF_OTHERS + ["part_hosts", "damage_cache"] * 6

    def part_hosts(self) -> None:
        others = [host for host in self.run.hosts if host != self.host]
        pairs = [(self.host, other) for other in others]
        self.cut(self.random.choice([pairs, [(b, a) for a, b in pairs], pairs[:1]]), self.time + 4)

    def damage_cache(self) -> None:
        """Flips a bit in every fourth page that has data, so that the host may hand wrong bytes on."""
        for path in Path(self.run.path(self.host, "cache")).rglob("*"):
            with contextlib.suppress(OSError), path.open("r+b") as file:  # It is a directory, or has just been evicted.
                for offset in range(0, min(path.stat().st_size, 1 << 26), 1 << 14):
                    file.seek(offset)
                    if (byte := file.read(1)) not in (b"", b"\0"):
                        file.seek(offset)
                        file.write(bytes([byte[0] ^ 4]))
