"""A shard moves, and then the nodes that had it come back with their disks from before the move. It takes six nodes."""
import time
from client import now
from world import Faults


class MoveFaults(Faults):
    """Some replica of each shard keeps every confirmed write, so nothing may be lost."""

    OF_NODES = "all_have_left two_have_left one_has_left kill".split()
    OF_REPLICAS = []
    OF_OTHERS = "lose_replies late_requests false_404s freeze_store kill_server freeze_agent".split()

    def replicas(self):
        """Returns the shards of which each node has a replica."""
        while not (status := self.w.status()) or "nodes" not in status:
            time.sleep(0.5)
        return {self.w.node_at(n["url"]): {r.get("shard", 0) for r in n.get("replicas", [])} for n in status["nodes"]}

    def set_duty(self, nodes, duty):
        for node in nodes:
            self.w.admin.call("SetNodeDuty", {"node": self.run.urls[self.w.nodes.index(node)], "duty": duty})

    def drain_all(self, nodes, limit=180):
        t0 = now()
        self.set_duty(nodes, "DUTY_DRAINING")
        while (waiting := any(map(self.replicas().get, nodes))) and now() < t0 + limit:
            time.sleep(0.5)
        self.w.waited(t0, f"{nodes} to be drained", not waiting)

    def former_nodes_return(self, leaving):
        """Some of a shard's nodes are drained. Then all of them get their old disks, and for a while reach only each other."""
        if not self.w.wait_until_well():
            return
        shard = self.random.randrange(self.run.shards)
        former = [node for node, shards in self.replicas().items() if shard in shards]
        self.random.shuffle(former)
        former = former[: self.run.replicas]
        for node in former:
            self.copy_disk(node)
        self.drain_all(former[:leaving])
        if not self.w.wait_until_well():
            return
        time.sleep(self.time)
        self.run.note("Moved", shard=shard, former=former, drained=former[:leaving])
        apart = [pair for a in former for b in self.w.nodes if b not in former for pair in ((a, b), (b, a))]
        for node in former[:-1]:
            self.w.kill(node)
        for number in range(self.run.shards):
            self.w.admin.call("GetCollector", {"shard": number})  # a commit without those, so a node that stays has all before it
        self.w.kill(former[-1])
        self.w.cut(apart)
        for node in former:
            self.swap_disk(node, old=True)
            self.w.start(node)
        time.sleep(15)
        self.w.cut(apart, on=False)
        time.sleep(10)
        if self.w.wait_until_well():
            self.set_duty(former[:leaving], "DUTY_IN_SERVICE")

    def all_have_left(self):
        self.former_nodes_return(3)

    def two_have_left(self):
        self.former_nodes_return(2)

    def one_has_left(self):
        self.former_nodes_return(1)
