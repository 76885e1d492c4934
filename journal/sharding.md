# Sharding

## The problem

One arbiter is one core and one log. And half of all chains descend from one template, so no split
by family is even.

## Options

| Option | Cost of a pin | Why not |
|---|---|---|
| By hash of the layer | a read on up to 60 shards | A child's reference to its parent crosses shards nearly always. |
| By family | one commit | The big family is one shard. |
| Ranges that split and move | one commit | Moving rows under live holds needs a second protocol, and IDs could not name their shard. |
| **With the parent, unless it is popular; then by link** | one commit | |

## Choices inside that

- **Popular means eight children on this shard**, found by a bounded scan. It is a guess that was not
  tuned: low enough that a template spreads at once, high enough that a lineage with a few forks stays
  together. A forwarded add costs two commits and a hop, and the first under a parent costs two more. A busy
  shard now [needs a reason](forwarding.md) to forward, for roots too.
- **Every root is placed by its token's hash.** Leaving roots on the holder's home shard would save a
  commit, but one host that pushes all templates would fill one shard, and a new shard would get
  nothing from old holders.
- **A link is a row in the layer table**, with the same states. The mark, the recheck and "leaves
  first" then need no second version. Only its "DELETE" differs, and has its own queue, so that a shard
  that is down does not hold up the sweepers.
- **A holder's ID is signed** with a secret that each shard copies when it joins, so a grant never
  asks shard 0.
- **One port for each node**, with Raft carried over HTTP. A URL is then a node's whole identity, and a
  fault test needs one proxy for each node.

Adding a shard moves no rows. It gets its share of new roots and of popular parents' new children.
