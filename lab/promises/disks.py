"""Real file systems under the nodes, the store and the agents, which fill up, fail and lose power."""
import contextlib
import errno
import fcntl
import os
import signal
import struct
import time
from client import now
from retention import PatientFaults
from world import Faults, send, sh

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL = 0x8004587D, 2


class Disk:
    """An ext4 file system on a loop device. Its image is in the run's own tmpfs, so the device goes when the run ends."""

    def __init__(self, run, name):
        self.path = "/run/disks/" + name  # mounts under /run reach the agents' namespaces too, and so do unmounts
        os.makedirs(self.path)
        sh(f"mkfs.ext4 -q -m 0 -E lazy_itable_init=0 -N 100000 {self.path}.image 4G")
        self.mount()
        os.mkdir(self.path + "/data", 0o700)
        sh(f"sync -f {self.path}")
        os.symlink(self.path + "/data", run.path(name))

    def mount(self):
        sh(f"mount -o loop,discard {self.path}.image {self.path}")

    def fail(self):
        """From now on every call gets EIO, and whatever was not synced never reaches the disk."""
        fd = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(fd, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL))
        os.close(fd)

    def remount(self):
        # A process that is being started holds its parent's descriptors for a moment.
        sh(f"for try in 1 2 3 4 5; do umount {self.path} && exit; sleep 1; done; exit 1")
        # While a dying process keeps the loop device, a new mount would get the file system that has failed.
        sh(f"for try in $(seq 300); do losetup -j {self.path}.image | grep -q . || exit 0; sleep 0.1; done; exit 1")
        self.mount()

    def fill(self):
        """Takes all the room that is free, and returns at once if there is none."""
        fd = os.open(self.path + "/filler", os.O_WRONLY | os.O_CREAT)
        for size in (1 << 30, 1 << 24, 1 << 18, 1 << 12):
            try:
                while True:
                    os.posix_fallocate(fd, os.fstat(fd).st_size, size)
            except OSError as e:
                if e.errno != errno.ENOSPC:
                    raise
        os.close(fd)

    def empty(self):
        os.unlink(self.path + "/filler")


class DiskFaults(Faults):
    """No disk loses what it has synced, so nothing may be lost, and no operator may be needed but to vouch for the callers without tickets."""

    OF_NODES = "kill freeze isolate power_cut power_cut power_cut_two power_cut_all failing_disk failing_disk two_failing_disks full_disk full_disk all_disks_full".split()
    OF_REPLICAS = []
    OF_OTHERS = "store_power_cut store_power_cut failing_store full_store full_agent full_agent full_agent lose_replies late_requests kill_server kill_server upgrade_agent".split()

    @staticmethod
    def prepare(world):
        world.disks = {name: Disk(world.run, name) for name in ["store", *world.nodes, *world.run.hosts]}

    def reboot_from_disk(self, name):
        self.w.disks[name].remount()

    def cut_power(self, names):
        for name in names:
            self.w.procs[name].send_signal(signal.SIGSTOP)
        for name in names:
            self.w.disks[name].fail()
        self.down(names, meanwhile=self.reboot_from_disk)

    def fail_disks(self, names):
        """The processes run on, and get EIO, until their machines are rebooted. They may exit meanwhile."""
        for name in names:
            self.w.disks[name].fail()
        time.sleep(self.time + 1)
        self.down(names, meanwhile=self.reboot_from_disk)

    @contextlib.contextmanager
    def filled(self, names):
        for name in names:
            self.w.disks[name].fill()
        yield
        for name in names:
            self.w.disks[name].empty()

    def fill_disks(self, names):
        with self.filled(names):
            for _ in range(int(self.time * 5) + 10):
                time.sleep(0.2)
                for name in names:
                    self.w.disks[name].fill()

    def power_cut(self):
        self.cut_power([self.node])

    def power_cut_two(self):
        self.cut_power([self.node, self.other])

    def power_cut_all(self):
        self.cut_power(self.w.nodes)

    def failing_disk(self):
        self.fail_disks([self.node])

    def two_failing_disks(self):
        """One node is down, and so lags, when the disks of the other two fail for a while. It must not become the truth."""
        if not self.w.wait_until_well():
            return
        self.w.kill(self.node)
        time.sleep(2)
        for name in [self.other, *self.rest]:
            self.w.disks[name].fail()
        self.w.start(self.node)
        time.sleep(self.time + 3)
        self.down([self.other, *self.rest], meanwhile=self.reboot_from_disk)
        self.w.wait_until_well()

    def full_disk(self):
        if self.w.wait_until_well():
            self.fill_disks([self.node])
            self.w.wait_until_well()

    def all_disks_full(self):
        if self.w.wait_until_well():
            self.fill_disks(self.w.nodes)
            self.w.wait_until_well()

    def store_power_cut(self):
        self.cut_power(["store"])

    def failing_store(self):
        self.fail_disks(["store"])

    def full_store(self):
        self.fill_disks(["store"])

    def full_agent(self):
        self.fill_disks([self.host])


class SyncFaults(PatientFaults, DiskFaults):
    """Only some syncs fail, and the power is cut soon afterwards, so that whatever was confirmed without a sync is lost. Hosts lose power too.

    The program must be tidemark-lab, which reads the share of its syncs that fail from a file beside its configuration."""

    OF_NODES = "kill isolate failing_syncs failing_syncs failing_syncs_everywhere failing_syncs_everywhere power_cut_all".split()
    OF_OTHERS = "failing_syncs_of_store failing_syncs_of_store host_power_cut host_power_cut lose_replies kill_server".split()

    @staticmethod
    def prepare(world):
        DiskFaults.prepare(world)
        PatientFaults.prepare(world)
        set_failing_syncs(world.run, ["store", *world.nodes], 0)

    def fail_syncs(self, names):
        set_failing_syncs(self.run, names, self.random.choice([0.005, 0.05, 0.5, 1]))
        time.sleep(self.time + 1)
        set_failing_syncs(self.run, names, 0)
        time.sleep(self.random.choice([0, 0, 2]))  # a later sync that succeeds proves nothing about the one that failed
        self.cut_power(names)

    def failing_syncs(self):
        if self.w.wait_until_well():
            self.fail_syncs(self.random.choice([[self.node], [self.node, self.other]]))

    def failing_syncs_everywhere(self):
        if self.w.wait_until_well():
            self.fail_syncs(self.w.nodes)

    def failing_syncs_of_store(self):
        self.fail_syncs(["store"])

    def host_power_cut(self):
        def reboot(_):
            pids = self.w.agent_pids(self.host)
            for pid in pids:
                send(pid, signal.SIGSTOP)
            self.w.disks[self.host].fail()
            os.unlink(self.run.path(self.host + ".boot"))
            self.down([self.host], meanwhile=self.reboot_host_from_disk)
            self.agent_answers()

        self.end_life(reboot)

    def reboot_host_from_disk(self, host):
        while pids := self.w.agent_pids(host):
            for pid in pids:
                send(pid, signal.SIGKILL)
            time.sleep(0.1)
        self.reboot_from_disk(host)


def set_failing_syncs(run, names, share):
    for name in names:
        path = run.path(name + ".toml.failing-syncs")
        with open(path + ".new", "w") as f:
            f.write(str(share))
        os.rename(path + ".new", path)
