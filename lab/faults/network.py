"""Gives each node a network namespace, and disturbs the packets of one.

The grid's own namespace has the clients and the stores, and routes between the nodes.
All addresses are loopback addresses. So the nodes need no credentials, and the same
configuration works on a machine that allows no namespaces.
"""
import contextlib
import os
import subprocess
import sys

from machine import NotRun, run, spawn, write

HUB = "127.77.0.100"
WIRE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "wire.py")


def address(number):
    return f"127.77.0.{number}"


def ip(words):
    run("ip", *words.split())


def start_loopback():
    ip("link set lo up")


def connect(nodes):
    """Must be called in network and mount namespaces of the grid's own."""
    os.makedirs("/run/netns", exist_ok=True)
    run("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
    for setting in ("ip_forward", "conf/all/route_localnet", "conf/all/accept_local"):
        write("/proc/sys/net/ipv4/" + setting, 1)
    # With early demultiplexing, the kernel would drop TCP for the hub instead of diverting it.
    for setting in ("ip_early_demux", "conf/all/rp_filter", "conf/default/rp_filter", "conf/all/send_redirects"):
        write("/proc/sys/net/ipv4/" + setting, 0)
    for node in nodes:
        ip(f"netns add {node.name}")
        ip(f"link add {node.name} type veth peer name eth0 netns {node.name}")
        run("ip", "netns", "exec", node.name, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet")
        ip(f"-n {node.name} address add {node.address}/32 dev eth0 scope global")
        ip(f"-n {node.name} link set eth0 up")
        ip(f"-n {node.name} link set lo up")
        ip(f"-n {node.name} address del 127.0.0.1/8 dev lo")
        ip(f"-n {node.name} route add {HUB} dev eth0")
        ip(f"-n {node.name} route add default via {HUB} src {node.address}")
        ip(f"link set {node.name} up")
    ip("address del 127.0.0.1/8 dev lo")
    ip(f"address add {HUB}/32 dev lo scope global")
    for node in nodes:
        ip(f"route add {node.address} dev {node.name} src {HUB}")
        node.prefix = ["nsenter", f"--net=/run/netns/{node.name}"]
    # What comes back from the wire goes straight to its destination. The table of local
    # addresses moves behind priority 20, or packets for the hub would never be diverted.
    ip("rule add priority 10 iif wire lookup local")
    ip("rule add priority 11 iif wire lookup main")
    ip("rule add priority 30 lookup local")
    ip("rule del priority 0")


@contextlib.contextmanager
def disturbed(node, delay_ms=0, loss_percent=0):
    """Sends all packets to and from a node through wire.py, since not every kernel has netem."""
    diversions = [f"priority 20 iif {node.name} lookup 20", f"priority 20 to {node.address} lookup 20"]
    wire = spawn([sys.executable, "-B", WIRE, "wire", delay_ms, loss_percent], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with wire, contextlib.ExitStack() as undo:
        if not wire.stdout.readline():
            raise NotRun("cannot open /dev/net/tun")
        ip("link set wire up txqueuelen 10000")
        ip(f"route add default dev wire src {HUB} table 20")
        for rule in diversions:
            ip("rule add " + rule)
            undo.callback(ip, "rule del " + rule)
        yield
        undo.close()
        disturbed_packets = int(wire.communicate()[0])
    if disturbed_packets == 0:
        raise NotRun("no packet was delayed or lost")
