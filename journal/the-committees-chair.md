# One chair for all nodes' seals

## The problem

Above five nodes a seal needs a majority as well as [its committee](witness-committee.md), because [a minority could otherwise vouch for a copy](bugs/a-minority-confirmed-layers-in-a-copy.md).
Each node wrote [a beacon](bugs/one-layer-vouched-for-a-copy.md) after its committee had answered, and asked half of all nodes for it, one poll at a time.

- A trace on seven nodes showed 62 ms of a publish there, with the store 20 ms away: the wait for the previous poll, the PUT, and the HEADs.
- The polls were quadratic. Sixty nodes at 24 polls a second would send 86,000 HEADs a second.

## What cannot be had

The proof needs an object that was written after the upload, and a majority that has read it after that. If that object is the layer itself, it takes one round trip, and a HEAD by half of the nodes for each layer.
If it is shared, it takes two round trips. We found no third way, so **a large and busy cluster pays one round trip more than a small one.**

| Option | Round trips after the upload | The cluster's requests | Verdict |
|---|--:|---|---|
| As it was | 3, and a queue | Nodes squared | The problem |
| Trust a poll for a second | 1 | Nodes squared, but rare | It seals into a copy for that second. |
| Check each connection once | 1 | Few | It misses a proxy that changes its target. |
| A fixed panel of five | 1 | 3 for each object | Three nodes are a majority of it. |
| All nodes create one key at once, and exactly one must win | 1 | Nodes, for each round | A copy that is fed from the original lets its nodes lose too. S3 also answers such races with 409. |
| Each node writes a beacon, and one listing finds them all | 2 | Nodes, for each round | A listing is slow and dear, and the keys must be in the order of time. Sixty nodes would come near S3's limit on writes. |
| **A majority looks for the objects** | 1 | Half of the nodes, for each object | Chosen up to seven nodes, and wherever seals are rare |
| **One witness, the chair, writes the beacon for all** | 2 | 2,000 a second at most | Chosen otherwise |

## The chair

Every node puts the same peer on its committee. That peer looks for the objects like any witness, and meanwhile writes a beacon. The majority then looks for the beacon, and for one of the objects, as before.
So a seal still costs three HEADs. Nothing but cost depends on the nodes' agreeing on a chair. One that fails is passed over, and the node writes a beacon itself for that batch.

The model `chair` showed that writing the beacon during the look needs one more step. If the chair's address changes between the two, the beacon is in the original and the layer in the copy.
So the chair looks for its own beacon after it has found the objects.

A chair vouches only with a true majority. A node may go on by itself when most peers cannot look, but a chair that is cut off must not extend that to a node which can reach them.

**What is left.** A chair whose address changes between those two requests is still misled if the copy gets the beacon from the original within one round trip, and if the sampled object is in both.
That is a case of what was left before: a node whose connections lead to both buckets. One node also sends a third of all seals' HEADs. At about 25 µs each, that is a core at 40,000 objects a second.

## What failed

The first chair had four times a witness's usual time. When the store stalled for everybody, each node gave up on one chair after another and polled for itself, and 100 seals took 2,882 questions.
`TestAStallOfEveryCommitteeDoesNotMakeEachSealAskAllPeers` allows 800. The chair's time now follows that of the rest of its committee, and rounds that pile up are spaced further apart.
