# Keys changed while all nodes were silent

- **Status:** fixed
- **Tests:** `TestNoKeyChangesWhileAllNodesAreSilent` in `test`
- **Cost:** In a stopped cluster, `keys rotate` and `keys add-root` need `--nodes-stopped`.
- **Found by:** The model that made [the earlier fix](a-root-key-was-added-that-only-one-node-could-open.md).

## How it showed

With no node in reach, both commands printed a note and changed the keyring. Nodes that lacked the master key could then not open it.

## What caused it

The commands took silence for a cluster that had been stopped on purpose.

## How it was fixed

They refuse, unless the operator states that fact. The flag overrides no node that answers. Three tests that add a root key in a stopped cluster now give it.

Taking a refused connection for a stopped node would need no flag. But a firewall refuses too, and a stopped node may lack the key as well.
