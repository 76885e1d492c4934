# An undeleted checkpoint left its sandbox, and made a rule delete an unrelated push

- **Status:** fixed
- **Tests:** `TestAnUndeletedCheckpointDisplacesNothingOutsideItsSandbox`, `TestANamedCheckpointThatOutlivesItsSandboxDisplacesNothing`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention`
- **Cost:** Keep-last deletes a former checkpoint only in favour of its descendants.
- **Found by:** A model that tested cb26539d.

## How it showed

A user undeleted a checkpoint and then its sandbox. The checkpoint now counted as the newest push, and keep-last deleted the namespace's only real one.

## What caused it

`Undelete` took a checkpoint out of a sandbox that was merely in the trash, so that a purge would not take it. The row kept its origin and its marks. The same was true of a named checkpoint after a purge.

## How it was fixed

The checkpoint stays in its sandbox. Its [`Lifespan`](in-favour-of-trusted-a-doomed-checkpoint.md) says that it was undeleted since the sandbox's deletion, and a purge then detaches it.
Every checkpoint that leaves its sandbox goes through `LeaveSandbox`, which drops its origin and marks. A copy of a checkpoint gets none either.

## Options, wrong guesses and limits

- "Undeleted since" compares two times. The undeletion is dated after the sandbox's deletion whatever the clocks say, so a wrong clock can only keep a checkpoint. The sandbox's generation would not do, since a salvage changes it.
- A checkpoint that cb26539d has already detached cannot be told from a push, and still counts as one.
