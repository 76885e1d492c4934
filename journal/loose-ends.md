# Eight suspicions that had no test

Each came from reading the code, and was [left open](breaking-the-log.md#what-it-left) at the time. Nothing here was benchmarked.

## What was real

| Fault | Fix | What else was considered |
|---|---|---|
| After a salvage, an agent answered the roll call although a broken volume's hold was lost. Such a volume can be repaired, and its base could then be gone. | Its chains are checked like any other's. A volume with no readable record answers no such call until it is repaired or closed. | Confirming the holds that no record names. After a restart those are simply absent, so that would prove nothing. |
| In a doubt, a base's shard turned every denial of an open into `hold_in_doubt`, which the SDK never repeats. The sandbox's place stayed taken. | `overloaded` stays what it is. The SDK repeats an open that is left in doubt, as one with a lapsed grant is, until it is decided. | Repeating every such request. A pin that replaces a lost hold uses its token again, so the repeat could release a hold in use. |
| A supervisor started a new program's server on an older agent's volumes, with no check. | That server exits before it changes anything, and VMs wait until the earlier program is back. | Serving the other volumes. Those that are too old would fail their VMs' writes, and the journal would get entries that the earlier program does not know. |
| After a rollback of the bucket, a journal's grants all waited for it. | The ledger asks `ConfirmGroup`, as the router does. | Asking at a roll call too. Shard 0 often knows only a lower group, so every holder would cause a write. |

## A mistaken word after an upgrade

The last release acknowledged links, names and fences before its records named them, and its rounds repeated those after each unclean stop.
[Without the rounds](without-rounds.md), an operator who wrongly vouched for old disks let a shard delete the parents of other shards' snapshots.

| Option | What became of it |
|---|---|
| Run `fsck` first | It checks each shard against itself and the bucket, and so would find nothing. |
| Call it an assumption | The other shards know better, so a design can close it. |
| Bring the rounds back | They also give new tokens, and drop what is lost. A salvage does both. |
| **Repeat each request once, within that resume** | Chosen. What can be made again is, and anything else sends the operator to `salvage --disk`. |

It runs only while that one pause stands. A lost hold, or a lost snapshot with no name and no child elsewhere, leaves no trace on another shard, and still rests on the operator's word.

**[Since closed](bugs/an-upgrade-before-a-restore-was-resumed-kept-layers.md).** The last release ended the holds of links that a restore had lost, or had given new tokens, only after `gc resume`. An upgrade before then leaves those holds for ever.
The same pass could find them, but releasing one is a deletion, and needs a proof and a model of its own. A salvage ends them.

## What was not

- **A copy that deposes a running majority** lost no checkpoint and no agent's hold, even those that the original granted afterwards on a snapshot that the copy had deleted.
  A copy has its original's URLs, so the test tells them apart by the process that owns each connection.
- **Unclean upgrades** were run on the real programs of formats 8, 9 and 10, by the messages and the manual (`test/unclean_upgrade_test.go`). All ended whole.
  A first draft upgraded too soon, before the old nodes had loaded their backup, and so found a trap. The new nodes made an empty shard 0, which stopped at the bucket's record.
  But the messages led to `salvage --disk`, which took that shard for the catalog. A salvage now ignores a shard 0 that has never served, and names the backup.

## A squash during an upgrade

[That case](breaking-the-log.md#a-squash-during-an-upgrade) needs the loss of all of a shard's disks before its first base. Both versions assume that one disk survives until then, so P1 stands.
But the last release's guide said that its backups keep an original which `rm` or `prune` deletes after its name has moved, and a mixed cluster does not keep that promise.
It is a limit of the upgrade, whose steps say to squash nothing meanwhile. This was decided by reading, and had no test.

That decision was wrong, since advice is no fix for a loss. An upgraded shard 0 now leaves a squash's move of a name undecided until every shard has a base, so the original keeps its name and cannot be deleted.
The cost is that such a squash waits for the end of the upgrade. `TestASquashMovesNoNameUntilEveryShardHasABase` checks it.
