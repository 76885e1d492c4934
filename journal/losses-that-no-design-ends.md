# Four losses, and which a design can end

## The problem

Four open losses had outlived several fixes. Each was to be ended by design, or shown to have no fix before it became an assumption. Two are now assumptions, and two stay open because a fix exists.

## A snapshot on damage: the gap is closed, and the rest is assumed

After a false report, a layer has a respite in which reports hold up no save. A true report in that time was answered at once, and a save could follow it.
Somebody must wait for the node's reading, and it need not be the saves. **The reporter now waits:** a report is answered once saves wait for a reading that begins after it, or that reading has ended. A false reporter then delays only itself.

The model `suspect` has the respite in its true variant now (270 states). It also showed that a report must wait during any earlier reading, which may end in a respite (`answersDuringAReading`). A report that finds the list full gets `unavailable`.
It costs a failed read up to the 2 s for which it already waited. After those the reader gets its error, with its report stored and unanswered.

| Option | Why it lost |
|---|---|
| A respite for each reporter | Many hosts behind one bad proxy would each earn their own, and could stop a template's saves for good. One reporter's true report after its false one would still pass. |
| No respite | Any reader of a template could stop its forks' saves. |

The rest has no fix. Take two runs that are alike until a node's last read of a chain, whatever it reads. In one, the store then damages a layer. The save gets the same answer in both.
So the guarantees assume that the store keeps what it has confirmed, and reports only shorten the time in which damage goes unnoticed. They still do not reach a save while the layer's shard is down, since one dead shard would otherwise stop saves on all. A new sandbox does not wait for another shard's suspects, though its saves do.

## A clone of a silent host: assumed

[Its entry](bugs/a-clone-with-the-same-identifiers-fenced-its-original.md#what-is-left) shows that the agent and the nodes see the same bytes after a reboot and after such a copy. A reboot must free its holds, so the copy does too. Two more ideas fail on the same two histories.

| Idea | Why it fails |
|---|---|
| Ask the cloud for an instance's ID | Where that differs, the firmware's UUID normally does too, and that is checked already. |
| Release only the holds that the disk's journal names, and fence nobody | The original's VMs use just those holds. |

## The host's `sync`: open

The kernel's flag `FUSE_HAS_SYNCFS` is the fix, and this machine's kernel does not offer it. It was not built blind, since it also makes each `sync` of the host wait for a stopped agent.
A file that the agent keeps dirty would show it each `sync`, through the writeback. That was not built: current kernels are not known to wait for a FUSE mount's writeback there, so it could only narrow the window.

## A node that is resumed with no gap: open

[The nodes cannot tell](bugs/a-node-was-resumed-from-its-memory.md#why-the-nodes-cannot-close-the-rest), but a roll call after every failover would end the loss. So it is no assumption that must stay. Its price is that one dead agent stops deletion after any change of leader.
It was not built. A receipt restores a pin only in a gap of serial numbers, so each failover would have to begin a new group, and claim a block in the bucket before it grants. I14 spares pins just that wait.
Answering early only once every replica has the commit was considered too. It would put each pin behind the bucket whenever one node is down, and two resumed nodes would still lose a hold.

A second look, before the protocol was closed, found that the block is not the obstacle. Each epoch already skips 2²⁰ serials and records them as a gap (G21), so a lost pin's serial could be restored after a plain failover.
What is missing is on the holder's side. It drops a receipt once the shard's shipped counter has passed it in the same group, and a new leader's skip passes every lost serial at once. So replies, receipts and roll calls would all have to go by epochs.

| Option | Why it was not built |
|---|---|
| A doubt after every failover | A machine that dies often takes an agent with it, and then no older layer is deleted until somebody fences that host. Each doubt also calls every host, and refuses the old tokens of callers that do not check receipts (H5). |
| A doubt only until the old leader has shown its log | That spares handovers and restarts, but not the death of a machine, which is the case above. |
| No deletion for 15 s after a failover, by when holders have settled | It narrows the window. A paused holder settles nothing, and silence is no answer. |

None of these was modelled. The loss needs a reverted VM, a second node that dies and a third that lags, all within one unshipped pin's 10 s. The first option would cost something at every loss of a machine. So the bug stays open, with a known fix.

## One token on two shards: no fix keeps the shards apart

Take shards A and B, with A cut off, and a token that names no shard. In one run, A has pinned a snapshot under that token. In the other it has not. B then gets the same pin in both, and has the same rows and messages.
It must refuse in the first run, and grant in the second, since a shard's pins go on while another is down. Giving each token a home shard only moves the choice: pins would then stop with that shard, and take two commits.

A token that names its shard has no such second run, but released programs send plain ones. Both holds are real and can be released, and the SDKs never use a token twice. The bug stays in the list, because its answer is still not the documented one.

## `BeginChange` stays

The SDKs and the command line of 0.3 call it before each change of a setting, and its guide to the API tells other clients to. Nodes must serve those.
