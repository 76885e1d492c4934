# A root key was added that only one node could open

- **Status:** fixed
- **Tests:** `TestNoRootKeyIsAddedThatMostNodesCannotOpen` in `test`
- **Cost:** Both commands take 10 s in a stopped cluster.
- **Found by:** A model that tested cb26539d.

## How it showed

One node confirmed snapshots that the other two could not restore.

## What caused it

`keys rotate` and `keys add-root` asked no node.

## How it was fixed

Each node's status names the master keys in its file. Both commands refuse if a node lacks the one that they would use, or if half are silent. At first they [went on if no node answered](keys-changed-while-all-nodes-were-silent.md).
