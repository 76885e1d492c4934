# A node confirmed snapshots that were only in a copy of the bucket

- **Bugs:** K1, C4
- **Status:** fixed
- **Tests:** `TestANodeThatIsLeftWithTheOldBucketStoresNothingThere` and `TestACopyOfTheBucketWithoutRecordsGetsNoLayers` in `test`, `TestNodesCompareTheirBuckets` in `internal/store`, `TestANodeThatHasMovedAloneStoresNothing` in `test`
- **Cost:** There is a new call between nodes, and a node that starts makes five small requests for each peer and bucket before it writes anything; it repeats them with one peer every 15 s, and a move to another store needs every node.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

An operator moved to another store and missed one node's file, or gave one node an unfinished copy that had no ownership records yet. That node went on leading, and a third to a half of the confirmed snapshots were only in the bucket that the other nodes did not have. `status` reported nothing.

## What caused it

Each leader compared only its own shard's record with its own bucket. A copy with the latest record passed, and so did one with no record. Nothing compared two nodes' buckets.

## How it was fixed

`store.Comparison` proves that a peer has the same buckets: the node creates a probe, the peer overwrites it, and the node reads it back. Until it has passed, the guard of each bucket refuses records, claims and layers. A node that fails is unfit to lead, and `status` names it.

- The proof comes before the first record, because one record in the wrong bucket makes the right one look stale.
- URLs are not compared, since one bucket may have several gateways. The writes go both ways, since a replica that is fed all the time would pass in one.
- A peer that is already at work outweighs any number of newcomers. Otherwise nodes that are changed one at a time would outvote one that is still writing.
- A node that leads nothing passes only with a majority, or with a peer that is at work. So the node that happens to start first does not decide for all.
- A leader that finds no record claims no block, and its node is unfit to lead until it finds one.
- A peer that is down, is of the previous version, or knows its bucket to be stale has no vote. But an objection stands while its peer is silent, or a node that has failed would pass as soon as it is cut off. It ends if a peer that is at work has the same buckets.

A leader that hears from no peer cannot tell whether they are dead, or are writing to another bucket. But it knows whether its own configuration has changed. So the file `shared-stores` remembers the stores
with which a node last passed. With others, or after it has failed, the node waits until every peer has answered, or one that is at work vouches for it.

A node that has passed asks one peer again every 15 s, and stops if more of its peers are at work with other buckets than with its own. That notices an address that comes to lead to a copy. Until then, [witnesses keep the node from confirming anything there](an-address-comes-to-lead-to-a-copy-of-the-bucket.md).

## Limits

A node that waits for a peer which is gone for good stays refused until an operator deletes `shared-stores` and restarts it. `status` names the peer.

## Review

A second engineer looked for false verdicts. A peer whose gateway gave false 404s, and which then died, kept a healthy node from its bucket for good, although a working peer had confirmed that bucket. That is fixed, with a case in `TestNodesCompareTheirBuckets`.

A third engineer saw the repeated comparison's test fail without it, and found two faults. With only two nodes running, neither had a majority against it, so they wrote to different buckets for good.
And a peer's lasting false 404s kept a node that started from its own bucket. Now one rule judges every comparison, and a peer confirms a 404 with a create-only write.

A fourth engineer checked the case of the dead peer, whose fault is now a real copy of the bucket. It is as strict: it fails if the objection is made to stand.
