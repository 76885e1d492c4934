# An outdated member list starts a second history

- **Bugs:** K23
- **Status:** open
- **Tests:** `TestAnOutdatedMemberListStartsNoSecondHistory` in `internal/engine/raft`
- **Cost:** Wrong answers from the engine, which the ownership record keeps from callers except as in `all-disks-old`; loss if that history later outranks the real one.

## How it showed
A shard has moved to other nodes. All its former voters return with disks from before the move, or with empty ones, and cannot reach any node that knows better. They start the shard from its old log.

## What caused it
The start gate polls the voters of the latest member list that anybody in reach knows of. The new voters may have joined the cluster after those disks were copied, so there is nobody else to ask.

## Why there is no fix
To those nodes, this is the same as a restart of the whole cluster before the move: the same disks, and the same nodes in reach. That restart must serve by itself.
Only the bucket differs, so this is left to the catalog. The start is cold, which the test requires, and so the shard answers and deletes nothing until it has read the ownership record (I15).
A record that the real history has written since then stops it. What remains is [the case of disks that are only a second old](all-disks-of-a-replicated-shard-go-back.md).

## What is left
By reading, the stopped history still commits its readings of the record, and may change its members. If its list then has the higher index when the nodes meet, the real replicas count as removed, and their files are deleted.
The shard stays stopped, and deletes no layer, but its later commits are gone. That has no test. So turn off a node with an old disk as soon as `status` says that another history owns the bucket.
