# A node accepts a rebuild that leaves its disk no room for checkpoints

- **Bugs:** KJ29
- **Status:** fixed
- **Tests:** `TestARebuildWaitsForRoomForItsNextCheckpoint` in `internal/engine/raft`
- **Cost:** On a tight disk a rebuild waits for room, and its shard has one replica fewer meanwhile.
- **Found by:** A model that ran [sixty machines](../run-at-scale.md).

## How it showed

A killed node's replicas were rebuilt on three nodes, whose disks then had no room for checkpoints. Their logs could then only grow. In a unit test, a node with 600 MiB free accepted a rebuild of 400.
It was not run again on real disks.

## What caused it

A node checked only that the rebuild itself would fit.

## How it was fixed

The rebuild must also leave room for the largest next checkpoint, whether its own or another replica's. The rows that it replaces count as room.
Another replica's checkpoint that has no room anyway does not count, or one large shard would keep all small ones from being rebuilt.

## What is left

A checkpoint may still use three quarters of the disk's reserve, and the node's leaders refuse writes meanwhile. Not taking it would let the log fill the disk. The choice of a spare node does not look at its free space, until that is low.
