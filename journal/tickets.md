# Holders with tickets

## The problem

[The doubt](doubt.md) ends without an operator only if every holder of an early grant can get it back, and says when it has. No client could.
The agent's server may be killed between any two steps, and a pin must cost no more than it does. [The log's page](../docs/internals/log.md#what-a-holder-does) has the rules that came of this.

## The options

None of the losing ones was built, and nothing here is benchmarked. The choices rest on counting syncs and calls.

| Question | Option | What became of it |
|---|---|---|
| How does a client learn that there are tickets? | Call `TakeTicket`, and see | An older node's "unimplemented" is no stated refusal, so the router would retry it for ever. Commands would need shard 0 too. |
| | A field of the topology | **Chosen.** Every journal asks for that anyway, and the router's probes notice a later change. |
| Where do receipts go? | In the journal's entry of the request | That entry ends with the release, which must be kept longer. It is read only by `Recover`, which can wait for any shard. |
| | In entries of their own, the **ledger** | **Chosen.** It answers roll calls from the moment the journal is open, and works in memory for the benchmark. |
| Is a receipt synced? | Yes | A second sync for each pin |
| | No | **Chosen.** It has to outlive only the process. A pin gains one `write`, and a second when it is settled. After a failed write, the call is repeated with `durable`. |
| When is a grant settled? | By a durable call at once | One write of the head for each pin |
| | Only at a roll call | The ledger grows, and each roll call needs every shard. |
| | By later replies, or else by a call after 15 s | **Chosen.** That is at most one more call for a grant or a release, and the shard has shipped by then. |
| What of a deposed group's reply? | Ask again until another group answers | The router would ask the same node. |
| | Ask again with `durable` | **Chosen.** A deposed group cannot ship. |
| What of a Draft whose layers are lost? | It takes the new IDs, and uploads again | **Chosen** for the SDK's users |
| | It fails with `ErrLayersLost` | **Chosen** for the agent, which has recorded the IDs, and has closed the layer's scratch files. It repeats the checkpoint from the frozen overlay. |

## What went wrong

| Fault | Found by | Now |
|---|---|---|
| A durable `GetHold` said "released" at once. A deposed group says that of every hold of its successors, and the holder would discard its receipt. | Reading; `endIsDurableUnshipped` | That answer waits for its own commit. |
| `Recover` repeats a pin under its token. A shard that had lost it refused it, if the snapshot was deleted, and the hold counted as lost. | Reading; `repeatOutranksReceipt` | Another outcome than the journal's has the receipt presented. |
| A renewal of an unshipped hold with no ticket sets the flag for others. The agent's checks of its holds would have made an operator necessary. | Reading | The router adds the holder's ticket to every renewal. |
| The ticket was handed back in `Manager.Close`, which the agent never calls. | `TestStatusNamesTheHostsThatDeletionWaitsFor` | The server does it as it ends. |
| A test froze all nodes to copy their disks, and then waited in vain for an `AddLayers`. The likely cause is a failover, after which L5 allows none in an outage. | One run of two, on a very busy machine | The tests of lost layers destroy the disks, which needs no freeze. |

## Grants, TLS and PostgreSQL

Receipts already carried a hold's terms and key. Reading found three faults around them, all where hosts need grants.

| Fault | Now |
|---|---|
| A checkpoint that was waiting when its shard came back cited its lost hold before the roll call, and was refused for good. | A cited hold that a receipt can restore gives `unavailable`. |
| The agent checked its holds without their proofs. So it replaced a hold that its receipt would have restored, and the replacement allows only reading. | Every check is a renewal. |
| A grant's extension is a Draft. After a restart, the successor of a lost one was released for being on another layer. | An extension takes any hold of its owner, and is settled before a checkpoint cites it. |

## One roll call

Agents also answered a roll call in their heartbeats, before deletion resumed after a restore. That needed stored lists of agents and of their reports, senders, sequences and a file of risks, and had bred seven bugs.
A ticket that is silent needs none of that.

| Question | Option | What became of it |
|---|---|---|
| When are all holds checked? | At every roll call | A power cut would cost 400,000 calls and need every shard, and one damaged layer would stop all deletion. |
| | Only after a shard has gone back | **Chosen.** |
| How does a ticket outlast a new secret? | Register, enrol again, check, and hand the old one back | `attach` may not know how its holder was registered. |
| | Shard 0 knows it by its token, and signs it again | **Chosen.** |
| What of an agent that is not upgraded? | Do not wait for it | Its volumes could lose their layers. |
| | A placeholder that never answers | **Chosen.** The operator must upgrade or fence it. |
| Who replaces a lost hold? | The agent, `attach` and `Hold`, each in its way | That was the cause of the second fault above. |
| | Only `Hold` | **Chosen.** The agent only pins a chain that has no hold at all. It also no longer lists its holds every four minutes. |

These stay, because a salvage needs them: the agent's list of released holds, reading on a proof (`KeepDoubtful`, `OpenOnProof`, `recoverForgotten`), `uploadOnSurvivors`,
and the second look in `publishNext`. `PinAgain` stays for released programs, and the product no longer calls it.

## A shard that is down

A holder used to settle everything, and wait for its calls in flight, before it answered. So one shard that was down held up the doubts of all others.
It now settles only what awaits an ended group, and B10 rejects the late replies. The model `linked` passes with that, and fails if either the link's `awaits` or its group is ignored.
For that the model had to learn that a lost add is sent again with `durable`, as the code always did.

## An attach that is killed

| Option | What became of it |
|---|---|
| The next command on its machine hands the ticket back | Not enough by itself, since there may be no next command. |
| Shard 0 ends it when a new boot registers | A clone looks the same. |
| It takes no ticket | A salvage would not wait for its VM. |
| A ticket that gets no early grants, for which only a salvage waits | **Chosen,** together with the first. Its one pin came before its ticket anyway, and so was always durable. |

Its release was durable too at first, and `TestAttach/Faults` showed that Ctrl-C then failed while the store was down. It is early now, and a later command settles it.

## Python and TypeScript

They have no journal, so they set `durable` in bare pins, adds and releases. Each then takes one write of the head longer, up to `log.spacing` more on a busy shard, and fails while the bucket is down.
That was not measured. Without it, one pin makes every crash of the next week need an operator. `early_answers` chooses that.

## Groups in replies

G19 needs the group in refusals too, so it is a header, and on a multiplexed connection it follows the leader's URL. Rejecting lower groups for ever would strand every running client
after a rollback of both catalog and bucket. Forgetting them after a while would let stale answers back in. So a lower group is accepted once it has written its head.

## Disasters under load

`internal/agent/disasters_test.go` runs two agents that open, save and close volumes all the time, mostly on two shards. Before each fault they start VMs whose holds are unshipped, wherever that is possible.
The times are seconds from the last start or command, until both agents had made two more checkpoints, and until an older layer was deleted. Each is from one run, with six tests sharing three cores.
`record_every` was 1 s.

| Fault | Serves | Deletes | Limit |
|---|--:|--:|---|
| All nodes are killed and started | 4.7 | 10.0 | Deletes within 60 |
| A restart beside a dead node | 7.0 | 13.0 | Serves within 10 |
| A power cut beside a dead node | 4.4 | 9.7 | The same |
| An old disk beside an absent voter | 5.6 | 9.6 | |
| All disks destroyed; two of three; all rolled back | 0.7; 0.8; 1.5 | 5.5; 6.7; 4.7 | |
| The old cluster wakes during `recover`; afterwards | 1.9; 1.0 | 6.8; 5.4 | |
| `recover` beside a running majority that is cut off from the bucket | 2.4 | 5.8 | |
| PostgreSQL: a crash; a rollback; the database destroyed | 0.7; 6.3; 7.0 | 0.9; 6.8; 8.6 | |
| The bucket is down for five minutes | 1.5 | 1.9 | |

The restart beside a dead node is the slowest, since its surviving peer waits 3 s before it consents, and the question takes 3 s more.
Under the race detector it took 7.3 s. Six of these tests at once on three cores then ran out of their 250 s, so they were run two at a time, as `make test-long` does.

No test deposes a running majority by a copy while agents hold layers, because a copy needs a network of its own.

## What is left

- An agent whose state directory is deleted [leaves its ticket](bugs/a-deleted-state-directory-leaves-its-ticket.md), until its holder is fenced.
- A host that has never heard of a recovery goes on with deposed nodes until those reach the bucket. Deletion waits for it meanwhile.

## Ctrl-C while the bucket is down

Commands set `durable`. So one that was interrupted in an outage could not learn its hold's ID, and the hold stayed until a later run.
The repeat of an abandoned request now sets `unwanted`, and is answered early without a ticket. A durable release also stands in an outage, although its answer waits.
Two tests had frozen the whole store to keep several commands waiting with their holds. No command gets a hold once an outage is known, so those tests now stall only the transfers.
