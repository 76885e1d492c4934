# A committee of witnesses, and batches of seals

## The problem

A layer is sealed only once other nodes have found it in their buckets, because [a node's address may come to lead to a copy](bugs/an-address-comes-to-lead-to-a-copy-of-the-bucket.md).
The witnesses were a majority of all nodes. So an object took 2 HEADs with three nodes, 13 with 24 and 31 with 60, and every node worked on half of all publishes.
Each seal also had a call of its own to each witness, after the node's own HEAD. A witness that always took 200 ms was always waited for.

## Who is asked

The last column is the chance that some node of 24 confirms a layer in a copy, if each address goes wrong by itself with the chance *p*. With three nodes it is about 3*p*².

| Option | HEADs and calls at 24 nodes | Outcome | Chance |
|---|---|---|---|
| A majority | 13 and 12 | The problem | About 0 |
| One witness, such as another voter of the shard | 2 and 1 | As cheap as three nodes, but a large cluster has more pairs. In the model, two nodes vouch for each other. | 24*p*² |
| The same three members for the whole cluster | 3 and 2 | Exactly as safe as three nodes. But those three look for every object, so they become the limit. Not built. | 3*p*² |
| Two of four fixed neighbours | 3 and 2 | Three neighbours with the copy go on until the next comparison. Not built. | 24*p*³ at least |
| **Two of four that are drawn for each question** | **3 and 2** | Chosen. A few nodes with the copy soon draw one without, and after one denial they need a majority. | 24*p*³ |

So the committee is safer than three nodes for any *p* under an eighth. Addresses that go wrong together mostly share a zone, so the zones take turns, and a node's own zone is not enough.
Up to five nodes, two witnesses are a majority, and nothing has changed.

**What was given up:** three or more nodes in two zones, whose addresses change at once, can confirm a batch in the copy although they are a minority. For four of nine, the chance is one in nine at each node's first batch,
and none after its first denial. The test that no minority ever does so was replaced by three: for any two nodes, for one zone, and for any minority after a denial.

The store's requests for a seal are 1.5 times those of three nodes. The calls to witnesses double, from one for a batch to two. With the publish's own call that is 1.5 times too.

The model `committee` showed that a node must not stop at its four members. If those cannot look, it would go on alone, so it then asks everybody, as before.
The first code did that after 250 ms, and also took "no prompt witness in another zone" for a reason to need a majority. A store that took 600 ms then cost 14.5 HEADs for a seal, just when it could least afford them. It now costs at most 6.

A witness is late after four times what the quickest peer usually takes, from 50 to 250 ms. An average over all peers would let a slow one hide its own lateness.

Each node used to compare its buckets with one peer after another, so a whole round took six minutes with 24 nodes. Each now compares with the next one in a ring, so any split is found in 15 s, at the same cost.

## Does the bucket's log make a check needless?

| Check | |
|---|---|
| The node's own HEAD | No. The log says nothing of a layer's bytes. With only a witness's HEAD, one node and one host with the copy would be enough. |
| The witness's HEAD of each object | No. The log's head may travel on another connection than the HEAD did. |
| A witness's HEAD of only one object in a batch | Not safe. A copy that is fed from the original has most objects of a batch in both. So a batch shares the question, and every object is still looked for. |
| `ConfirmLosses` | No. It is about objects that the store has lost, and not about lost commits. |

## Batches

A node gathers the seals of all its shards. A seal that comes alone starts at once, and otherwise a batch starts every 10 ms. At such rates a publish waits far longer for the log.
The witnesses are asked while the node looks itself, which took a publish's p50 from 104 to 80 ms with a store 20 ms away.

A batch only ever says yes. A seal with a missing, wrong or hanging object leaves it, and takes the old, careful path by itself. The witnesses are then asked again about the others.
A denial that comes before the node's own look counts for nothing, or any caller could make a node doubt its bucket by sealing what it has not uploaded.

## Spares were asked twice

Once every peer in the other zones was troubled, a batch asked the spares at once, and then two more when those were late. That made six witnesses. The spares are now asked once, and the rest only at the next tick.
A reader expected this to fail `TestTheCostOfASealDoesNotGrowWithTheCluster` in 3% of runs. It did not fail in 150 runs before the change, or in 120 after it.
