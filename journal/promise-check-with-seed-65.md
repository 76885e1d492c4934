# The promise check with seed 65

These are the first runs since rows moved into memory, calls were batched, and layers began to point to their ancestors. A model that wrote none of that ran them.
Each run had 300 s of faults and about 1.5 cores, on a machine that was busy with other tests. The commit is the product's.

## The runs

| Commit | Configuration | Faults | Calls | Result |
|---|---|--:|--:|---|
| c9d732ee | `secure` | 59 | 28,837 | Held |
| c9d732ee | `disks` | 74 | 27,834 | Held |
| 6b67e550 | `repeats` | 67 | 31,534 | **One violation of 96,** traced to the check |
| 6b67e550 | `upgrade` | 66 | 26,819 | Held |
| f85a4d15 | `retention` | 63 | 36,446 | Held |
| 824a7165 | `memory` | 57 | 30,284 | Held, with 485 refusals of new layers |
| 824a7165 | `growth` | 61 | 25,016 | Held |
| 824a7165 | `syncs` | 60 | 97,911 | **One violation of 96, a bug that is now fixed. One of 35,** traced to the check |
| d27b929a | `five` | 62 | 25,238 | Held |
| d27b929a | `colddisasters` | 57 | 45,835 | Held, through `old_disks` and `rolled_back_disks` |
| e0604908 | `window` | 76 | 31,033 | Held |
| e0604908 | `clocks` | 76 | 37,104 | Held |
| e0604908 | `repeats`, with the changed check | 71 | 39,709 | Held |
| 770516f5 | `postgres` | 76 | 36,384 | Held |
| 770516f5 | `upgrade`, again for the fences and the names' copies | 63 | 15,262 | Held |
| 770516f5 | `colddisks` | 64 | 28,175 | Held |
| 770516f5 | `lasting` | 62 | 34,128 | Held |
| 770516f5 | `sandboxes` | 78 | 34,041 | Held |
| 770516f5 | `powercuts` | 67 | 20,213 | Held |
| 770516f5 | `mappings` | 102 | 3,579 | Held |
| 770516f5 | `plain` | 78 | 80,290 | Held |

The log of fences is in 824a7165 and later commits. The names' copies and shared holds are in e0604908 and later ones.
After a power cut, deletion resumed within 13 s of the 60 allowed. Service beside a dead node took up to 7.5 s of 10.

## The bug: a repeated `undelete` succeeded without its name

An `undelete` brought its snapshot back, and gave up during a power cut before shard 0 had set the name. Its repeat read the snapshot, found it alive, and exited with 0.
Three seconds later the name was still `not_found`, and `name remove` said that there was none, although the cluster still meant to set it. Nothing was lost, and the bug is older than these changes.

All three SDKs begin an undeletion with `GetSnapshot` and `or_trashed`, so the server now finishes the renaming before it answers that read. The other way was to have each SDK send the undeletion again.
The cost is that this one read needs shard 0 while a name is owed. `TestARepeatedUndeletionWaitsForTheNames` fails without the fix.

## Changes to the check

A model that did not write these has read and accepted them.

| Change | Why |
|---|---|
| After an unanswered `rm NAME` whose repeat gets `not_found`, the load waits up to a minute for the deletion. It sends no further deletion, and then looks as before. | Shard 0 had removed the name just before all nodes were killed. It came back 28 s later, and finished the deletion within half a second of the check's look. The API promises just that, and nothing had been acknowledged. |
| The store may refuse to start, with exit code 1 and that reason, while its syncs are made to fail. | In `syncs`, one such fault began 1.7 s after the last had restarted the store, which was still replaying its log. Any other exit still counts, and `doctor.py` has two lies for that. |
| In `memory`, only `AddLayers`, `Publish` and checkpoints may be refused for memory, and only while a node is short of it. | That is the new promise 118. It has three lies. |
| A part that is spread over prefixes counts as its layer's. | Otherwise its early deletion would go unseen, and a live one would count as garbage. |
| A node that answers with no replica is no silent voter. | [The review](replaced-tests.md) of the last change found that gap. |

The configurations `repeats`, `memory`, `colddisks` and `colddisasters` are new. So are three names that move seldom, since the other two move too often ever to be copied.
The first `repeats` had only 7 squashes and 12 warmed snapshots, so it now pushes a root's children at once.

## What did not run

- For lack of cores and time, 12 of the 31 configurations: `losses`, `failover`, `disasters`, `pgdisasters`, `squashes`, `moves`, `tenants`, `pgtenants`, `noresend`, `tickets`, `wakes` and `outage`.
  Begin with `failover`, for PostgreSQL's rows in memory, and with `wakes`, `tickets` and `squashes`, for the fences and the names' copies through a recovery.
- `syncs` was not repeated. So only its test has met the fix of `undelete`, and only the lies have met the store's new excuse.
- No run has c4d7f4ca, a fix of releases for another holder, or any later commit.

## New promises that this check does not judge

[The list](../docs/evidence/promises.md) has gained rows 117 to 130. [The earlier gaps](promise-check-with-seed-64.md#promises-that-this-check-does-not-judge) remain.

| Gap | Promises |
|---|---|
| No rule | 121 to 123, 125 to 127, 129 and 130. Overload (125) was left out, since the door closes only at hundreds of calls in progress, and this load has about a hundred threads. |
| Batched calls | The recorded clients use JSON. Only the agents and the commands take the batched path, and they are judged by their files and errors, not call by call. |
| The committee (123) | Up to five nodes it is a majority, and no run had more. |
| Full memory (118) | A node is restarted far over its limit. None grows into it, or gets room back by deletions. |
| The names' copies (128) | A reply does not say where it came from. In `repeats`, three reads succeeded while their node was failing to find shard 0's leader. No rule demands that. |
