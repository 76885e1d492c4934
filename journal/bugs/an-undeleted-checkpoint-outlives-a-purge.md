# An undeleted checkpoint outlives its sandbox's purge

- **Bugs:** undeleted-checkpoint-outlives-a-purge
- **Status:** fixed in 0.4; see the last section
- **Found by:** A model that tested the real programs.
- **Tests:** `TestAnEarlierUndeletionSparesNoCheckpointOfAPurgedSandbox` in `internal/catalog/sandbox` shows it.

## How it showed

A checkpoint had once had a name, and had just been undeleted. After `rm SANDBOX --now` it could still be restored.

## Cause

Only shard 0 knows whether such a checkpoint still has a name, so the purge leaves it to an expiry. Expiries spare a snapshot for an hour after its undeletion, although this one came before the purge.

## Why it is open

The purge could clear the time of the undeletion. But `Tx.LastUndeletion` would then call the undeletion old, and a [held-up `rm`](a-held-up-purge-undoes-an-undeletion.md) could destroy a checkpoint that a name still keeps. That trades an hour's delay for a loss.
A fix needs a flag in the snapshot's row which says that a purge has set the expiry.

## In 0.4

The purge clears the undeletion's time, since no deletion goes by that any more. See [late requests](../late-requests.md).
