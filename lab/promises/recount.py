"""The nodes run with a planted bug, by which a layer of one size gets no reference to its parent. Only the recount then keeps that."""

import os
import time
from typing import Any

from client import now, sha, token
from host import Host
from world import Faults

FORGOTTEN_SIZE = 4321  # no load makes a layer of this size
FILE, RIGHT = "internal/catalog/grant.go", "tx.PutReference(l.Reference())"
WRONG = f"if l.Spec.Size != {FORGOTTEN_SIZE} {{ {RIGHT} }}"


class LostReferences(Faults):
    OF_NODES = "lose_reference lose_reference kill freeze isolate".split()
    OF_REPLICAS = []
    OF_OTHERS = "lose_replies late_requests freeze_store".split()

    def publish_forgotten(self, host: Host, parent: str) -> Any:
        data = os.urandom(FORGOTTEN_SIZE)
        spec = {"kind": "disk", "size": len(data), "sha256": sha(data)}
        added = host.c.call("AddLayers", host.request(parent=parent, layers=[spec], presign=True, namespace="probe"))
        host.upload({"uploads": [(layer["id"], layer["transfer"], data) for layer in added["layers"]]})
        return host.publish(added, namespace="probe")

    def alarms(self) -> str:
        return "".join(self.w.admin.call("GetCollector", {"shard": shard}).get("paused", "") for shard in range(self.run.shards))

    def dismiss_alarms(self) -> None:
        while self.alarms():
            self.w.operator.dismiss_alarms()
            time.sleep(2)

    def lose_reference(self) -> None:
        """A careless operator ends each alarm at once, also after a failover."""
        if not self.w.wait_until_well():
            return
        host = Host(self.run, token())
        parent = self.publish_forgotten(host, "")
        with self.w.alarms_expected():
            child = self.publish_forgotten(host, parent["head"])
            host.c.call("DeleteSnapshot", {"snapshot": parent["id"]})
            time.sleep(self.random.random())
            self.random.choice([self.kill, self.freeze, self.isolate])()
            t0 = now()
            while not (alarms := self.alarms()) and now() < t0 + 60:
                time.sleep(0.5)
            self.run.note("ReferenceLost", t0, layer=parent["head"], alarms=alarms)
            for fault in (self.kill_all, self.empty_disk):
                self.w.operator.dismiss_alarms()
                time.sleep(3)
                fault()
                self.w.wait_until_well()
            host.c.call("DeleteSnapshot", {"snapshot": child["id"]})
            self.dismiss_alarms()
            time.sleep(5)
            self.kill_all()  # only a new leader looks at the parent again
            self.w.wait_until_well()
            time.sleep(3)
            self.dismiss_alarms()
