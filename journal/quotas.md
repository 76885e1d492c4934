# Usage and quotas

## The problem

One credential could register holders, make names and be granted uploads without end. A flood of `AddLayers` calls that
uploaded nothing also showed in `status` as live bytes. Nobody could say what a tenant cost. A tenant's layers are on all
shards, there are no transactions across shards, and a checkpoint must not wait for shard 0.

## Counting

Each shard has a row for each account, which changes in the decision that adds or removes the thing. Retries, failovers and
restores therefore need no code of their own: the row is in the same commit, or in the same backup, as what it counts.
A layer's row names its payer. That costs one byte for the default namespace, and otherwise the name as well. A number in its
place would need shard 0 to issue it, or a table on each shard.

The limit on bytes covers open uploads too. The other choice, to refuse at the sealing, lets the bytes into the bucket
first, and fails a checkpoint after all its work.

Hosts were harder, because only shard 0 knows which host a holder belongs to. Counting by holder, and adding up on shard 0,
gives a stolen host new slack with each of its 1,000 holders. Putting the host into the holder's ID changes every ID. We use the
copy of the holders' hosts that each node already kept for authorisation. A holder that a node cannot look up within 250 ms is
charged as a host of its own, because that checkpoint would otherwise fail while shard 0 is down.

Abandoned uploads and fenced holders share one mechanism: a row that takes an amount off an account an hour later, by the
horizon. Without it, add and release in a loop, or register and fence, has no limit. An upload's row ends sooner
[if its credential is revoked](bugs/a-stolen-hosts-uploads-keep-the-quota-full.md).

## Enforcing

These were reasoned through; only the last was built.

| Option | Why not |
|---|---|
| Ask shard 0 for every write | Every checkpoint then depends on shard 0, and takes two more commits. |
| Reports alone | There is no bound: a shard adds what it likes for a second, or for as long as it is cut off. |
| Shard 0 hands out all room in advance | It never overshoots, but the first write of each namespace on each shard needs shard 0. With 180 shards and small tenants, that is most writes. |
| **A little slack on each shard, and reservations beyond it** | Usage can pass the limit by a tenth. |

Shard 0 *counts* an amount for each shard: what it last reported, and what it reserved then. A shard may use that and a slack of
`limit / (10 × shards)`. It has no slack once shard 0 has said that the account is full.

The bound follows from the last moment at which shard 0 granted room, or said that the account was not full. The counted amounts
then added up to at most the limit, so the shards' allowances added up to at most 110% of it. Every later reply says "full",
and counts only what was already used, so no allowance rises. That needs three details, and the simulation has a planted bug for each:

- A shard lowers its own copy of the counted amount in a commit *before* it reports less. Otherwise it could use the room again
  while shard 0 gives it to another shard.
- Reports carry a serial, so that a late one cannot undo a newer one.
- Shard 0 sets a want against what is counted, and not against what is used.

In 300 schedules with lost, late and repeated messages and failovers, usage reached 109.9% of the limit. On three nodes with two
leaders killed, 16 writers got 433 snapshots under a limit of 400, on either engine.

We first meant each request to reserve by itself, but two requests would overwrite each other's reservation, and could retry for ever.
Now a shard has one report on its way at a time, which carries all wants. The next waits until those requests have been decided.
Shard 0 grants each want whole or not at all, since a refused request for 1 TiB would otherwise keep the rest of the room from
the other shards for a second. A refusal is remembered until the next sweep, or one tenant at its limit would keep all shards
reporting without a pause.

A fixed default of 20,000 open uploads for a host left a slack of 11 on 180 shards, so an `AddLayers` of twelve layers needed
shard 0 in a cluster where nobody had set a quota. The default now grows with the shards.

## Reporting

The list of changed accounts is in memory. Keeping it in rows would cost each write a second key. Each epoch therefore begins by
reporting every account that either side has, which is also all that a restore or a forced start needs. A shard does the same when
shard 0's cold start changes. An idle shard's report writes nothing on shard 0. With 180 shards and 30,000 namespaces in the
simulation, a sweep after 500 writes reported 500 accounts.

Quotas go the other way in the replies, from a list of changes. A shard keeps its copy in the account's own row. We first meant
to send an account's limit only in the reply to its report, but the first second of writes on each shard would then have no limit.

## What it costs

Pins and releases do nothing new. A checkpoint of one layer reads six balances and changes five, which are two rows, in the
commits that it had anyway. In a CPU profile of 50,000 checkpoints that took 16 µs and 55 allocations each. Rows went through an
interface, which put them on the heap. With balances coded directly it takes 7 to 8 µs and about 19 allocations. The machine had a load
average above 50 on 32 cores. The effect on a cluster's capacity was not measured here. An idle shard makes two more commits a second,
and asks one of shard 0.

With the built-in limits and no grants, one credential that floods for 15 s gets 999 holders, 10,000 names and 354 requests of 60 layers
(21,240, where the limit is 20,000). `status` counts none of their bytes.

## Not done

- Shard 0 has a row for each account and shard, so 30,000 namespaces on 180 shards can make 5 million. After a cold start all are read
  once, 256 in a decision. Only 60,000 were tried, on one node with 180 shards and 20,000 namespaces (`make tenants-pace`, one run on a
  busy machine). Setting a quota took 0.2 s, listing all 0.15 s, and reporting everything again after a cold start 3.1 s.
- `fsck` finds a wrong count, and nothing repairs one.
- A sealed layer that is deleted within the hour can be uploaded again under its old URL. That stray is deleted, and charged to nobody.
