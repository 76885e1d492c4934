# Opening a missing snapshot waited for shard 0

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestOpeningAMissingSnapshotNeedsNoHeartbeat` in `volume`
- **Cost:** None.
- **Found by:** the reviewer of the fix for [a checkpoint just after a restore](a-checkpoint-just-after-a-restore-is-refused.md)

## How it showed

While shard 0 was down, an agent answered the open of a snapshot that does not exist with `unavailable`, although the snapshot's own shard had answered. A shard that is down must leave the others serving.

## What caused it

Since that fix, every `not_found` made the agent send a heartbeat, to learn whether the catalog had lost its holder. Heartbeats go to shard 0.

## How it was fixed

A refusal that says "no such snapshot" is final at once, since no other holder would change it. The reason alone cannot tell the two apart, so `lacksSnapshot` looks for those words. If a node ever uses others, the open only waits as it did before.

The test was seen to fail without the fix.
