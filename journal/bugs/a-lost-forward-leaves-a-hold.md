# A lost forward leaves a hold

- **Status:** fixed, except under `wait_for_store = "never"`
- **Found by:** The promise check, run by a model.
- **Tests:** `TestATicketHoldersForwardOutlivesARecovery` in `internal/shard`, and `TestRecoverReleasesAnAddWhoseForwardWasLost` in `client`. `TestAForwardOutlivesARecoveryOfNodesThatNeverWait` and `TestRecoverReleasesAShippedAddWhoseForwardWasLost` are expected to fail.
- **Cost:** A ticket holder's add that is forwarded waits for one write of the log, as other callers' did already. That was not timed. The layers of sandboxes are never forwarded.

## How it showed

The configuration `tickets` with seed 76 broke promises 30 and 68: one hold of a host was never released. That seed did so in 2 of 4 runs, and seeds 81 to 85 in none. The first run's record was deleted by mistake before anybody had found the cause.

In the second, the hold's token was made while the disks of all nodes were about to be lost, just after a checkpoint of a volume on shard 3. That is when a merge begins. The agent's server was replaced 10 s later.
The next server's journal had one request left, which waited for shard 1. The hold was made on shard 1, within a second of that shard's return.

## Cause

This is inferred from that record and the code, and was then shown against a fake node. The record has no calls of agents.

A forward could be answered early, and its choice is not repeatable. So the forwarding shard could lose it, and then decided a repeat afresh: it keeps the layers itself, or refuses because a cited hold has ended.
The receipt meanwhile gets a successor from the other shard. `Recover` released only what the token led to, and the ledger forgot the successor after a refusal.

A wrong guess was that the forward's record had expired. The token window was an hour.

## It is a wrong answer too

The audit's `TestRecoveryOfSomeShards` [met it three times](../promise-check-with-seeds-91-to-93.md): the repeat of a root's add got a second hold, or `holder_fenced`. No data was lost.

A model then staged that on three real nodes with two shards. The bucket refuses the head of the holder's shard alone. A root is forwarded, and the other shard ships it. All disks are lost, `recover` runs, the host is fenced, and the add is repeated.
That test is in [the patch below](../../lab/alternatives/forward-again.patch). Each cell is two runs.

| | Before | Forwards wait | And with that patch |
|---|---|---|---|
| A ticket, with the default settings | `holder_fenced` | No forward is answered | Not run |
| `wait_for_store = "never"` | `holder_fenced` | `holder_fenced` | The first hold |
| The same, with the forward shipped | The first hold | The first hold | Not run |

## Fix

A forward waits until it is shipped, also for a ticket holder. No receipt could restore it. A shard that cannot write its head forwards nothing, so that its adds stay early.

The Go SDK had been mended first, and that still serves where a forward is early.
If a repeat does not reach the shard of the first answer, `Recover` releases that first hold too, or its successor. It does not if a running owner may be reading through it.

## What is left

Under `wait_for_store = "never"`, adds must go on while the bucket is down (promise 104), so forwards stay early. A repeat can then get another answer.
The first hold can stay too: the SDK's ledger knows it only if the answer came, and only until the other shard has shipped it. An `unwanted` repeat is also forwarded early, since its caller only releases the hold.

| Option | What it showed |
|---|---|
| Forwards wait there too | Not built. `TestResumesByNameGoOnWhileTheBucketIsDown` demands a forward in an outage, which is when the audit loses them. |
| Forward nothing that may be early | Built, and dropped. By reading, the audit would pass, but only because the add stays on the shard that loses it. Its repeat still gets a second hold, and the layers are lost as well. |
| [Forward a token again](../../lab/alternatives/forward-again.patch) if it is older than the last doubt and has no record | Built. The token's hash names the shard, so the staged case passes. But with a fourth shard in use it missed 479 of 662 lost forwards. It also sent 662 of 1,000 such adds to shards that were silent, where they would wait, against promise 37. |
| Ask every shard for such a token | Whole, but it needs a new call, and any shard that is down would hold up those adds. |

The audit's checker excuses such a repeat for a lost parent's shard, and not for a lost holder's shard. It is unchanged, so `TestRecoveryOfSomeShards` will fail again now and then. `make test-audit` does not run it.
