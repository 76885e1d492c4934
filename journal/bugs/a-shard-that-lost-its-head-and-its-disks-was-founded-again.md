# A shard that has lost its head and its disks is founded again

- **Bugs:** refounded-shard
- **Status:** fixed
- **Tests:** `TestAShardThatHasLostItsHeadAndItsDisksIsNotFoundedAgain`, `TestADatabaseIsNotGivenAnEmptyShardForOneWhoseHeadIsLost`, `TestADamagedHeadIsNamedAndTheDisksCanGoOnBesideADeadNode` in `test`
- **Cost:** One more PUT when a process first leads a shard.
- **Found by:** A model that had written none of the code, and tried to break recoveries on real processes.

## How it showed

With `owners/0` deleted and the disks empty, shard 0 started with no rows, and said `not_found` of acknowledged names and snapshots. `recover` succeeded, on both engines,
and `status` offered `gc accept-loss` for the layers.

With a head that was only cut short, `recover` said that some bytes were "not an ownership record", and named no key. It said so with `--from-disks` too, beside two good disks and a dead node.

## What caused it

The head was the only sign that a shard had served. A missing one counted as a new shard, and a damaged one as an error of the store.

## How it was fixed

A restore already left a mark for each shard that had served. A leader now writes that mark before it claims a block of serials, and `Founded` asks for it whenever the head does not answer the question.
The log's other objects could not stand in for it, because a new shard uploads its base before its first head, and may crash in between.

## What is left

A shard is still founded again if its mark is deleted too, or if it has never had a leader of this version.
