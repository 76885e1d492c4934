# A repeated checkpoint was answered from 16 local receipts

- **Bugs:** A8, A23, F1
- **Status:** fixed
- **Tests:** `TestARepeatedTokenDoesNotConfirmADeletedSnapshot`, `TestALateRepeatMakesNoSecondSnapshot` and `TestRepeatsAreAnsweredAfterAMergeWhereHostsNeedGrants` in `internal/agent`, `TestATokenWhoseSnapshotWasDeletedUnseenMakesNoOther` and `TestATokenIsRememberedThroughACrashOfTheDisk` in `volume`
- **Cost:** A repeat now needs the catalog, and each checkpoint syncs a small file, which stays on the host for a day.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A caller lost the reply to a checkpoint, and repeated it with its token. If the snapshot had been deleted meanwhile, the repeat succeeded and named it, so the caller closed
the volume and had nothing. If 16 other checkpoints had come between, or the snapshot was deleted before the volume had heard of it, the repeat published the present files under the old labels.

## What caused it

The volume's record had receipts for only the last 16 tokens, wrote none for a snapshot that was already deleted, and was believed without asking the catalog.

## How it was fixed

Each token that has made a snapshot gets a receipt in a file of its own, which stays for at least a day and at least 1,024 checkpoints. `Volume.Published` asks the catalog about
the snapshot at each repeat, and answers `snapshot_deleted` if it is gone. Where a host may not look the snapshot up, as after a merge under grants, it sends the stored `Publish` again,
since a retry needs no grant. The lookup comes first, so that a catalog which has lost the snapshot in a restore is not made to publish it anew.
A repeat that states other labels, another namespace or another lifetime gets `token_mismatch`. Receipts in the records of the previous version are still read.

## Limits

A token is used up only by a snapshot. If its checkpoint failed for good, as over a quota, nothing was published, and a repeat takes a new checkpoint. So a token still makes at most
one snapshot, which has the files as they were during a call with that token, and a caller that has made room can send the same request again.

## Review

A second engineer crashed the state directory's file system just after a checkpoint. The volume outlasted that and its receipt did not, so the repeat failed for good. Receipts are now synced.
