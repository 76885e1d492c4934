# A snapshot was deleted in favour of one that was not there

- **Bugs:** R6, R14, K4, R15, R5
- **Status:** fixed
- **Tests:** `TestPruneSparesASnapshotWhoseSuccessorGoes`, `TestADeletionInFavourOfOthersNeedsThemAll`, `TestALostSnapshotDisplacesNoGoodOne`, `TestPruneStopsAtASnapshotThatCannotBeRead`, `TestPruneKeepsNoMoreThanItCanCheck` and `TestASlowMessageDeletesNoSnapshotThatWasSeenToBeTheLast` in `test`
- **Cost:** Two requests to the store for each object of a kept chain whenever something is due, one more call between shards for each deletion, a wait of 1 s, or at worst 16 s, for a reader of a snapshot that is being deleted, a limit of 1,000 on `prune --keep-last`, and new fields and a new call, so that rules, `prune --keep-last` and squashes wait or refuse while a shard that they need has a leader of the previous version.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

With `--keep-last 1`, a rule or `prune` deleted the last good snapshot, although the newest had lost an object, had been deleted, or had been
given an expiry. A squash deleted its original in favour of a copy that a user had just deleted.

## What caused it

There were three different checks. `prune` trusted its listing, and a rule trusted what the leader remembered of the store.
Each check was made before a message that could be late, and nothing looked again.

## How it was fixed

All three now take the steps in `internal/shard/replace.go`. First the successor's shard reads the end of each object of its chain. Then
the shard that deletes lists its attempt, asks the successor's shard once more (`ConfirmSuccessors`), and deletes only if the attempt has not ended.
`GetSnapshot`, `Pin`, `SetExpiry`, `why` and listings end the attempts on what they show, after waiting up to a second so that readers cannot starve a deletion.
`prune` uses `only_if_intact` of `GetSnapshot` for the first step, and `in_favour_of` of `DeleteSnapshot` for the rest.

A rule's request names its snapshots in a new field, so an older leader deletes nothing, and a request in the old form is refused.

`prune` refuses a `--keep-last` above 1,000, as a rule does, since a deletion can name no more successors than that. It has to remove a snapshot's names before it deletes it,
so with `--named` it puts them back if the snapshot is then spared.

[Damage that nobody has noticed](unnoticed-damage-displaces-a-good-snapshot.md) needed a fix of its own.

## Limits

- Whoever deletes the successor just after the older snapshot has gone has neither. Both deletions were asked for, and no answer showed the older one as still there.
- A `prune --named` that is killed after it has removed a snapshot's names leaves that snapshot without them. The user had agreed to lose both.

## Review

A second engineer read the steps against cycles, changes of leader and the wait for the ownership record, and found no fault in them. Two things broke, and are fixed: a late deletion took a snapshot
whose expiry a user had just set, and `prune --named` took the names of a snapshot that it then spared for its successor's new expiry.
The test of slow messages polled with `GetSnapshot`, which could end the very attempt that it tested, so it now polls with `GetLayer`.
A third saw the test of the limit of 1,000 fail without it, and read how `prune --named` puts names back. Polling with `GetLayer` is as strict: a slow message is held no less long, and the checks afterwards are the same.
