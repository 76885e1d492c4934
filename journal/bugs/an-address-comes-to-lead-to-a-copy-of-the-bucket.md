# A node's address came to lead to a copy of the bucket

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestWitnesses` in `internal/store`, `TestALeaderWhoseAddressComesToLeadToACopyConfirmsNothingThere` in `test`
- **Cost:** There is a new call between nodes; each seal, backup object and confirmation of an ownership record waits for it and for one more request to the store, in parallel at half of the cluster's nodes, so the store's load for each seal grows with the cluster; and a peer that hangs can delay a seal by 250 ms, or by 3 s if no other answers.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

This is the part of `redirected-bucket` that can be fixed. [The rest](most-addresses-come-to-lead-to-a-copy-of-the-bucket.md) has a file of its own.

## How it showed

The address of a running node was made to lead to a copy that had the latest ownership records, as DNS could. Until its next [comparison](nodes-used-different-buckets.md), up to 15 s later, the node confirmed snapshots that only the copy had.
It also wrote its records there. So the other nodes took the real bucket for a stale copy, and the cluster went on in the wrong one.

## What caused it

Such a copy answers every request as the original would, so a node alone cannot tell them apart. And a comparison says nothing about any later moment.

## How it was fixed

A node that has found a layer in its bucket now asks other nodes, its *witnesses*, to look for the same objects in theirs (`internal/store/witness.go`). With the node itself they must be a majority of the cluster.
If it gets too few, and more peers deny the objects than find them, the seal gets `unavailable`, and the node compares its buckets within 2 s. The objects of a backup are confirmed in the same way.
So is the ownership record of each round, before the catalog notes it as written. The real bucket is then never older than what the catalog knows, and the other nodes go on with it.

- The witness looks for the very object. One probe for a batch of seals would cost less, but after a change of DNS a node has connections to both buckets, and the probe may take the other one.
- It does not matter where a host's address leads. Its layer is sealed only if the leader and the witnesses all find it.
- A peer that is down, is of an earlier version, cannot use its store, or knows its bucket to be a copy has no vote. So no failure of a peer stops a seal. A witness confirms a 404 with a listing, so a false one is no objection.
- After 250 ms more peers are asked, and the late one is asked last from then on. Every 15 s it gets another try, besides the others. A peer that had let 3 s pass got less time, which was [a bug](witnesses-that-had-stalled-were-passed-over.md). A peer that is overloaded is at work, so a seal waits for it or for another.
- Pins ask no witness, and since the fix of that bug they wait for none.

The test with real nodes was seen to fail without the witnesses for layers, and also without those for records.

The open bug's test demanded that the node allow no upload to the copy. Allowing one asks the store nothing, and loses nothing. The new tests demand that the layer is not sealed.

## Review

A second engineer found five faults, and saw a case of `TestWitnesses` fail for each before fixing it. Three let a layer be sealed in the copy:
a seal had at most two witnesses, which could have the copy too; it asked at most four peers, which could all be down while another could look;
and a witness that lacked thousands of objects confirmed every 404, answered too late, and so lost its vote. It now answers at the first.

A witness also took other nodes' layers for its own uploads, and so could miss that those were being refused. And a peer that hung was waited for again every 15 s,
which held up pins where answers wait for the store. Besides, an overloaded peer was reported as a sign of a copy, and now has an error of its own.
False 404s, older peers, revoked peers and two buckets were checked only by reading, and nothing was measured under load.
