# A checkpoint was confirmed although a restore had lost it

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreJustAfterAPublishLosesNoWrite` in `volume`
- **Cost:** None.
- **Found by:** the reviewer of the fix for [a checkpoint just after a restore](a-checkpoint-just-after-a-restore-is-refused.md)

## How it showed

The catalog was restored between the publish of a checkpoint and the request for its hold's proof. The checkpoint returned its snapshot, and opening that gave `not_found`. A caller that had closed the volume then would have lost its writes.

## What caused it

A checkpoint that cannot get the proof is confirmed all the same, so that an outage at that moment does not fail it. But here the catalog had answered, and the answer was that it had lost the hold. The snapshot is on the same shard and is younger than the hold, so it was lost too.

## How it was fixed

After that answer `Volume.publish` returns `not_found`. `outlastRecovery` then registers the host again and repeats the checkpoint from what it has frozen. Where hosts need grants, the repeat gets `not_granted`, and succeeds after `ExtendVolume`.

All three cases of the test were seen to fail without the fix.

That fix covered only two of the catalog's answers, and [one rule for all of them](a-volume-dropped-its-writes-for-a-checkpoint-that-was-lost.md) has replaced it.
