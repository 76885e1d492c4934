# A volume confirmed a checkpoint that a recovery had lost, and dropped its writes

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestACheckpointThatARecoveryHasLostIsNotConfirmed`, `TestAVolumeKeepsItsWritesIfItCannotHoldItsCheckpoint`, `TestACheckpointIsConfirmedWithoutItsHoldIfItsSnapshotExists` in `volume`
- **Cost:** Each checkpoint makes one more read of the catalog. An outage that begins just after the publish now delays the checkpoint, as one that begins just before it does.
- **Found by:** the tester of the fix for [a checkpoint that a restore had lost](a-checkpoint-was-confirmed-although-a-restore-had-lost-it.md)

## How it showed

The agent's disk stalled just after a checkpoint's publish, and meanwhile the catalog was restored, or forced to start from an old disk.

- If the catalog came back with the checkpoint's hold but without its snapshot, the caller was given an ID that was `not_found`. The same token then gave another ID.
- If the operator had also resumed deletion, the checkpoint was confirmed, and the volume dropped its writes for a layer that was deleted. Whatever was not in the cache was lost, although the host had had all of it.

## What caused it

The volume listed the answers about the new hold that meant trouble, and took all others for harmless. It confirmed the snapshot after any other refusal, as if that were an outage.
And it took a hold that had ended and could not be replaced for a reason to stop waiting, and so made that chain its base.

## How it was fixed

The volume now acts only on what the catalog affirms after the publish, and neither silence nor a refusal counts.

- It confirms a snapshot only if the catalog shows both the hold and the snapshot. After anything else it repeats the publish under its token, and waits for that answer. The same snapshot is then confirmed,
  and another one is checked in its turn. After a refusal the checkpoint is repeated from what it has frozen.
- It drops its writes only if the catalog has just confirmed a hold on the new chain. A hold from an earlier try is asked about again. If the snapshot exists but its chain cannot be held, as after a fence,
  the volume writes the token's receipt and stays on its old base, so the next checkpoint has the same changes. It also stays there, and returns an error, if the catalog says that the snapshot has a missing layer.

All cases of the three tests were seen to fail without the fix. The rule for a missing layer has no test.

## Limits

A recovery that begins after the catalog's last answer can still lose the snapshot, as it can lose any that was confirmed a moment earlier. The volume then has the hold's proof, and must take
a checkpoint [before deletion resumes](../../docs/how-to/salvage.md#the-steps). If the repeat of a lost checkpoint fails too, the status names the lost snapshot until the next one, beside the error and the unsaved bytes.
