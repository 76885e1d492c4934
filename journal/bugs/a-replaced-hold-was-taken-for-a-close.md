# A replaced hold was taken for a close

- **Bugs:** replaced-hold-closes
- **Status:** fixed
- **Tests:** `TestAVolumeWhoseHoldIsReplacedStaysOpen` in `internal/tenancy/retention`
- **Cost:** The release of a writer's last hold looks through the other holds of its layer, and a pin of a layer reads that layer's snapshot; a volume counts as open while its holder has any pin of its last layer.
- **Found by:** a tester of the fixes to retention for open volumes

## How it showed

The nodes stalled for twelve seconds, just when an agent checked its holds, as it does every four minutes. Later a stale host opened one of that agent's sandboxes again,
and `--keep-last 1` deleted the volume's only checkpoint, although the volume was open. The same happened after an operator had released the volume's hold, and the agent had taken another.

## What caused it

If a shard does not confirm a hold within five seconds, the agent pins the layer again and releases the old hold. The catalog knew a writer only by the hold of its upload, and took that release for a close.

## How it was fixed

When a writer's hold ends, and its holder has a pin of the same layer, the writer stays open under that. Such a pin that comes after the end opens the writer again.
A pin of the snapshot does neither, since that is how another volume begins. The fix is in the catalog, so it also covers agents of earlier versions.

[Between an operator's release and the agent's next check](an-operators-release-closed-a-volume-at-once.md), the volume has no hold. A checkpoint from before the upgrade at first stayed closed after the new pin, and no longer does.
