"""A TUN device that gives its packets back late, and loses some.

    wire.py DEVICE DELAY_MS LOSS_PERCENT

It prints a line when the device exists. When its input ends, it delivers what it still
has, and prints how many packets it delayed or lost.
"""
import collections
import fcntl
import os
import random
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000


def carry(tun, delay, loss):
    waiting = collections.deque()  # of the time that a packet is due, and the packet
    sources = [tun, sys.stdin]
    disturbed = 0
    while sources or waiting:
        timeout = max(0, waiting[0][0] - time.monotonic()) if waiting else None
        ready = select.select(sources, [], [], timeout)[0]
        if tun in ready:
            packet = os.read(tun, 65536)
            lost = random.random() < loss
            if lost or delay > 0:
                disturbed += 1
            if not lost:
                waiting.append((time.monotonic() + delay, packet))
        elif ready:
            sources = []
        while waiting and waiting[0][0] <= time.monotonic():
            os.write(tun, waiting.popleft()[1])
    return disturbed


def main():
    device, delay_ms, loss_percent = sys.argv[1:]
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", device.encode(), IFF_TUN | IFF_NO_PI))
    print("ready", flush=True)
    print(carry(tun, float(delay_ms) / 1000, float(loss_percent) / 100))


main()
