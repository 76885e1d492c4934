"""Somebody starts copies of all the nodes' disks, on a network of their own that reaches the real bucket, and deletes a snapshot there."""

import signal
import subprocess
from pathlib import Path

from client import now, token
from host import Host
from world import Faults, World, sh

ADDRESS = "198.18.0.41"  # as the store sees all the copies
INSIDE = ["nsenter", "--net=/run/netns/copies"]


class ClusterCopies(Faults):
    OF_NODES = ["copy_beside_the_original", "copy_while_the_original_is_off", "kill", "isolate"]
    OF_REPLICAS = []
    OF_OTHERS = "lose_replies false_404s kill_server upgrade_agent freeze_agent".split()

    @staticmethod
    def prepare(world: World) -> None:
        """The copies have the nodes' addresses on their loopback device, and keep those off the bridge."""
        sh(
            "ip netns add copies && ip link add name to-copies type veth peer name eth0 netns copies &&"
            f"{' '.join(INSIDE)} sh -c 'cd /proc/sys/net/ipv4/conf/eth0 && echo 1 > arp_ignore && echo 2 > arp_announce' &&"
            f"ip link set to-copies master br0 up && ip -n copies addr add {ADDRESS}/24 dev eth0 &&"
            "ip -n copies link set eth0 up && ip -n copies link set lo up"
        )
        for node in world.nodes:
            sh(f"ip -n copies addr add {world.address[node]}/32 dev lo")

    def copy_beside_the_original(self) -> None:
        if self.w.wait_until_well():
            self.run_copies(self.copy_disks())

    def copy_while_the_original_is_off(self) -> None:
        if not self.w.wait_until_well():
            return
        snapshot = self.copy_disks()
        for node in self.w.nodes:
            self.w.kill(node)
        self.run_copies(snapshot)
        for node in self.w.nodes:
            self.w.start(node)

    def copy_disks(self) -> str:
        """Returns a snapshot that the copies have. They lack a later one, whose layer they would take for garbage."""
        host = Host(self.run, token())
        known = host.publish(host.add())
        for node in self.w.nodes:
            self.copy_disk(node)
        host.publish(host.add())
        return str(known["id"])

    def run_copies(self, snapshot: str) -> None:
        t0, path = now(), self.run.path
        for node in self.w.nodes:
            settings = Path(path(node + ".toml")).read_text().replace(f'"{path(node)}"', f'"{path(node + ".old")}"')
            Path(path(f"copy-{node}.toml")).write_text(settings)
            self.w.spawn("copy-" + node, *INSIDE, self.run.binary, "serve", "--config", path(f"copy-{node}.toml"), "--insecure")
        deletion = subprocess.run(
            [*INSIDE, self.run.binary, "rm", snapshot, "--now", "--yes", "--timeout", "25s"],
            capture_output=True,
            text=True,
            env={"TIDEMARK_NODE": ",".join(self.run.urls)},
        )
        for node in self.w.nodes:
            copy = self.w.procs.pop("copy-" + node)  # It may have exited by itself.
            copy.send_signal(signal.SIGKILL)
            copy.wait()
        self.run.note("CopyRan", t0, address=ADDRESS, code=deletion.returncode, text=deletion.stderr[-600:])
