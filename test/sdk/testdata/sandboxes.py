"""Makes the calls about sandboxes that examples/scheduler does not. The arguments are the host and a template in the namespace "acme"."""

import sys
from datetime import timedelta
from unittest import TestCase

from tidemark import Agent, Cluster, errors

host, template = sys.argv[1:]
cluster = Cluster()
sandboxes = cluster.sandboxes
hour = timedelta(hours=1)

created = sandboxes.create("acme/python", template)
volume = Agent().open_volume("vm", grant=cluster.sign_grant(host, sandbox=created.name))
(volume.path / "disk").write_text("unsaved")
deleted = sandboxes.delete(sandboxes.set_expiry(created, hour), trash_for=hour)
assert list(sandboxes.list("acme", deleted=True)) == [deleted]
assert sandboxes.undelete(deleted).expires_unix_ms == deleted.expires_unix_ms > 0
with TestCase().assertRaises(errors.SandboxTakenError):
    volume.checkpoint()

rescued = sandboxes.create("acme/rescued", None)
volume.extend(cluster.sign_grant(host, sandbox=rescued))
saved = volume.checkpoint(save_as=rescued.name)
volume.close()
assert [checkpoint.id for checkpoint in sandboxes.log(rescued)] == [saved.id]
volume = Agent().open_volume("vm", grant=cluster.sign_grant(host, new_sandbox="acme/new", source=rescued.name, ttl=hour))
assert (volume.path / "disk").read_text().startswith("unsaved")
assert sandboxes.get("acme/new").expires_unix_ms > 0
volume.close()
results = sandboxes.create_many(["acme/one", rescued.name, "acme/two"], rescued.name)
assert [result.reason for result in results] == ["", "already_exists", ""]
gone = sandboxes.delete_many([result.sandbox for result in results if result.sandbox], purge=True)
assert [result.sandbox and result.sandbox.deleted for result in gone] == [True, True]
child = sandboxes.fork(rescued, "acme/child", labels={"search": "7", "move": "e4"})
sandboxes.create_many(["acme/grandchild"], child.name, labels={"search": "7"})
assert (child.parent, child.labels) == (rescued.id, {"search": "7", "move": "e4"})
assert sorted(box.name for box in sandboxes.list("acme", labels={"search": "7"})) == ["acme/child", "acme/grandchild"]
assert [box.name for box in sandboxes.list("acme", parent=child.name)] == ["acme/grandchild"]
for box in list(sandboxes.list("acme")):
    sandboxes.delete(sandboxes.delete(box, trash_for=hour), purge=True)
assert not list(sandboxes.list("acme", deleted=True))
