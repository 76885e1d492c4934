# A recovery removed a name whose files a copy had

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestANameFollowsItsSnapshotToTheCopyThatReplacedIt` in `internal/recoverer`, `TestBackups` in `lab/sim`
- **Cost:** `Resync` returns `replaced_by`. A name that a recovery has moved keeps a small row until it is set again, and each step takes the recovery one more round.
- **Found by:** The simulation.

## How it showed

Once the simulation's family `Backups` had names, seed 7840 lost one. Two squashes of a snapshot raced during a backup. One moved the name to its copy, which the backup lacked, and the other replaced the original by its own.
After a restore the second copy was there with no name, so a rule or an expiry could delete it. A forced start of shard 0 did the same with a single squash, if it lost the move and another shard kept the deletion.

## What caused it

A name could only [go back](a-restore-lost-a-name-that-a-squash-had-moved.md) to an original. If that was deleted too, the name was removed, although the tombstone says which copy has the files.

## How it was fixed

A shard that reports a named snapshot as gone also reports that copy, and the name goes on to it. The name remembers the snapshots that were gone, and goes on to none of those, so the rounds end.
The test and the seed failed without the fix.

## Limits

It needs the original's reserve or its tombstone. [The reserve lasts](a-squashs-reserve-waited-only-for-the-copys-replicas.md) until every replica has the move.
