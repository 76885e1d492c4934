# Witnesses that had stalled were passed over

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestWitnesses` in `internal/store`, `TestSlowWitnessesDelayNeitherRoundsNorAnswers` in `internal/ownership`
- **Cost:** While so many nodes hang that no majority can look in the bucket, each seal, backup object and confirmation of a record waits 3.25 s, where a seal waited 250 ms and a record not at all. A call that seals more than about 8,000 objects then times out. If too few others can look, a busy peer now delays deletion and the end of a cold start. Pins no longer wait for witnesses.
- **Found by:** the tester of the fix for an address that comes to lead to a copy

## How it showed

A majority of the nodes was stopped for 3.5 s. At the moment when they continued, the other nodes' addresses for the store came to lead to a copy of the bucket.
The minority's ownership records counted as written, so the majority took the real bucket for the copy, and stopped. If the real store took 300 ms for a read, up to 1,116 snapshots were confirmed that only the copy had.

## What caused it

[Witnesses](an-address-comes-to-lead-to-a-copy-of-the-bucket.md) that had lately been silent got only 250 ms to find a layer, and no time to find a record. A node then went on with no witness at all, and dropped the denials that arrived a moment later.
The shortcut was there because a round waited for its witnesses, and pins may wait for the write after that round.

## How it was fixed

The shortcut is gone (`internal/store/witness.go`). A peer's past decides only how soon it is asked. Unless a majority has found the objects, every peer has 3 s to answer, for records as for layers.
So a dead or frozen minority delays nothing more than before.

- A task of its own now has the latest record confirmed, and notes it as written (`Owner.confirmLatest`). Neither pins nor rounds wait for it. Rounds must not, because a copy of the shard watches for a new record for only three periods.
- Every denial has the buckets compared again, even one that arrives up to 10 s after the node has gone on. For the next 15 s, it also counts as that peer's answer whenever the peer is too late.
- A call that fails is made once more. A connection is closed 3 s after its peer fell silent, which also ends a call that was sent a moment ago.
- The 3 s are counted in ticks, so a pause of the asking node does not use them up. No test shows this.
- A busy peer is no longer passed over for a record.

Three new cases of `TestWitnesses` and the test of the owner were seen to fail without the fix. Two older cases demanded the shortcuts, and were changed:
`WithNoPeerLeftANodeGoesOn` allowed no second wait for a frozen peer, and `ABusyPeerDelaysASealAndIsNoSignOfACopy` wanted a record to count in spite of a busy one.

A peer that does not answer within 3 s still looks like one that is down. That is part of [the open bug](most-addresses-come-to-lead-to-a-copy-of-the-bucket.md).
