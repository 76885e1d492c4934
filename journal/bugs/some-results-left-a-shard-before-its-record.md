# Some results left a shard before its record named them

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAListingOfHoldsShowsNoCommitThatTheRecordLacks` in `internal/recoverer`, `TestAListingOfHoldersShowsNoCommitThatTheRecordLacks` in `internal/recoverer`, `TestOtherShardsHearOfNoFenceThatTheRecordLacks` in `internal/recoverer`, `TestNoBackupIsTakenWithoutTheRecord` in `internal/recoverer`, `TestABackupMayBeRepeatedWhileTheShardsSettle` in `internal/recoverer`, `TestNoMachineIsPoweredOffUntilTheDisksAreTrusted` in `internal/recoverer`, `TestNoPauseIsConfirmedThatTheRecordLacks` in `internal/recoverer`, `TestNoMachineIsPoweredOffWhoseLaterBootWasForgotten` in `internal/recoverer`, `TestForgottenHoldersEndTheWatchesOnlyOnce` in `internal/recoverer`, `TestAHeartbeatTellsOfNoFenceThatTheRecordLacks` in `test`
- **Cost:** A listing of holds or holders takes one more commit, a backup needs the ownership record where answers do, and the fence agent waits for `gc resume --unclean-stop`; `gc pause` fails, though it takes effect, while its shard gives no answers; and once a forgotten holder is heard, hosts that were silent then are left to an operator.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

In a review of [the wait for the record](old-disks-deleted-what-was-confirmed.md). A listing showed holds and holders that old disks could forget unnoticed, and other shards heard of such a fence.
A history that had lost the bucket could take the newest backup. Old disks of a replicated shard let the fence agent power off a machine whose new boot they had forgotten.
And a backup got a final `invalid_argument` while the shards were settling, which ends by itself.

## What caused it

The two listings waited first and read afterwards. The task that delivers fences, and the backup, did not wait at all. The fence agent did not look at the pause.

## How it was fixed

The listings use `look`, and fences and backups wait like any answer. The fence agent waits during the pause, and a settling shard answers a backup with `unavailable`.

Three more were fixed later:

- Old disks could forget a confirmed `gc pause`. The pause still takes effect at once, also while the store is down, but it is now confirmed only as any answer is. Until then the caller gets `unavailable`, and is told so.
- A heartbeat could tell a host of a fence that the record lacked. That refusal now waits too.
- After a true rollback and a resume, the fence agent could power off a machine whose later boot was forgotten. The first heartbeat of a forgotten holder now ends all watches, as a forced start does.
  The living are watched again from their next heartbeat.

## Limits

Status, the heartbeats of holders that are not fenced, and the reports of missing layers between shards wait for no record, because they must work while the store does not. None of them confirms anything.
A forgotten heartbeat fences nobody, since silence is counted anew by each leader, and a report only holds publishes back for a few seconds.

A forgotten boot that sends no heartbeat cannot be told from no boot. If a replicated shard's disks were really rolled back, that is a part of [an open bug](all-disks-of-a-replicated-shard-go-back.md).

## Review

A second engineer found that two forgotten holders ended each other's watches, and so everybody's, with every heartbeat for as long as both lived. No silent host was then ever fenced.
Such a heartbeat now leaves the watches of forgotten holders alone. The waits of the pause and of the heartbeat were only read.
