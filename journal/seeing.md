# Explaining the catalog without slowing it

An operator who lets us delete will ask what keeps a layer, why one went, and what a dead host costs.
The catalog was laid out for grants, and Pin, Release, AddLayers and Publish were not to pay for the
answers. The options below were weighed by reasoning; only what is under "Measured" was timed.

## The record of deletions

| Option | Why not |
|---|---|
| A log line for each batch | Lost if the leader dies between the commit and the line, spread over all nodes, and `why` could not read it |
| A table of events | One more row to write and expire for each deletion, and an index to find a layer's |
| **The tombstones** | |

Tombstones already list each batch in order, in the commit that confirms it. So a proposal now carries
its reason, and the layer's tombstone keeps it, in optional fields at the ends of rows that were
written anyway. A release is the reason that takes no bytes. The price is that the record lasts only
as long as tombstones do, hence `keep_deletions`. They are keyed by the horizon, which may lag the
clock by any amount, so `--since` is a binary search.

**A wrong guess:** that the proposal which condemns a layer is that of its last reference. The first
test on real processes published a snapshot, released its hold, deleted the snapshot, and was told
"its last hold was released". The release's proposal was still in the queue. During a pause that would
have been the rule. Now a later proposal corrects the reason, unless it is the full mark's.

## What keeps a layer

Breadth first is the obvious walk, and under a template it would spend any budget on the first row of
children and name no keeper. Strictly depth first costs a commit for each layer. The walk takes
budget/61 layers at a time from a stack, which is the widest that still reaches the end of a 60-deep
chain. It crosses a link by the shard that is in the token of the link's hold.

A layer's index of holds has no holder in it, and adding one would cost every Pin. `why` scans the
shard's holds instead, once, outside the order.

## What a silent host pins

The size of its chains would mostly be templates that stay anyway. What it alone keeps would be zero
for two hosts in one dead rack that run the same deleted snapshot. So we run the dry run's trace as if
all suspects were fenced, and credit each with its part.

## Measured

On 2027-01-04, once: three nodes and three shards, data in memory, on 32 shared cores with a load
average above 60. One template had 1,020,000 filler descendants, in forks 10 deep on all shards.

| | |
|---|---|
| `why` on the template, three times | 58 to 99 ms, for 929 layers and 81 snapshots |
| With `--limit 10000` | 144 to 209 ms |
| Deleting all 102,000 snapshots, and so every fork, while a leader was killed and restarted | 144 s: 7,800 entries a second on record |
| 210 rounds of `status` and `why` meanwhile | The slowest took 1.1 s and 1.6 s; `why` always found the template's snapshot |
| `tidemark audit` afterwards | 1,122,000 entries, none missing and none twice, in 33 s |

Not measured: capacity before and after, the cost of a scrape or an open console to grants, and `why`
on a shard with many holds.

## The console

Its charts are sampled by the page. History on the nodes would mean that each polls every shard for
ever, for a page that is seldom open. It was to ask for a bearer token, until credentials turned out to
be client certificates, which a browser sends by itself. Looking at the first screenshot found what
the test could not: the tree's lines ran over its dots.
