"""Losses that need an operator and cost nothing that was confirmed: objects that the store loses for a while, and two disks of three."""
import time
from client import Client, now, token
from host import Host
from load_files import Commands
from world import Faults


class LossFaults(Faults):
    OF_NODES = "kill freeze lost_under_rule lost_under_rule lost_under_prune lost_under_prune two_lost_disks".split()
    OF_REPLICAS = []

    def two_lost_disks(self):
        """The third disk has every commit, but no node can know that. So nothing may be answered until the recovery."""
        if not self.w.wait_until_well():
            return
        self.w.kill(self.node)
        for shard in range(self.run.shards):
            self.w.admin.call("GetCollector", {"shard": shard})  # a commit without the first node, so the third has all before it
        self.w.kill(self.other)
        self.w.start_without_disks([self.node, self.other])
        self.w.operator.recover()
        self.w.operator.insist("fsck", "--timeout", "3m")
        self.w.wait_until_well()

    def lost_under_rule(self):
        self.lose_newest("keep", lambda line: time.sleep(5))

    def lost_under_prune(self):
        def prune(line):
            command = Commands(self.run).start(
                "prune", "--namespace", "files", "--label", "line=" + line, "--keep-last", "2", "--yes", "--now", "--timeout", "10s"
            )
            command.communicate()  # it may refuse, or delete nothing

        self.lose_newest("files", prune)

    def lose_newest(self, namespace, delete):
        """Of four checkpoints under keep-last 2, the store loses the newer two after they were sealed. The older two must stay."""
        if not self.w.wait_until_well():
            return
        host, user, line = Host(self.run, token()), Client(self.run), token()
        answer = self.random.choice(["404", "500"])
        self.run.note(
            "Line", line=line, keep=2, kind=f"{'rule' if namespace == 'keep' else 'prune'}, the store answers {answer} for the newest"
        )

        def publish(added, seq):
            request = host.publish_request(added["hold"]["layer"], namespace=namespace, labels={"line": line, "seq": str(seq)})
            return host.c.attempt("Publish", request)

        for seq in (0, 1):
            t0, added = now(), host.add(namespace=namespace)
            self.run.note("Saving", t0, line=line, seq=seq)
            self.run.note("Saved", t0, line=line, seq=seq, snapshot=publish(added, seq)["snapshot"]["id"])
            host.release(added)
            time.sleep(0.5)

        # The newer two share a root, which is what the store loses.
        root = host.add(namespace=namespace)
        publishing = []
        for seq in (2, 3):
            added = host.add(root["hold"]["layer"], namespace=namespace)
            host.c.call("Seal", {"layer": added["hold"]["layer"]})
            publishing.append((added, seq))
        with self.w.alarms_expected():
            self.w.gateway(f"{answer} {root['layers'][0]['key']}", "lost")
            time.sleep(0.3)
            calls = []
            for added, seq in publishing:
                calls.append(self.run.spawn(publish, added, seq))
                calls[-1].join(5)  # a publish may wait for its layers
            delete(line)
            user.look(namespace, line)
            self.run.note("FsckOfALoss", code=self.w.operator.command("fsck", "--sample", "all", "--timeout", "20s").returncode)
            self.random.choice([self.kill, self.w.operator.dismiss_alarms])()  # either makes a leader forget what it has seen
            delete(line)
            user.look(namespace, line)

            self.run.note("Dropping", line=line)
            self.w.gateway("", "lost")
            for call in calls:
                call.join()
            self.w.operator.insist("fsck", "--sample", "all", "--timeout", "3m")  # the finding clears once the object is back
            self.w.operator.insist("gc", "resume", "--alarm", "--yes")
        for added in [root, *[added for added, _ in publishing]]:
            host.release(added)
