# Forking and rolling back on the host, from a capture

`ForkVolume` and `RollBackVolume` work from a [capture](captured-and-durable.md) that need not be durable. [Two models](../lab/model/hostfork_test.go) came first.

## The problem

Twenty forks of a running VM answered after 1.56 s, against 0.75 s on local files, and 0.44 s of that was the wait for the bucket. A rollback took seven calls, and could not reach the point
at which its sandbox was forked. While the bucket was away, neither worked at all.

## The options for a fork

| | Verdict |
|---|---|
| The child opens the capture's layer before that is published | The layer exists only once the earlier captures are durable, so nothing works in an outage. And the cache may drop its bytes. |
| The child reads through its parent's overlay | The parent could then not be closed, folded or found damaged by itself. |
| The child copies the captured generations | Twenty children of a 30 MiB step would write 600 MiB. |
| **The child gets hard links to those generations' files, and names its parent's hold** | Chosen. It is then an ordinary volume with unsaved changes, so restarts, reboots and failures need no new rule. |

## A fork's steps

1. Retain the parent's base, and link the generations up to the capture, with their checksums, into the child's directory. Write the child's record, which names the same owner in the journal of holds. No call is made.
2. The children of one capture share one memory image, which has its own links. An image needs an identity that is no layer's ID, since `.tidemark.captured`, `IsAsOpened` and Firecracker's base all compare heads. The prefetcher reads the chain, so `FS.Push` lays the captured pages over whatever it is given.
3. Once the capture is durable, the child moves to its chain, as the parent does in its last step, and drops the links. If the agent dies just then, and the parent has gone further still, the child keeps its links.
4. The child's first checkpoint waits for the capture's outcome. After a failure it still has the links, and so saves those bytes itself.
5. A child that is to be a sandbox is created by that checkpoint, as with `--save-as`. If the name has been taken meanwhile, the checkpoint fails, and the child keeps its writes.

A rollback makes a new volume in the same way, from a capture that still waits, from a prefix of the held chain, or from a pin. The new volume takes over the old one's place as the writer, and
its waiting captures. It then captures itself with no changes. So the catalog learns of a rollback as of any checkpoint, and its head never goes back (I18).

## What the models say

They have 994 and 136 states, and leave out the bytes, the quotas' arithmetic and reboots. A quota or a lapsed grant is a failed capture there. Each rule below is needed.

| Rule | Without it |
|---|---|
| A fork retains the base until its record is written, and that record counts as a user of the hold | The parent goes on and releases it, and the child's layers are deleted. |
| A child drops its links only for a chain whose hold the catalog has confirmed | The catalog loses the upload, and nobody has the bytes. |
| Nothing is folded into a generation that has links, and a capture that has failed cannot be forked | The child reads its parent's later writes. |
| A child's checkpoint waits for the capture's outcome | Each child stores the capture again. |
| A rollback's target is under the volume's hold, or is pinned first. That hold outlasts the earlier captures. | Retention deletes what the VM runs on. |
| A rollback is published after the captures before it, and under the writer's generation | A late capture undoes it, or a deposed host moves the head. |
| A grant says whether its host may create sandboxes under a prefix, and whether it may go back | Any host could. |

The catalog cannot see that a checkpoint has old files, so the last rule binds only a rollback that says what it is. A writer can always save whatever it likes.

## What building it settled

| Question | Chosen | Not chosen |
|---|---|---|
| A volume that rolls back | It is a new volume with a new ID, whose record names the old one. That one write is the rollback. The old volume saves its captures with no name, and then hands over its place and its receipts. | An overlay that is replaced in place. The kernel's pages, the memory image and all notes about the VM go by the ID, and each would need its own undoing. Or writing the old bytes back, which takes as long as there are changes. |
| How a generation knows that it is shared | A flag that is never cleared, which a new process sets from the files' counts of links | The count alone. A sibling that has just dropped its links may still be reading. |
| A target in the held chain | A chain of the first layers, on the same hold. The record lists the checkpoints that end in those. | A pin, which needs the bucket |
| Which hold's terms count | The target's hold may be older, or another sandbox's. So the hold with the latest terms becomes the new volume's extension. | |
| A child's sandbox under grants | The scheduler creates it empty, and extends the child, as for `--save-as`. That needs nothing new of a node. | Terms that a node derives from a prefix |
| The disk's budget | A delta that has other links when it is loaded counts against no share | Once for each link, by which twenty children of a large capture could not write |
| Too many descriptors | Each child opens every generation. If they would take the pool's reserve, the fork waits until the capture is durable. | A refusal |
| The fork point | A child keeps a hold on it for life. A volume that was opened reaches it through its chain, its image or a pin. | A hold for those too, which would keep every merged layer of a long-lived volume |

A volume's next checkpoint after a fork or a rollback waits on the same channel as it would for an earlier checkpoint of its own. So the order needed no new rule.

`TestForksEqualByteArraysThroughEverything` forks and rolls back at random while the process dies, the disk fills and uploads are refused. `TestRandomWorkWithForks` does so with real agents, which it kills.

## Grants

At first only the agent looked at `may_roll_back`, when it was called. That left two ways to roll back without the right. A renewal could withdraw it while the rollback waited. And a child that was about to become a sandbox did not count as one.

| Option | Verdict |
|---|---|
| The node refuses a head that does not lie on the last one | A merge, and a checkpoint that replaces the layer which it has rewritten, have just that shape. |
| The agent calls `RollBackSandbox` | A capture that is not durable has no snapshot to name, and the call would need its own place in the order of captures. |
| Only the rollback's own checkpoint says what it is | Once that is refused, the next checkpoint has the same old files. This is the model's `laterCheckpointsSayNothing`. |
| **Every checkpoint says `rolls_back` until one is saved** | Chosen. The volume's record has that fact already. The node checks it against the terms, before the decision, so no row changes. |

The agent still checks first, by the same function, so that a refusal drops no writes.

A fork takes two kinds of grant. The call's own pins a capture that a merge has left behind; without it, such a fork was simply refused. A child's extends that child within the call, so twenty children with sandboxes take two calls in place of twenty-two.
A child's grant is used at once, since it lapses unused within the token window, which an outage may outlast. Terms with which the host could create the sandbox later were not built for that reason.

## What it gains

**Twenty forks miss their aim of 1.2 times local files.** These are from `benchvm -generations 1 branch`, with QEMU's emulation, four cores for the host and the store 20 ms away. Each time is the median child's first answer.

| | Forks, s | Local files, s | Ratio | A checkpoint and opens, ratio |
|---|--:|--:|--:|--:|
| A quiet machine, 68a4f1d4, four rounds in two runs | 1.60 to 1.76 | 0.49 to 0.82 | **2.1 to 3.3** | 2.2 to 3.7 |
| A busy machine, with `--no-shared-memory`, three rounds | 1.20 to 1.40 | 0.70 to 0.83 | 1.5 to 2.0 | 2.0 to 2.3 |
| The same machine just afterwards, with the default | 1.82 to 2.06 | 0.70 to 0.88 | 2.1 to 2.9 | 2.3 to 2.7 |

**[Sharing memory with relatives](relatives-share-memory.md) seems to cost these forks half a second.** That is one pair of runs. Siblings have one image anyway, so try first to leave their starts untraced.

On the quiet machine, the call took 74 to 199 ms. A rollback took 52 to 75, and its VM had answered after 284 to 345.
A third run there failed, because the VMs on local files raced for one socket. That is mended.

So the call is a tenth of the wait, and the rest is processor time for starting VMs. In one profile, QEMU used 3.0 of 6.4 s, and the launchers and the openers of its files 1.7.
A command's start has since gone from 35 ms of processor time to 22, by [holding off the collector](../internal/base/startheap/startheap.go).
What a fork surely gains today is that it needs no bucket.

### Without the launcher

The agent now [starts a VMM with neither process](starting-vms.md#no-process-beside-the-vmm). `benchvm branch` times both ways in turn. These are ratios to local files.

| | The agent starts them | `volume qemu` | A checkpoint and opens |
|---|--:|--:|--:|
| A quiet machine, three rounds | Void | **1.5 to 1.8** | 1.8 to 2.1 |
| A machine that lost most of its processor time to others, one round in each of two runs | 2.1, 2.8 | 2.4, 3.0 | 2.0, 2.3 |

**The aim is still missed, and the new way has no valid time on a quiet machine.** There it took 3.6 to 4.6 times as long as local files. The benchmark's guest took the blank line before each of the agent's questions for a request, and printed a traceback.
That is mended, and the second row is from afterwards. In the quiet run the start itself took 0.45 s on average, where local files had answered after 0.63.

The call alone took 74 to 162 ms there, and the aim allows 125 in all. In one profile of forks of both kinds, QEMU had 77% of the processor time. The largest part of the agent's was decoding pages for the children's new memory file, which the parent's file has cached.

## Under real VMMs

`TestFirecrackerIsForkedAndRolledBack` and its twin for QEMU run a guest under KVM that verifies every page. In each of four rounds they fork it, let all work on, kill the server in every other round, save a child, and take the parent back.
Both passed at the first try, with Firecracker 1.16.2 under its seccomp filter and QEMU 7.2.

## What is left

- A memory image keeps its links until its last VM ends, although the capture's layer has the same pages by then.
- A child whose parent is discarded saves the parent's capture itself, and so does each of its siblings.
- A capture's memory cannot be offloaded while a fork shares generations of a capture that has failed.
