# A mirror in another region

**This is a design. Nothing of it is modelled, built or measured.**

## The problem

If the bucket or its region is lost, so is everything since the last manual copy. That copy needs deletion paused, which is four days for 4 PB at 100 Gbit/s.
A store's own replication will not do. Amazon's needs versioning, which nodes refuse. It copies objects in no order, so its log would name layers that it lacks, and it would repeat a mistaken deletion at once.

## A cut

A *cut* is one head of each shard, as bytes. The mirror is whole at a cut once it has those heads, the segments and bases that they name, and every layer that is sealed and not condemned in them.
It also has the keyring, the revocations, the tickets' stubs, the withdrawals and the claims, which are copied after the heads were read.

The mirror has one mutable object, its *record*. That names the last whole cut, that cut's time, and the first site's generation. It is replaced on condition that it is unchanged, as a head is.

1. Note the store's time, and read every shard's head. The record will show that time. Every snapshot that was acknowledged before it is in those heads (I2).
2. Ask each shard what was sealed and what was condemned between the last cut and this one.
3. Copy the layers that were sealed and not condemned, and the log's new objects. Each is one create-only PUT with the checksum from the row.
4. Write the heads under the cut's number, and replace the record.

A layer that is born and dies between two cuts is never sent. With a cut every 10 s and one copy taking under 10 s, the lag stays under 30 s.

**The heads are not read at one instant.** One shard's head may have a child whose parent was sealed on another shard after that one's head was read. Such a child was not acknowledged before the cut's time, but it would show as a snapshot.
Its link has the rows of its ancestors, so step 2 can name those layers too, and the mirror then has the bytes. The parent's shard still lacks the row. So the start on the mirror must either make that row from the link, or drop the snapshot and say so. That is the first thing to model.
The other direction is a parent that was condemned in a later head, while an earlier head still has its child. Naming a link's ancestors covers that too, if their deletion is held back.

## How the mirror learns of layers

| Option | |
|---|---|
| List the bucket | It needs no node. But each round is 32 listings for each shard, it misses a layer that was added long before its upload, and absence would have to mean deletion (I13). |
| Read the log | The mirror would need the master key, and could read every layer. |
| Put a list in the clear into heads and segments | It needs no node, but makes every publish's write larger. |
| **A call that the leader answers from its log,** as the feed of events does | Chosen. It gives keys, sizes and checksums between two positions, and nothing of a tenant's. |

The first cut, and one after a hole in the log or a salvage, takes its list from a base. While the nodes are down the mirror stands still, but so do the users.

## Holding deletion back

The mirror tells each shard the position of the cut that it is copying, and the shard commits that. The collector then puts off deleting a layer that was condemned after that position, for 30 minutes at most.
This is a reason to keep a layer, and never one to delete it, so no invariant changes (I5). No save waits for it. The position must be committed before the heads are read, so it is the last cut's until the new one is known.

If the time runs out, a copy meets a 404. The mirror gives that cut up, keeps what it has copied, and takes a new one. Each cut then needs less, so even the first copy ends, with no pause of deletion, if the link outruns the new bytes.
A layer that is missing or damaged at the first site would stop every cut. So the list must say which layers the shard already knows to be lost, and the record counts them.

## Deleting from the mirror

Only a shard's word that a layer is condemned, in a cut that has become whole, and after the operator's delay. A 404 or a listing deletes nothing.
The layers of the last whole cut are thus never deleted, and a start on that cut need not wait for late DELETEs.

A salvage at the first site can bring a layer back that the mirror has deleted. So the mirror dates its DELETEs from before its last record, as leaders do (I6), and makes no cut of a new generation for 20 minutes.
Layers that only an abandoned cut needed are condemned later in the same log, so they go too. Those of a history that a salvage has left need a comparison with a base.

## Sharing the work

Processes share a cut's lists by the hash of a layer, in a fixed number of parts. Each takes a part by a create-only object with a time limit, and writes another when it is done. Whoever finds all parts done replaces the record.
A part that is copied twice does no harm, so nothing depends on those limits, and a process keeps no state. Its requests to the first bucket have the class `Background`.

## Starting on the mirror

1. Replace the record by one that says *promoted*. Every mirroring process then fails at its next record, and its DELETEs concern only layers that the cut does not need.
2. Put the cut's heads in their places, and run the salvage's steps without its wait. The record stands in for its listing of layers, which `fsck` makes up for later.
3. Recover, in the same command.

**The new site must not issue an ID that the old one has.** The old site may go on, and a late copy of its layer could land under a key that the new site has given to another (I4). So a promotion claims its blocks of serials far above any that the old site could reach.
Neither site has the other's keys to write with, and only the mirroring processes have both. The way back is a mirror in the other direction, into an empty prefix.

A drill runs the salvage's reading and mending on a local disk, and looks for each layer. It writes nothing, and the delay keeps its cut whole meanwhile.

## What to measure first

A salvage loads all shards into one process. Whether that takes under five minutes for 20 million layers decides whether it must mend shard by shard.
