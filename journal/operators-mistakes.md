# Mistakes of an operator that lost data

A third reviewer read e013007 and asked what an operator might do by mistake. Each suspicion was tried on real processes.

## A node with a copy of the bucket

The ownership record protected the bucket from a copy of the catalog. Nothing protected the catalog from a copy of the bucket, which has the same
marker and a record of the same history. One node of three was restarted with a copy's address. It got shards, and 18 of 30 acknowledged snapshots went to the copy
while `status` said that all was well. A cluster that was moved to an unfinished copy published a snapshot with half of its chain in each.

| Option | Why not, or why |
|---|---|
| Compare the nodes' store addresses | Nodes may rightly use different gateways, and it misses a move of all nodes. |
| Each node writes a random object that a peer must read | It would catch a live replica too. It misses a move of all nodes, and needs a new call and a rule for peers that are away. |
| **Remember the last confirmed record's number** | Chosen. It is one number in a commit that was made anyway, and it covers both cases. |

The model `stale` shows three things that it needs. The number must be read *before* the record, because rounds overlap. It must be the last
*confirmed* number, and not the last prepared one. And an epoch must judge the record before it claims its block. That last rule costs the first new layer
after a failover one more GET and one more commit. Pins do not wait for it.

The verdict is kept in the node's memory and not in the catalog, since the other nodes may have the right bucket. The node is unfit to lead until the record changes.

Torture then failed. Its fault `clone` is meant to show a copy of the cluster the records as they were when the disks were copied, but showed the last ones that
a node had *read*, which are one write older. The copy now refused those, and so never tried to delete. Counting that refusal as a pass would have made the
fault toothless, so the proxy now reads the records again at that moment.

**Not closed:** a copy that has the latest record passes. An idle shard writes one every 10 s, so a live replica usually does. The second option would close that.

## A restore into the bucket of a healthy cluster

The file for a rehearsal still named the real bucket. The restore asked, but did not say which bucket it meant. All nodes exited within seconds, and their
intact disks were refused from then on. A takeover leaves 30 s for a running original to write first, but a restore ends the original sooner than that.

The command now names the bucket, and watches the records for a period and a fifth before it acts. Comparing a record's time with the store's clock would spare
that wait, but would make a clock decide. Twelve seconds are little beside a restore.

## Pruning while the newest snapshot cannot be read

`prune --keep-last` stopped for a layer that the store denied, but not for one that it kept failing to send, although `fsck` had just named it.
It deleted the only snapshot that could be restored. It now stops for both. The list of unreadable layers is in the leader's memory, so a failover empties it.

## Ending one's own pause ended the alarm's

An operator's pause and an alarm's were one switch. A script ran `gc pause`, two disks were replaced, and its `gc resume` printed `running`. The shard had lost
holds meanwhile, and the layers under 10 of 10 VMs went. Other alarms that rang during an operator's pause were not even recorded.

Asking before every resume would break the scripts that are harmless, or teach them `--yes`. So only a shard with both kinds of pause needs `--alarm`.

## A restarted attach served another disk

The runbook has hosts pin again after a restore, which for `attach` means a restart. Its hold was not in the backup, so it looked its name up afresh, and
the name had gone back too. The running VM read another snapshot's blocks at the same socket, with no error.

The journal of holds cannot remember this, because any command that recovers it drops a hold that has ended. So `attach` keeps a file for each address.
It refuses, and does not pin the earlier layer by itself: once a token has expired, a lost hold looks like one that was released for a new VM, and that VM would get an old image.

## A merge whose hold was lost

A merged layer waits under a hold of its own for the next checkpoint. When that hold was released by hand, every later checkpoint failed with `layer_condemned`,
until the agent restarted. The change that lets a volume outlive a restore cured this too, since it drops the merge whenever a parent is gone. It now has a test.

## Keeping a newest snapshot that does not last

A fourth reviewer read the code for expiry and encryption, and found the same mistake as above twice more. Both lost the only good snapshot, with no error.

- `prune --keep-last 1` kept a snapshot that had a lifetime of four seconds, and deleted the permanent one before it. Then the namespace was empty. A namespace's rule
  leaves snapshots with an expiry out altogether, but `prune` should still be able to delete those. So it now deletes none in favour of one that expires sooner.
- After a root key was lost, `fsck` named the snapshots that could not be decrypted. Both `prune` and a rule kept those, and deleted the older ones that could.
  They now unwrap the key of each snapshot that they rely on. `status` still does not show this state; only `fsck` does.

## Recovering from a lost master key beside a running node

The guide says to keep a node running, and to put an earlier keyring in the bucket. If a root key had been added since, the node saw a rollback, and within two seconds
wrote the keyring back under the lost master key. `keys rotate` then failed. A node whose file no longer has that key now uses the one that opened
the bucket's copy, which also saves the later root keys.

## What held

- Three restores in a row, two of them interrupted, with a newer backup after an older one, `gc accept-loss` between them, and shards added between the backups.
- A restore with the stores in another order, or with too few shards. Both were refused.
- Two prunes and two squashes that raced with a VM's pushes, while nodes were killed.
- A copy of a running agent's state directory, which checkpointed and closed its volume.
- A copy of the catalog with a fence agent and an old suspect. All hosts are silent to a copy, so it fences nobody. A fleet of one was not tried.

## A later review, of the agent and the tenants

A fifth reviewer followed the guides literally, with agents and grants. The first two of these lost a snapshot that had been confirmed.

- **A fork took its original's place.** A fork on the same host inherits the grant's labels. Under the rule that the guide recommends, which keeps the last checkpoint of each
  sandbox, the fork's first checkpoint had the original's only one deleted. A warning would reach no caller of the SDKs. A hidden label for each fork would put a special case into every rule, and
  a host cannot read the rule to see whether it matters. So the agent refuses such a checkpoint until the caller gives a grant or labels. It cannot tell whether those are the right ones.
- **`snapshot expire --never` had a snapshot deleted.** An expiry takes a snapshot out of the namespace's rule, and removing it put the snapshot back. The command now asks, and the API refuses unless the request sets `accept_retention`.
- **Moving the agent's state directory to a larger disk** made its holds foreign. With grants it could pin nothing again, so disks gave `EIO`, and the unsaved writes
  of a volume whose snapshot was gone could not be saved. It now cites the foreign hold.
- **An agent with the nodes of another repository** said that it was fenced, and advised closing its volumes. That would have dropped writes which the right address saves.
- **A rotation whose third step was skipped** passed the check of the fourth. Once the old key was gone, deleting the keyring, as the guide says, had a node put it back under that same key.
- **After a move to another store,** a running VM's reads waited for the next renewal of its URLs, up to 20 minutes. They are now renewed when the store does not answer.
- `fence` asked about an ID, and did not say whose it was or that the host had just been heard. `--cache` could name the state directory, although the cache may be deleted at any time.
- Step 6 of a restore said to stop the VMs whose pins are refused, although step 8 can save those only while they run.

Three more were closed later.

- **Deleting a generation or a map file** from the state directory made the next server serve the older bytes with no error. A fold removes such files too, so their absence
  proved nothing. Each overlay now has an inventory of its files. That costs one small write and a rename for each file that a generation changes, and for each generation that is folded.
  It was not measured. A volume that the previous version opened has no inventory until its next write.
- **A checkpoint that named no VMM** paired old memory with a newer disk if its VM was resumed from a pushed snapshot, which has no description of a VMM.
  Files called `memory` and `state` do not prove that there is a VM, but a wrong refusal costs only a flag, `--as-is`, and a wrong guess the other way corrupts a guest.
- **Two requests that replaced two snapshots by each other** deleted both, since each found its copy alive. Ordering the snapshots would prevent that, but a copy has its
  original's age, IDs of two shards have no order in time, and tokens have the hosts' clocks. A count of copies in each row needs a new row format. So a leader
  lists the snapshots that it is replacing in memory, and confirms none of those as a copy. Both requests may be told to try again, and the first to do so wins.

These held: twelve disks emptied in a row under writes, waiting only for `/readyz`; a move from http to TLS under a volume with unsaved writes; a restore with grants while the agent was stopped;
an agent with another host's credential; and `node remove` of the only replica, which never says that the directory may go.

## The last review

A reviewer who had seen none of the code had twenty minutes with ad0b50d, and again succeeded.

| What they did | What happened | Now |
|---|---|---|
| Copied the agent's state directory over an older copy of it, after failed checkpoints | A generation that had been folded came back, and hid newer bytes | The inventory remembers folded generations. |
| Emptied a map file | Older bytes were served | It is a clear error. |
| Gave the agent a lifetime of 585 years | It overflowed to 3 s | It is refused. |
| Deleted a volume's `record` file | Its unsaved writes vanished without a word | Not changed. The guide warns against it. |
| Thawed a host whose checkpoint had failed, after another host had moved on | The late snapshot outranked newer ones under a retention rule | See [snapshot-ages.md](snapshot-ages.md). |

No review has yet failed to find such a fault, so expect more, above all in the agent's state directory.
