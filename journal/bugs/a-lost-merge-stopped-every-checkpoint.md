# A lost merge stopped every checkpoint

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestALostMergeStopsNoCheckpoint`, `TestAVolumeCanBeReadAndSavedIfOnlyItsSealIsLost`, `TestARecoveredHoldIsReadOnItsProof`, `TestAHoldInDoubtWithNoProofStopsNoCheckpoint` and `TestACheckpointThatIsGoneBeforeItsProofLosesNoWrite` in `volume`
- **Cost:** Each merge makes one more request. The Go SDK no longer repeats a call whose hold is in doubt and that has no proof: it returns `unavailable` at once. `GetHold` with a proof now gives URLs, marked `lost`, where it refused with `layer_not_sealed`.
- **Found by:** The promise check.

## How it showed

A forced start lost a volume's last checkpoints, and its host's cache was deleted. Every checkpoint then timed out, and the agent logged that a read was waiting because "the shard has gone back in time and has no such hold".
That lasts until `gc resume`, which deletes the lost layers. So the operator could wait for ever, or lose the volume's data.

## What caused it

A checkpoint compares its blocks with its parent's checksums, and the parent may be a merge. A volume's base gets its hold's proof before it is used, but a merge asked for its URLs only at its first read.
With a warm cache there is no such read. When one came, the hold was lost, there was no proof, and the SDK repeated the request until an operator resumed deletion. The checkpoint never got as far as the refusal that starts the rescue.
The record does not show merges. But it shows a checkpoint that was stuck in reading a file before any rescue began, on a base that had its proof, and the test gives the same error.

Reading the code showed four more ways to be left without URLs:

- If the catalog went back to the middle of a checkpoint, it had the hold but not the seal. `GetHold` then refused for good, even with a proof.
- A process that had recovered a checkpoint's hold from the journal did not use the proof there, if the catalog lost the hold before the first read.
- Every call about a hold in doubt waited for `gc resume`. So did a merge's question about shared layers, and a full chain's checkpoint waits for that merge.
- If a checkpoint's snapshot, hold and layer went before it had its proof, the volume waited for that proof for ever, or dropped its writes in favour of a layer that was gone.

## How it was fixed

Every chain that a volume reads has a proof first, and that now includes a merge. A node honours a proof if the shard has lost the seal. A recovered hold falls back on the journal's proof.
The SDK returns doubt to its caller at once. A volume that has no proof then pins the chain again. If that is refused and the snapshot is gone, it gives up the checkpoint and keeps its writes for the next.

## Limits

A new `attach` cannot read layers that the catalog has lost, because it does not record their description. One that is running reads on. A proof lasts a week, and is refused after a change of the first store's secret key.
