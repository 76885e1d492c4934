# The only replica with a confirmed snapshot was erased for one bad byte

- **Status:** fixed
- **Tests:** `TestADamagedReplicaOfAnotherGroupIsKept` in `internal/engine/raft`
- **Cost:** A node may keep up to three more damaged replicas of each shard.
- **Found by:** A model that tested cb26539d.

## How it showed

The head and two disks went back, and the shard was recovered. The third disk returned with one bad byte. It was rebuilt, and no copy was kept, in 2 of 2 runs.

## The cause

Only a replica that runs can find that it has diverged. A damaged one went straight to being rebuilt.

## The fix

Its files are kept unless they show the group that rebuilds them. Files that show no group go to `damaged-TIME`, also when a load or a removal displaces them.

## Other options, and limits

- One limit for both kinds would let a failing disk push out a replica that is known to matter.
- `salvage --disk` takes such a path, but still refuses damaged files. Somebody must mend them first.

## Review

The first test passed without the fix. Its recovery dropped the replica, whose rows still showed their group, and such a replica was already kept.
A second model gave it one case for each new way to keep the files. All three fail without the fix.
