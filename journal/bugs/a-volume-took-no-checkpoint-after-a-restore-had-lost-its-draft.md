# A volume took no more checkpoints after a restore had lost its draft

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreJustAfterAPublishLosesNoWrite` in `volume`
- **Cost:** A draft whose hold has ended stays in the journal of holds until its chain is released.
- **Found by:** the reviewer of the fix for [a checkpoint just after a restore](a-checkpoint-just-after-a-restore-is-refused.md)

## How it showed

On a cluster with certificates, the catalog was restored between the publish of a checkpoint and the request for its hold's proof. From then on the volume's checkpoints failed with "the checkpoint before has no outcome yet: the hold was released", and so did `Extend`. Its writes were kept, but could not be saved.

## What caused it

`chain.newReader` released the draft as soon as it found that its hold was lost. But a volume learns the outcome of an unfinished checkpoint by repeating its publish, and a draft that has been released sends nothing. The error that it gives instead is no answer of a node, so the volume tried for ever.

## How it was fixed

A draft that has not become a hold to read from is released only with its chain. The repeated publish then reaches the catalog and is refused, and the volume gives that checkpoint up and takes the next.

The two cases of the test that have certificates were seen to fail without the fix.
