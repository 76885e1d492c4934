"""Searches from a sandbox, over some hosts: rollout.py NAMESPACE/NAME AGENT_URL..."""

import sys
from concurrent.futures import ThreadPoolExecutor

from tidemark import Cluster, Volume

cluster = Cluster()
best, hosts = sys.argv[1], [cluster.agent(url) for url in sys.argv[2:]]


def attempt(move: int) -> tuple[int, str, Volume]:
    vm = hosts[move % len(hosts)].run(f"{best}.{move}", "debian", source=best)
    return int(vm.ask(f"echo {move} >> /moves; cksum < /moves").split()[0]), f"{best}.{move}", vm


for _ in range(3):
    (score, winner, vm), *losers = sorted(ThreadPoolExecutor(6).map(attempt, range(6)), reverse=True)
    vm.suspend()
    for loser in losers:
        loser[2].close(discard=True)
    cluster.sandboxes.delete_many([cluster.sandboxes.get(name) for _, name, _ in losers])
    best = winner
    print(best, score)
