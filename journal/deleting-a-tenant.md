# Deleting a tenant

In a trial, deleting a tenant took three steps, and `prune` promised "at most 738 MiB" where under 1 MiB was freed.
Both were to be mended without changing a decision or a row. The options that lost were rejected by reasoning, and not built.

## Deleting

| Option | Outcome |
|---|---|
| A mark on the namespace, which refuses writes while shards empty it | The best for users, but it needs a row on each shard and a check in each publish. |
| One call that deletes whatever is there | A late copy of it would undo an undeletion, or delete the work of the name's next owner. |
| A loop in each SDK | It would be written three times. |
| **Pages whose token names what the next call deletes** | Chosen. Each deletion states its count of undeletions or its generation, as a user's would. |

The token is not signed, because the shards check each deletion against its caller. Nothing stops a tenant that still has its key from writing again.
A name of the namespace that points to another's snapshot stays, since its removal could not be undone, and would let a rule delete that snapshot.

## What it frees

Each shard counts down the references of the layers that the deletion would let go of, and goes up from those that have none left.
If a link would end, the parent's shard is asked again, with that link's hold counted as released.
The answer is for the present: a hold that is about to end counts, and so does a child that is garbage but not yet condemned.

## Byte-hours

These were not built. They need a sum in the ledger's rows, and a rule for whose clock counts while a shard is down. Until then, sample `namespace get --fresh` each hour.

## Times

Each is one run, on three cores of a busy machine, with one node and the store in memory. All the snapshots share one layer.

| Snapshots | `PlanDeletion` | `namespace delete --now` |
|--:|--:|--:|
| 1,001 | 12 ms | 0.28 s |
| 50,000 | 38 ms | 2.5 s |
