# The trash

## The problem

A layer was gone 80 ms after a mistaken `rm`. A backup could not help, since it has no layers. Under `gc pause` the bytes stayed, but publishing the head again failed with `wrong_key`,
because the tombstone drops the key. One wrong `prune` by a scheduler's key could destroy a tenant.

## How a snapshot is kept

| Option | Result |
|---|---|
| A third state of the snapshot's row, between live and deleted | Not built. Every reader of snapshots would need to know it: pins, names, successors, retention, squashes. One that forgot would let a trashed snapshot displace a live one. |
| A delay in the collector | Not built. It keeps neither key nor labels, and it slows the reclamation of every program's deletions. |
| A reserve, as a squash leaves | Not built. Reserves exist for lost commits, and go once the bucket has the log. |
| **Delete as before, and keep a copy of the row with a reference of its own** | Built. No reader changed. The copy is made in the one function that all deletions pass, so a rule, an expiry, a squash and a sandbox all honour a namespace's least time. |

Two things were missed in the first sketch. A tombstone is forgotten after the token window, and authorisation needs its namespace, so the trash now stands in for it.
And a publish's token must be remembered for as long as its snapshot can come back.

A squash's original goes to the trash too if the namespace has a least time. That doubles the storage for that time, but the catalog cannot check that a copy has the same files, so the exception would be a way around the setting.

## Late and repeated requests

`DeleteSnapshot` has no token. It needed none while a deletion was final.

| Option | Result |
|---|---|
| A token, with `BeginChange` | Not built. It adds a commit and a record to every deletion, and a deletion follows nearly every publish. |
| An undeletion makes a new ID | Not built. It is safe, but a scheduler's database has the old ID. |
| Compare the request's date with the undeletion's | Not built. The caller's clock would decide. |
| **Each request states the count of undeletions that it expects** | Built. The count is nearly always 0, so the SDKs guess that, and read it only after a refusal. |

An SDK must not read the count and try again if its own earlier try is what was undone. My first rule was to try again only if the refusal answered the first try. That refuses an honest deletion whenever the first node in the list is down.
So the node also says how long ago the undeletion was at least, by [three measures](bugs/an-undeletion-did-not-age.md), and the SDK compares that with how long its call has run. The caller's clock is compared with no other.

A program that states no count must still be able to delete. It is refused for an hour after an undeletion, or the token window if that is longer. Retention spares the snapshot for the same time,
or a rule would delete it again within a minute. A request with no count that is delayed for longer than that does undo the undeletion.

That was a loss, and no longer time would have closed it: a late request and a new one have the same bytes. So a request with no count now expects 0, for ever, and `prune` states the count that it has listed.
The price is that a program of the last release cannot delete a snapshot that somebody has undeleted. It is told why, and `tidemark rm` can. Only rules and `prune` keep the hour.

The model `trash` has 912 states. Each of its eight broken variants fails.

## Making room

Deleting is the documented cure for a full quota or bucket, so the default trash must yield. Emptying it when usage *reaches* the limit does not work: a 5 GiB layer is refused at 96 of 100 GiB.
Emptying it after a refusal comes too late, since a refusal is final, and `rm` followed by `push` used to succeed. So the decision is left open, shard 0 asks the shards that have the namespace's snapshots,
and the caller gets `unavailable` for up to ten seconds after any of them has dropped something. At first each shard asked by itself. It then missed a shard that had dropped its last snapshot and still had the bytes, and refused too soon.
A shard asks in vain at most once a second for a namespace.
All of the yielding trash goes at once, because no shard knows how many bytes a snapshot alone keeps.

Only the full namespace's own trash is emptied. A trashed fork in another namespace can keep its parent's bytes for its 30 minutes.

## Deleting a snapshot with its names

`rm --named` removed the names, deleted, and put the names back if that was refused. A quota or a Ctrl-C could stop it from putting them back. Now shard 0 removes them and records the deletion in one decision, and drives it to its end.
Putting the names back is still needed, as a successor may go meanwhile. It must prepare the snapshot again, or a duplicate of the deletion leaves a dangling name: that is the variant `putBackUnprepared` of the model `unnaming`.
The names keep their room in the quota meanwhile, so names still never pass it.

## What the simulation found

The family `Trash` found two bugs of mine. Seed 2: replies left out the count of undeletions, so no SDK could have deleted a snapshot again. Seed 748: of two drivers of one deletion with names, one gave up,
and the other then told its caller `snapshot_named`. It also showed that my checker was too strict. If an undeletion comes before shard 0 has heard that the deletion succeeded, the names come back too, which is harmless.

The first run of the promise check with the trash showed that the audit log read each deletion's author from the tombstone. So an undeletion took the deletion out of the log, and a second deletion changed the first one's author.
The log's own row now has the author. An undeletion itself is not in that log.
