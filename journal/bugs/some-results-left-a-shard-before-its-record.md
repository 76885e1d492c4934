# Some results left a shard before its record named them

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAListingOfHoldsShowsNoCommitThatTheRecordLacks` in `internal/recoverer`, `TestAListingOfHoldersShowsNoCommitThatTheRecordLacks` in `internal/recoverer`, `TestOtherShardsHearOfNoFenceThatTheRecordLacks` in `internal/recoverer`, `TestNoBackupIsTakenWithoutTheRecord` in `internal/recoverer`, `TestABackupMayBeRepeatedWhileTheShardsSettle` in `internal/recoverer`, `TestNoMachineIsPoweredOffUntilTheDisksAreTrusted` in `internal/recoverer`
- **Cost:** A listing of holds or holders takes one more commit, a backup needs the ownership record where answers do, and the fence agent waits for `gc resume --unclean-stop`.

## How it showed

In a review of [the wait for the record](old-disks-deleted-what-was-confirmed.md). A listing showed holds and holders that old disks could forget unnoticed, and other shards heard of such a fence.
A history that had lost the bucket could take the newest backup. Old disks of a replicated shard let the fence agent power off a machine whose new boot they had forgotten.
And a backup got a final `invalid_argument` while the shards were settling, which ends by itself.

## What caused it

The two listings waited first and read afterwards. The task that delivers fences, and the backup, did not wait at all. The fence agent did not look at the pause.

## How it was fixed

The listings use `look`, and fences and backups wait like any answer. The fence agent waits during the pause, and a settling shard answers a backup with `unavailable`.

## What is left

`gc pause`, heartbeats, status and the reports of missing layers do not wait, because they must work while the store does not. So old disks can forget a pause of the last second.
After a true rollback, the operator must fence the earlier boots of running machines before resuming.
