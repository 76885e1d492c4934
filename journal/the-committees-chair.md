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
| **One witness, the chair, writes the beacon for all** | 2 | Bounded, whatever the size | Chosen otherwise |

## The chair

Every node puts the same peer on its committee. That peer looks for the objects like any witness, and meanwhile writes a beacon. The majority then looks for the beacon, and for one of the objects, as before.
So a seal still costs three HEADs. Nothing but cost depends on the nodes' agreeing on a chair. One that fails is passed over for the next.

The model `chair` showed that writing the beacon during the look needs one more step. If the chair's address changes between the two, the beacon is in the original and the layer in the copy.
So the chair looks for its own beacon after it has found the objects.

A chair vouches only with a true majority. A node may go on by itself when most peers cannot look, but a chair that is cut off must not extend that to a node which can reach them.

**What is left.** A chair whose address changes between those two requests is still misled if the copy gets the beacon from the original within one round trip, and if the sampled object is in both.
That is a case of what was left before: a node whose connections lead to both buckets. One node also sends a third of all seals' HEADs. At about 25 µs each, that is a core at 40,000 objects a second.

## What failed

The first chair had four times a witness's usual time. When the store stalled for everybody, each node gave up on one chair after another and polled for itself, and 100 seals took 2,882 questions.
`TestAStallOfEveryCommitteeDoesNotMakeEachSealAskAllPeers` allows 800. The chair's time now follows that of the rest of its committee, and rounds that pile up are spaced further apart.

### The collapse on sixty nodes

That was not enough. On sixty noisy machines with thirty buckets, at 8,000 references a second, most checkpoints took over 5 s from the first second, which was worse than with no chair. The stores got 294,000 HEADs of beacons a second, against 130,000.
Every local test had one bucket, and we had counted a round as two HEADs for each witness. It is one for each witness and bucket, which was 900 there.

| Fault | Now |
|---|---|
| The rounds' spacing ignored the buckets. | It is at least 2 ms for each. |
| A chair that took 250 ms was passed over, and its callers wrote their own beacons, several at a time. That load kept every chair late. | A chair that is not silent has 6 s or more. |
| Any node could become a chair. | Only the three running nodes with the highest URLs can. If all fail, a node's own rounds are spaced by the number of nodes too, up to 4 s. |
| A beacon that was late sent every object to a majority, at 15 HEADs for a reference. | The seal fails, and is repeated. Only a refusal, as of a full bucket, still does that. |
| More than 256 callers got several rounds at once, and a lone one ignored the spacing. | Neither does. |

So those sixty nodes write 17 beacons a second, for about 16,000 HEADs, and four times that at the very worst. **That is calculated; the run has not been repeated.** A frozen chair now holds seals up until it is found silent.
Fifteen nodes with fifteen buckets, starved on four shared cores and offered 800 references a second, served 214 before and about 735 after, in one run each.
`TestTroubledChairsDoNotMultiplyTheBeacons` counts the beacons. Still to do: a beacon need be only in the buckets of the objects that it vouches for, and the records' witnesses share their room with the seals'.
