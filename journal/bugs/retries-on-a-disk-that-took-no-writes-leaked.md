# Retries on a disk that took no writes leaked goroutines and files

- **Bugs:** E11
- **Status:** fixed
- **Tests:** `TestADiskWithNoInodesIsFull`, `TestADiskThatTakesNoWritesLeaksNothing` in `internal/engine/raft`
- **Cost:** A disk with fewer than about a thousand free inodes counts as nearly full.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed
On a disk with no inodes, four shards went from 142 to 238 goroutines, and from 91 to 151 open files, in 30 s.

## What caused it
Only free blocks were counted. So the replicas were opened again and again, and each try halted a Pebble instance for good.

## How it was fixed
A free inode counts as at most 1 MiB of room, so such a disk is reported as full. For causes that `statfs` cannot show, such as a quota or failing syncs, a failed replica is opened again only after a small file could be written and synced.

## Review
A second engineer read the change and ran its tests, also with the race detector, and found no fault. No other faults were staged.
