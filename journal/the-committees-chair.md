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
`TestTroubledChairsDoNotMultiplyTheBeacons` counts the beacons. The records' witnesses still share their room with the seals'.

## Several chairs

[On sixty quiet machines](where-the-time-goes.md#sixty-machines-with-larger-stores) the chair no longer collapsed, but it was the busiest node. At 20,000 references a second it sent 17,000 packets a second, where the median node sent 4,400.
And the stores got 6,000 PUTs a second that were no layers, nearly all of them checksum probes: each leader sent one to each bucket for each batch.

| Change | What it saves, by counting |
|---|---|
| The buckets are divided among one chair for every 15 nodes. | Three quarters of the chair's HEADs at sixty nodes. A batch and a round then make four times the calls. |
| The chair's round has the checksum probe, for all its callers. | With 20 leaders and 20 buckets, 500 probes a second in place of 5,000. |
| A beacon goes only to the buckets of its round's objects. | At 100 objects a second in 20 buckets, four fifths of the majority's HEADs. |
| No witness is late before the node's own look has ended. | On a store that is slow for everybody, all repeated questions. |
| A large majority has spare voters from the start, and asks two more for each that is late. | It had asked all peers if one was late. |

A reader (a model) found that the shared probe had given something up. Hosts upload through the leader's address, which may be another gateway than the chair's.
So a chair's probe now counts only for a node with the same addresses. Any other sends its own afterwards, which takes one more round trip.
One URL that leads different nodes to different gateways still counts as the same, as it does for the hosts.

A repository with one bucket still has one chair, which sends a third of its seals' HEADs.

### One slow chair

[At the full rate](where-the-time-goes.md#the-first-walls-at-the-full-rate) the probes were gone, from 0.3 PUTs for a reference to 0.03. But each batch waits for all four chairs, and one of them had lost 3.5 of its 8 cores to its host.
When the load doubled to 40,000 a second, that chair took up to 2 s while the others took 80 ms, and so did every checkpoint for eight seconds. At 80,000, each chair had about 2,000 HEADs waiting for one of a bucket's 62 connections.

| Fault | Now |
|---|---|
| A late chair stayed for 6 s. | Once it takes four times as long as the rest of its committee, and 500 ms more at least, later seals go to the next candidate. If all three are late the first stays, so lateness still writes at most three times the beacons. With 250 ms, a new chair that met one slow witness was replaced too. |
| A chair could also lead a shard. | Nodes that lead one, or are known to be slow, come last. |
| Retention's reads could take half of the connections. | There are twice as many, and it gets a quarter. |
| Batches of seals were spaced further apart once 16 were in progress. | That is gone. **It was a wrong guess:** a batch's cost is in its objects. The spacing grew to 2 s, and the stores got 360,000 HEADs in one second and 40,000 in the next. |

### A chair that is told no keys

This was built first ([`keyless-chair.patch`](../lab/alternatives/keyless-chair.patch)). The chair only writes the beacon and polls the majority, so its work does not grow with the rate. Each node then looks for that beacon itself, after its objects.
It does so on its newest connection, so that an older one cannot find the beacon in the original for objects that were found in a copy.

It is not safe. **The evidence flows the wrong way:** the node reads what the original has, and a replica that is fed from the original has that too. Three nodes on such a replica would seal into it whenever they are quicker than the other witnesses.
The proof needs a write, by whoever has found the objects, that the majority reads. The model `chair` has that case as `fedWithinOneRequest`, and we had taken it for the same limit in both designs. With keys it needs a chair whose address changes in mid-round.
This was found by reading, before the patch had passed its tests. `TestChairs/AMinorityOnAReplicaThatIsFedAtOnceSealsNothingThere` now has the case.
