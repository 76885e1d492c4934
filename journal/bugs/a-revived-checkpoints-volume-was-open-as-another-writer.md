# A revived checkpoint's volume was open as another writer

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARevivedCheckpointIsKeptWhileItsVolumeIsOpenAsAnotherWriter` in `internal/tenancy/retention`
- **Cost:** If no shard remembers a writer that has not named itself, each listing searches its holder's holds until none matches. Its checkpoints may stay meanwhile, also for another volume of that holder.
- **Found by:** The tester of the last fixes to the core, from a lead of an earlier tester.

## How it showed

A volume's checkpoint was squashed while a node was down. The volume then went on as another writer, as it does when its agent is upgraded, and its next checkpoint was deleted. It stayed open.
A forced start lost the copy, and the recovery brought the original back. A stale host made a checkpoint, and `prune --keep-last 1` deleted the open volume's last one.

## What caused it

Only the copy's shard still knew as which writer the volume had gone on. The reserve's [copy of the writer's row](a-revived-snapshot-had-forgotten-its-writer.md) was older than that.
No shard remembered the first writer, so it counted as closed. The search for its volume would have found the second, but was made only for snapshots whose writers have no row.

## How it was fixed

Before a listing takes an unnamed writer that no shard remembers for closed, it searches the holder's holds in the same way. While one matches, the writer stays abroad, and so counts as open.
The test and the tester's script failed without the fix, and pass with it.
