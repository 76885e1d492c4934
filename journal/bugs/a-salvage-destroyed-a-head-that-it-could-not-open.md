# A salvage destroyed a head that it could not open

- **Status:** fixed
- **Tests:** `TestASalvageKeepsTheEndOfALogWhoseKeyIsFoundLater` in `test`
- **Cost:** One more object for each such shard, which is trimmed with its lineage.
- **Found by:** A model that tested [the log's change of key](the-log-stays-under-the-first-root-key.md). No release had the bug.

## How it showed

The disks were lost, and the bucket's keyring had gone back to before `keys add-root`. A salvage went back to the log under the first key. Then the newer keyring was put back, and a second salvage was to undo the first. A confirmed snapshot was missing.

## What caused it

Only the head has a log's last entries. A salvage saves a copy before it replaces the head, but made none of a head that did not open. That is right for a damaged one. One under a lost key is whole.

## How it was fixed

The salvage stores such a head's bytes as they are, among the objects of the log's highest lineage. A later salvage that has the key reads it like any saved head.

## What is left

The lineage is a guess, since the head does not open. It is wrong if a deposed leader has left a base in a higher one. The later salvage then cannot use the copy, and ends at the last segment.
