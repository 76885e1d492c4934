"""The faults. Each is a context manager: the fault begins on entry and is healed on exit."""
import collections
import contextlib
import functools
import signal
import time

import limits
import network
from machine import NotRun

# The victim leads the hottest shard.
Target = collections.namedtuple("Target", "cluster shard victim")


def slow_disk(writes_a_second, target):
    if target.cluster.no_disks:
        raise NotRun(target.cluster.no_disks)
    return limits.slow_disk(target.victim.disk, writes_a_second, target.victim.pids())


def bad_network(target, **how):
    if target.cluster.no_network:
        raise NotRun(target.cluster.no_network)
    return network.disturbed(target.victim, **how)


def starved(share, target):
    """The node gets a share of the CPU time that it has been using."""
    return limits.starved(share * target.victim.cores(), target.victim.pids())


@contextlib.contextmanager
def killed(target):
    target.victim.stop(signal.SIGKILL)
    yield
    target.victim.start()


@contextlib.contextmanager
def frozen(target):
    target.victim.send(signal.SIGSTOP)
    yield
    target.victim.send(signal.SIGCONT)


@contextlib.contextmanager
def rolling_restart(target):
    """Every node is restarted, the victim first, as soon as the one before is ready."""
    for node in sorted(target.cluster.nodes, key=lambda node: node is not target.victim):
        node.stop(signal.SIGTERM)
        node.start()
        node.await_ready()
    yield


@contextlib.contextmanager
def restart_beside_dead(target):
    """The victim is dead, and two seconds later another voter of its shard is killed and started."""
    voters = target.victim.samples[-1].status["Members"][target.shard]["Voters"].values()
    other = next(node for node in target.cluster.nodes if node.url in voters and node is not target.victim)
    with killed(target):
        time.sleep(2)
        other.stop(signal.SIGKILL)
        other.start()
        yield


@contextlib.contextmanager
def all_killed(target):
    nodes = target.cluster.nodes
    for node in nodes:
        node.send(signal.SIGSTOP)  # so that none sees another die
    for node in nodes:
        node.stop(signal.SIGKILL)
    for node in nodes:
        node.start()
    yield


# The goal of a fault is that one column of its row stays under a limit, in milliseconds.
Fault = collections.namedtuple("Fault", "inject column limit")
UNNOTICED = ("p99_from_5s", 50)
FAILOVER = ("slowest_pin", 500)

FAULTS = {
    "none": Fault(contextlib.nullcontext, *UNNOTICED),
    "disk-mild": Fault(functools.partial(slow_disk, 200), *UNNOTICED),
    "disk-severe": Fault(functools.partial(slow_disk, 20), *UNNOTICED),
    "delay-mild": Fault(functools.partial(bad_network, delay_ms=10), *UNNOTICED),
    "delay-severe": Fault(functools.partial(bad_network, delay_ms=100), *UNNOTICED),
    "loss-mild": Fault(functools.partial(bad_network, loss_percent=1), *UNNOTICED),
    "loss-severe": Fault(functools.partial(bad_network, loss_percent=10), *UNNOTICED),
    "cpu-mild": Fault(functools.partial(starved, 0.7), *UNNOTICED),
    "cpu-severe": Fault(functools.partial(starved, 0.2), *UNNOTICED),
    "killed": Fault(killed, *FAILOVER),
    "frozen": Fault(frozen, *FAILOVER),
    "cut-off": Fault(functools.partial(bad_network, loss_percent=100), *FAILOVER),
    "rolling": Fault(rolling_restart, "slowest_pin", 100),
    "beside-dead": Fault(restart_beside_dead, "slowest_pin", 2000),
    "all-killed": Fault(all_killed, *UNNOTICED),
}
