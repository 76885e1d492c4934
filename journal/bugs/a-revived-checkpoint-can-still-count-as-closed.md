# A revived checkpoint of an open volume can still count as closed

- **Bugs:** revived-before-report
- **Status:** open
- **Tests:** `TestARevivedCheckpointIsKeptIfItsWritersEndingWasNotReported` in `internal/tenancy/retention`
- **Cost:** Lost data: after a forced start, an unfenced stale host can displace the last checkpoint of an open volume.
- **Found by:** the tester of the fix for [a volume that was open as another writer](a-revived-checkpoints-volume-was-open-as-another-writer.md)

## How it showed

A volume's checkpoint was squashed. The volume went on as another writer, as when its agent is upgraded, and its next checkpoint was deleted. A forced start lost the copy, and the original came back.
On real processes, 2 of 15 runs of 20 volumes each still lost one checkpoint after the earlier fix. In the run that was examined, the listing called the volume closed, and `prune --keep-last 1` deleted the checkpoint for a stale host's.

## What caused it

That is not established. The test loses the checkpoint if no shard has reported its moves between the volume's last checkpoint and the forced start, and keeps it otherwise.
The real runs waited five seconds there, so they may have another cause.

## Why it is open

The earlier fix was the only attempt. It searches for the volume only if no shard knows that the first writer has closed. This was found too late to make and test another.
Not tried: the search could also be made for a revived snapshot whose unnamed writer is said to have closed.
