"""Limits the disk or the CPU of some processes, with a cgroup that lasts as long as the fault."""
import contextlib
import os
import re
import time

from machine import NotRun, read, run, write

ROOT = "/sys/fs/cgroup"
VERSION_2 = os.path.exists(ROOT + "/cgroup.controllers")
PERIOD = 100_000  # microseconds, as in a container


def own_cgroup(controller):
    for line in read("/proc/self/cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        if VERSION_2 and controllers == "":
            return ROOT + path
        if controller in controllers.split(","):
            return f"{ROOT}/{controller}{path}"
    raise NotRun(f"there is no cgroup controller {controller}")


@contextlib.contextmanager
def cgroup(controller, settings, pids):
    """Keeps processes in a new cgroup with these settings, and yields its path."""
    home = own_cgroup(controller)
    # In version 2, a cgroup that has processes cannot have children with limits.
    path = f"{ROOT if VERSION_2 else home}/tidemark-grid-{os.getpid()}"
    with contextlib.ExitStack() as undo:
        try:
            os.mkdir(path)
            undo.callback(remove, path, home)
            for name, value in settings.items():
                write(f"{path}/{name}", value)
            for pid in pids:
                write(path + "/cgroup.procs", pid)
        except OSError as error:
            raise NotRun(f"cannot set up a cgroup: {error}") from error
        yield path


def remove(path, home):
    for pid in read(path + "/cgroup.procs").split():
        with contextlib.suppress(ProcessLookupError):
            write(home + "/cgroup.procs", pid)
    os.rmdir(path)


def make_disk(directory):
    """Mounts a file system of its own on a directory. On a shared one, a throttled
    process would hold up the journal, and with it every other process."""
    image = directory + ".image"
    run("truncate", "--size", "64G", image)
    run("mkfs.ext4", "-q", "-J", "size=64", "-E", "lazy_journal_init=1", image)
    run("mount", "-o", "loop,discard,noinit_itable", image, directory)


def slow_disk(directory, writes_a_second, pids):
    number = os.stat(directory).st_dev
    device = f"{os.major(number)}:{os.minor(number)}"
    if VERSION_2:
        return cgroup("io", {"io.max": f"{device} wiops={writes_a_second}"}, pids)
    return cgroup("blkio", {"blkio.throttle.write_iops_device": f"{device} {writes_a_second}"}, pids)


def check_slow_disk(directory):
    """Raises NotRun unless the limit slows synced writes, which depends on the kernel."""
    writes = 10
    with slow_disk(directory, writes, [os.getpid()]), open(directory + "/check", "wb", buffering=0) as file:
        began = time.time()
        for _ in range(writes):
            file.write(bytes(4096))
            os.fsync(file.fileno())
        took = time.time() - began
    os.remove(file.name)
    if took < 0.5:
        raise NotRun("this kernel does not throttle synced writes")


@contextlib.contextmanager
def starved(cores, pids):
    quota = max(1000, int(cores * PERIOD))
    settings = {"cpu.max": f"{quota} {PERIOD}"} if VERSION_2 else {"cpu.cfs_period_us": PERIOD, "cpu.cfs_quota_us": quota}
    with cgroup("cpu", settings, pids) as path:
        yield
        throttled = int(re.search(r"nr_throttled (\d+)", read(path + "/cpu.stat"))[1])
    if throttled == 0:
        raise NotRun("the node never reached its CPU limit")
