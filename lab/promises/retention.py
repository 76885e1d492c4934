"""Faults that wait for a retention rule, which shows that they do not starve it."""
import time
from client import now, token
from host import Host
from world import Faults


def be_pruned(client):
    """Publishes a chain of three checkpoints under keep-last 2 through the client's nodes, and waits until the first has gone."""
    run, line, parent = client.run, token(), ""
    host = Host(run, token(), urls=client.urls)
    run.note("Line", line=line, keep=2, kind="rule, a fault waits for it")
    for seq in range(3):
        t0, added = now(), host.add(parent, namespace="keep")
        run.note("Saving", t0, line=line, seq=seq)
        made = host.publish(added, namespace="keep", labels={"line": line, "seq": str(seq)})
        run.note("Saved", t0, line=line, seq=seq, snapshot=made["id"])
        parent = made["head"]
    while len(client.look("keep", line)) > 2:
        time.sleep(0.5)


class RuleFaults(Faults):
    """The lasting faults, each of which also lasts until the rule has deleted through the other nodes."""

    OF_NODES = []
    OF_REPLICAS = []
    OF_OTHERS = "kill_server lose_replies late_requests".split()

    def also_outlasting(self):
        return [be_pruned] * self.run.shards
