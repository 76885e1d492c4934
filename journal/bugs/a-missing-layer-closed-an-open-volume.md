# A missing layer made an open volume count as closed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAVolumeStaysOpenAfterACheckpointWithAMissingLayer` in `volume`
- **Cost:** A checkpoint that fails because a layer is missing keeps its hold until the volume's next checkpoint, its closing, or `gc accept-loss`. A volume's record has the new, optional field `published`. Earlier versions ignore it, and release that hold.
- **Found by:** a tester of the clients, by reading, and the reviewer of that tester's fixes

## How it showed

A checkpoint was published, and `fsck` found its object missing before the volume had confirmed it. The object came back, and a stale host pushed.
`prune --keep-last 1` then deleted every checkpoint of the volume, which was still open.

## What caused it

The volume cannot build on such a checkpoint, so it kept its writes and released the checkpoint's hold. But the catalog knows that a writer is open only by the hold of its last snapshot.

## How it was fixed

The volume keeps that hold, and names it in its record, until a later checkpoint has one.
If `gc accept-loss` drops the checkpoint with its hold, that is [a release by somebody else](a-release-by-somebody-else-can-close-a-volume.md), so take a checkpoint afterwards.
