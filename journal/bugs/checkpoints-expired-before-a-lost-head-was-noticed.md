# A sandbox's checkpoints expired before the loss of its head was noticed

- **Status:** fixed
- **Tests:** `TestAnExpiryNoticesADamagedHeadAndSparesTheCheckpointBefore` in `test`; `TestTheLastWholeCheckpointOutlivesUnnoticedDamage`, `TestEachCheckpointIsReadOnceHoweverManyGo`, `TestHangingObjectsHoldUpNoOtherExpiries` and `TestCheckpointsGoAlthoughEveryOtherReadFails` in `internal/tenancy/retention`
- **Cost:** A node downloads about once each layer of a sandbox whose checkpoints go by age. A checkpoint that does not descend from the one before, as after a merge or a rollback, has its whole chain read. Checkpoints outlive their expiry while the store is silent.
- **Found by:** A model, while fixing [the case of a known loss](a-rule-emptied-a-sandbox-with-a-lost-head.md).

## How it showed

A bit of a head's layer was flipped. The earlier checkpoint then expired, and nothing was left to roll back to.

## What caused it

Only deletions in favour of successors read what they kept. Expiries, rules by age and `prune --older-than` relied on the head without reading it.

## How it was fixed

They now delete a checkpoint only once the shard has read every byte that the next checkpoint adds to it (`laterCheck`). If this checkpoint could be restored, so can the next, and that one goes by the same rule. So the newest whole checkpoint always stays.
If the next one is known to be damaged, as after a rollback, the head takes its place.

A check that meets damage reports it, as any reader does. The shard then raises its alarm, `status` names the loss, and all the sandbox's checkpoints are spared. Like every alarm, it pauses the shard's deletion.

Each checkpoint has its own request to the store, and each namespace's checkpoints expire in a lane of their own. Other snapshots wait for no reading.

## What failed

[The first fix](../../lab/alternatives/read-the-head-before-expiry.patch), a patch against ebeea344, read the head instead, with the check that a successor gets. A tester (a model) broke it in two ways.

| | Reading the head | Reading the next checkpoint |
|---|---|---|
| One head's object hangs | The batch had one deadline, and its HEADs all came before its GETs. No tenant's checkpoints expired. | Other tenants' went within 3 s, and those of the tenant's other sandbox within 15 s. |
| `prune` of 150 checkpoints in six sandboxes | It read the head again for each. | 152 GETs and 160 HEADs. |
| A checkpoint a minute, each kept for an hour (calculated) | Each expiry reads 60 layers whole, and the ends of the rest. | It reads one layer. |

Remembering which layers were read would have cut that cost too, but would trust old readings. Reading only the ends of objects would miss a flipped bit.

## What the fix broke

A tester (a model) found two hangs in it.

**One tenant took all of a node's read streams.** A batch made 32 calls, each allowed 64 streams, so hanging layers of eight parts took all 128. On a store with no checksums, other tenants' saves then waited 13 s, once a minute.
The calls of a batch now divide one call's streams equally (`store.AmongCalls`, `TestABatchOfCallsLeavesStreamsForOthers`). One pool for the batch was rejected, since a sandbox whose objects hang would take it from the tenant's other sandboxes.
It costs a layer in a full batch six of its eight streams.
Two batches that hung at once still took all 128, so all batches together now have 96 (`TestSeveralBatchesThatHangLeaveStreamsForSeals`). One that hangs leaves 32 of those to the others. Two still delay the other batches, but no seal.

**`prune --named` never gave up on an unreadable layer.** It deletes a named snapshot by a call of its own, which had not read the store before. That call now gives up as the others do (`TestPruneGivesUpOnAnUnreadableCheckpointAfterANamedOne`).

## What is left

Until damage is noticed, due checkpoints before the newest whole one still go. Damage that comes after the reading can leave none whole, which no check can prevent.
A hanging object delays its own tenant's batch by 13 s, once a minute. For a rule, it delays the shard's pass over the rules by as much, as it does under `--keep-last`.
Damage in a layer of another shard keeps the checkpoint, but is not reported.
