# A sandbox is a row

## The problem

The catalog did not know what a sandbox is. A scheduler had to make a checkpoint on a host and then move a name, which is two calls on two
machines. In a service that was built as a new user would build it, one crash between them made a sandbox resume from its template, although
a later checkpoint had been acknowledged. Nothing kept two hosts from running one sandbox, and retention had to guess which checkpoint was newer.

## The rules

A sandbox is one row, with a name, a *generation*, a writer, a *sequence* and a head. Each rule is one decision under a token.

| Rule | Without it, in `lab/model` |
|---|---|
| Every open takes a new generation, from the shard's counter | `onlyTakeoverRaises`, `generationRestarts`: a late request deposes the wrong writer |
| An open starts from the head that its own decision pins | `opensAnySnapshot`: a lost write |
| A takeover and a close name a generation | `blindTakeover`, `blindClose` |
| Releasing a hold frees no place | `releaseCloses` |
| A checkpoint names the generation and the sequence | `noGeneration`, `noSequence` |
| So do a rollback and a deletion, and they depose the writer | `rollbackIgnoresSequence`, `rollbackIgnoresGeneration`, `rollbackKeepsWriter` |
| A push needs a free place, and names the sequence | `pushIgnoresWriter`, `pushIgnoresSequence` |
| The head goes only with its sandbox | `headCanBeDeleted` |
| Keep-last counts live checkpoints, in the deleting decision | `countsNumbers`, `noRecheck` |

## Choices

These were made by reasoning and by the models. No two designs were timed against each other.

**An open is a `Pin`.** A call of its own was the first idea. But an open makes a hold, and a hold's request must be journalled, repeated after
its caller has given up, limited, authorised by a grant and renewed. All of that exists once, for `Pin`. The SDK adds only that it closes an open
whose caller has given up or died.

**An open names the sandbox's ID, and not its name.** A retry by name could reach another shard once the sandbox had been deleted, be told
`not_found`, and leave its first hold behind for ever. A grant has the ID, so only callers without grants pay a round trip for that.

**A fork whose base is on another shard is opened in two steps.** A snapshot and a hold are always on the shard of their layer, so the sandbox's
shard can neither publish nor pin that base.

| Option | Why not |
|---|---|
| Put the sandbox on its base's shard | Every fork of one template would share a shard. |
| Begin each sandbox with an empty layer of its own | Nodes write no layers, and every creation would cost a PUT and a level of depth. |
| Let the client pin the base | Each SDK would repeat the protocol, and a grant would have to make two holds. |

So the row keeps the base through a link. The open takes the place and is recorded as a forward, and the node then pins the base under the
same token. If that is refused, the node frees the place before it answers, since the caller never learns the generation. The first code did that for
`token_expired` too. But a late copy of an open gets that answer once its writer has released the first hold, so it closed a sandbox that was in use.
The simulation showed it in one of its first 3,809 schedules.

**A push is one decision.** As an open, a checkpoint and a close, a push that was killed would leave a writer behind, and repeating it would
need a takeover. A checkpoint with generation 0 does all three. With `stay_open` it leaves out the close, which is how a deposed volume
becomes the writer of a new, empty sandbox. A host's terms outlive its open, so under a grant this may fill only an empty sandbox.

**The number of anchors is fixed when sandboxes are first used,** and not at the founding. That needs no migration, and a cluster that has
grown meanwhile needs no pointers. Shard 0 chooses it once, and each shard that has a sandbox keeps a copy. A pointer remembers the latest token that
it has sent on, and is dropped only when both shards' horizons have passed that. The model `anchor` fails without either.
It also found a bug in the first code, which was written before it: an anchor refused an old token only when it had no pointer. So a creation
that the anchor had run and forgotten could run again on a new shard, through a pointer that another creation had made.

**A deleted sandbox waits as one row,** and its checkpoints stay as they are until its time is over. Moving each of them to the trash would make
both the deletion and its undoing unbounded, with states in between. A checkpoint that may have a name is then turned into a snapshot that has
expired, so that retention's existing steps with shard 0 delete it.

**An expiry has a version.** The first draft named the time that it replaces. But "never" repeats, so a late request could have shortened a life
that had since been made endless again.

**A creation under a new token succeeds if it would make the same sandbox.** Comparing the names of the sources was wrong: a fork of a sandbox
that had moved on would have returned the older fork. It compares the layers.

**The agent finishes an open whose caller has hung up,** for up to 30 s. Undoing it at once, as for a snapshot, would let the caller's repeat find its
grant used up, or the place still taken by its own first try. A close is recorded as the name of an empty file, which fits on a full disk.

## What the tests showed

| Test | Result |
|---|---|
| The simulation | It catches each of 18 planted bugs, 17 of them within 700 schedules. |
| The promise check, `sandboxes` with seed 1 for 150 s | 225 opens, 674 checkpoints and 224 refusals of deposed writers, through 37 faults. No promise broke. |
| The scheduler in `examples`, in one run | 62 resumes and 42 checkpoints, through 62 kills of the scheduler and 7 of an agent. The bucket ended empty. |

None of these sent a `Pin` in JSON at first, and the short cut that encodes that reply left out the generation. The test that counts that message's fields showed it.

## Early opens

Sandboxes were off at first, because a restore or a forced start could take a sequence back. They were switched on once the bucket had the log.
Opens and closes then waited for a write of the head, so a resume by name was slower than a pin, and failed in an outage.
[The log's page](../docs/internals/log.md#sandboxes) has the rules that replaced that wait.

These are medians of 40 calls in one run, with three nodes on three busy cores and the store 20 ms away. An open by name or with a base on another shard makes two calls.

| Pin | Open by ID | Open by name | Base on another shard | Close | Open until promised |
|--:|--:|--:|--:|--:|--:|
| 3.1 ms | 3.6 ms | 11 ms | 10 ms | 5.1 ms | 39 ms |

The last is about what each open cost before. The choices below were only reasoned.

| Question | Option | What became of it |
|---|---|---|
| What restores a lost place? | The receipt of the open's hold | That hold may be on another shard, and a merge releases it while the volume still writes. |
| | A receipt and an entry in the ledger of its own | **Chosen.** It is the same type of receipt, so one rule restores the place, the token's record and the hold. |
| Who presents it? | Only the roll call | A checkpoint that came first would be refused for good, and the repeat of an open would depose its own writer. |
| | Every request about the place | **Chosen** (`checkpointIgnoresReceipt`, `repeatIgnoresReceipt`) |
| What does the close of a lost open do? | It records any higher generation, as in the first model | It deposes a rival that has already saved, so both lose. Any host could also close any sandbox by naming a large number. |
| | It restores the open by its receipt, and then closes | **Chosen.** The model `resume` passes with it, in 2.3 million states. |
| What if a late copy of a lost open has taken the place? | Give the first generation back | Generations would fall, and the receipt of a closed successor could take the place again. |
| | Count the copy as a rival, and free its place | **Chosen.** The writer keeps its overlay. Only a copy that outlives the crash can do this. |
| Is a close with no ticket early? | Yes, like a release | Nobody would repeat it, and the sandbox would need a takeover. |
| | No, but it takes effect even in an outage | **Chosen** |
| How long can a place be restored? | For ever | No place could ever be promised. |
| | During the doubt | **Chosen** (`reinstatesAfterTheDoubt`) |

Three reads waited for the bucket without need, and would have stopped a resume by name in an outage: the number of anchors on shard 0,
an anchor's pointer, and a sandbox whose writer was fenced. The first receipts did not name their sandbox, and restored nothing. The simulation showed that in its eleventh schedule.

The simulation's seed 70 showed a leak that stays. An open pins a base on another shard, its reply is lost, and so is its record. If the retry is then refused, or finds a checkpoint,
nobody knows of that hold, which keeps the base until its host is fenced or reboots. Any lost forward can do that. The cure would be for such opens to wait for the bucket, and they are the first resume of most forks.

## Beside the last release

An older node refuses the rows of a shard that has sandboxes, so it never leads one. But it ignores `beside` and `checkpoint` in binary requests. It could have added a
checkpoint's layers on a shard of its own, and acknowledged them as a plain snapshot. So those two calls first ask the node for its protocol, as a deletion into the trash does.
An open asks only after a refusal, so it stays one round trip.

## `rm acme/box`

A snapshot's name has a tag after a colon, and a sandbox's cannot, so no argument means both. But a user may leave out `:latest`.
So `rm` and `undelete` refuse a sandbox's name while a snapshot has, or had, that name with a tag. They ask for the ID.
