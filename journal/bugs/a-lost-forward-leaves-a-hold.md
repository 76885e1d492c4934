# A lost forward leaves a hold

- **Status:** fixed in part
- **Found by:** The promise check, run by a model.
- **Tests:** `TestRecoverReleasesAnAddWhoseForwardWasLost` in `client`. `TestRecoverReleasesAShippedAddWhoseForwardWasLost` is expected to fail.

- **Cost:** None.

## How it showed

The configuration `tickets` with seed 76 broke promises 30 and 68: one hold of a host was never released. That seed did so in 2 of 4 runs, and seeds 81 to 85 in none. The first run's record was deleted by mistake before anybody had found the cause.

In the second, the hold's token was made while the disks of all nodes were about to be lost, just after a checkpoint of a volume on shard 3. That is when a merge begins. The agent's server was replaced 10 s later.
The next server's journal had one request left, which waited for shard 1. The hold was made on shard 1, within a second of that shard's return.

## Cause

This is inferred from that record and the code, and was then shown against a fake node. The record has no calls of agents.

A forward may be answered early, and its choice is not repeatable. So the forwarding shard can lose it, and then decides a repeat afresh: it keeps the layers itself, or refuses because a cited hold has ended.
The receipt meanwhile gets a successor from the other shard. `Recover` released only what the token led to, and the ledger forgot the successor after a refusal.

A wrong guess was that the forward's record had expired. The token window was an hour.

## Fix

If a repeat does not reach the shard of the first answer, `Recover` releases that first hold too, or its successor. It does not if a running owner may be reading through it.

## What is left

The ledger knows the first hold only if the answer came, and only until the other shard has shipped it. Otherwise nobody does.

| Option, not built | Why not |
|---|---|
| Have every forward wait for the bucket | That is the root. It changes which answers may be early, so it needs the model `tail`, and it would stop some creations and extensions of volumes in an outage. |
| Keep each hold's ID in the journal | A new field, and it does not cover an answer that never came. |

The audit's `TestRecoveryOfSomeShards` met the same root twice with seed 91, under `wait_for_store = "never"`. The repeat of a root's add got a second hold, or `holder_fenced`. No data was lost.
Its checker excuses that for a lost parent's shard, and not for a lost holder's shard. It is unchanged, so it will fail again now and then.
