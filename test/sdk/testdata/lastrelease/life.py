"""Takes sandboxes, snapshots and names through their lives. The arguments are the host and a template in the namespace "acme"."""

import sys
from datetime import timedelta
from unittest import TestCase

from tidemark import Agent, Cluster, errors

host, template = sys.argv[1:]
cluster = Cluster()
sandboxes = cluster.sandboxes
hour = timedelta(hours=1)

created = sandboxes.create("acme/python", template)
volume = Agent().open_volume("vm", grant=cluster.sign_grant(host, sandbox=created))
(volume.path / "disk").write_text("one")
first = volume.checkpoint()
(volume.path / "disk").write_text("two")
second = volume.checkpoint()
with TestCase().assertRaises(errors.SandboxTakenError):
    Agent().open_volume("other", grant=cluster.sign_grant(host, sandbox=created))
volume.close()

for _ in range(2):
    sandboxes.undelete(sandboxes.delete(sandboxes.get(created.name), trash_for=hour))

name = "acme/python:latest"
cluster.set_name(name, second.id, expected="")
assert cluster.set_name(name, first.id) == second.id
with TestCase().assertRaises(errors.NameMovedError):
    cluster.set_name(name, second.id, expected="")
with TestCase().assertRaises(errors.SnapshotNamedError):
    cluster.delete_snapshot(first.id)
cluster.delete_snapshot(first.id, trash_for=hour, names=[name])
assert not list(cluster.list_names(name))
back = cluster.undelete_snapshot(first.id)
named = sandboxes.create("acme/python-named", name)
assert cluster.remove_name(name) == first.id
cluster.delete_snapshot(first.id, undeletions=back.undeletions)

fork = sandboxes.fork(sandboxes.get(created.name), "acme/python-fork")
for box, text in ((created, "two"), (fork, "two"), (named, "one")):
    volume = Agent().open_volume("vm", grant=cluster.sign_grant(host, sandbox=box))
    assert (volume.path / "disk").read_text() == text
    volume.close()
for box in (fork, named):
    sandboxes.delete(sandboxes.get(box.name))
with TestCase().assertRaises(errors.SandboxMovedError):  # It could be from before the checkpoint's undeletion.
    sandboxes.delete(sandboxes.get(created.name))
assert [box.name for box in sandboxes.list("acme")] == [created.name]
