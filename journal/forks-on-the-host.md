# Forking and rolling back on the host, from a capture

This is a design, with [two models](../lab/model/hostfork_test.go). **None of it is built.** Today a fork waits until its parent's [capture](captured-and-durable.md) is durable.

## The problem

Twenty forks of a running VM answered after 1.56 s, against 0.75 s on local files, and 0.44 s of that was the wait for the bucket. A rollback takes seven calls, and cannot reach the point
at which its sandbox was forked. While the bucket is away, neither works at all.

## The options for a fork

| | Verdict |
|---|---|
| The child opens the capture's layer before that is published | The layer exists only once the earlier captures are durable, so nothing works in an outage. And the cache may drop its bytes. |
| The child reads through its parent's overlay | The parent could then not be closed, folded or found damaged by itself. |
| The child copies the captured generations | Twenty children of a 30 MiB step would write 600 MiB. |
| **The child gets hard links to those generations' files, and names its parent's hold** | Chosen. It is then an ordinary volume with unsaved changes, so restarts, reboots and failures need no new rule. |

## A fork's steps

1. Retain the parent's base, and link the generations up to the capture, with their checksums, into the child's directory. Write the child's record, which names the same owner in the journal of holds. No call is made.
2. The children of one capture share one memory image, which has its own links. An image needs an identity that is no layer's ID, since `.tidemark.captured`, `IsAsOpened` and Firecracker's base all compare heads. The prefetcher must push no page of the chain that the links hide.
3. Once the capture is durable, the child moves to its chain, as the parent does in its last step, and drops the links. After a restart it pins that by the capture's receipt.
4. The child's first checkpoint waits for the capture's outcome. After a failure it still has the links, and so saves those bytes itself.
5. A child that is to be a sandbox is created by that checkpoint, as with `--save-as`. If the name has been taken meanwhile, the checkpoint fails, and the child keeps its writes.

A rollback makes a new volume in the same way, from a capture that still waits, from a prefix of the held chain, or from a pin. The new volume takes over the old one's place as the writer, and
its waiting captures. It then captures itself with no changes. So the catalog learns of a rollback as of any checkpoint, and its head never goes back (I18).

## What the models say

They have 994 and 79 states, and leave out the bytes, the quotas' arithmetic and reboots. A quota or a lapsed grant is a failed capture there. Each rule below is needed.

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

## Not settled

- A volume that rolls back keeps its name, so either its ID changes under its callers' handles, or an overlay must be replaceable in place.
- The disk's budget counts a generation once for each link.
- Under grants, the child's holds have its parent's terms, and so its parent's sandbox. Step 5 needs terms that a node derives for the new one.
