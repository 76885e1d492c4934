# Lending a hot snapshot

## The problem

Every pin of a snapshot is decided by its shard, and every pin by name asks shard 0 too. One shard has served 42,000 pins a second at best, and a template may get 30% of all references.
Forks of a sandbox are spread already, because each opens a link on its own shard. A deletion must still refuse every later pin.

## Options

Each lets another shard grant the hold, on a link to the snapshot's head. The link keeps the bytes, with no clock. They differ in how that shard knows that the snapshot is not deleted.

| Option | |
|---|---|
| Ask the snapshot's shard for each batch of pins | [Built](#what-was-built). It needs no clock and no new row. That shard answers one empty commit for each borrower and beat, which is 50,000 calls a second with 200 of them. Each pin waits for two commits. |
| A loan as a row, which a deletion recalls | No clock either. But one dead borrower blocks the deletion, and a borrower that is recovered from the bucket may get its loan back. So a recall would wait for the bucket, and need a tombstone against a late grant. |
| A lease, like [the all-clear](all-clear.md) | Preferred at first, and not built. The lender answers each borrower twice a second, and a dead one delays nothing. |

## The lease

1. A shard that finds a snapshot popular says so in its replies, as it does for a parent. The SDK then sends its pins to a shard of its own choice, which the token names.
2. That shard takes a link, and asks the lender for the snapshot's row. It relies on the answer for 450 ms from its question, and checks that in each pin's decision.
3. A deletion, or a change of who may read it, first stops the answers. It waits until 500 ms after the last one, and only then commits. If it committed first, the lender would refuse a pin that a borrower could still grant afterwards.
4. A new leader of the lender assumes that the last one has just answered, for each snapshot whose row says that it is lent.
5. Shard 0 lends a popular name in the same way, so moving that name takes half a second.

The steps are those of the all-clear, with a deletion in place of a finding, and so are the mistakes that its model catches.
What is new, and needs its own model, is a repeat of a pin after the lease has ended, the lender's recovery from the bucket, and deletions by expiry and retention.

## What was built

The first option had been judged by a question in each beat of each shard. But a node can ask for all its shards, and once in 8 ms, which is 7,500 cheap reads a second with sixty nodes, whatever the rate of pins.
It needs no clock and no row, and leaves deletion, expiry, retention and recovery as they are. The lease would have touched each of them, to save about 10 ms.
On sixty machines the hottest template's node had sent 26 MB a second, ten times the median, so the replies count as much as the commits.

A pin whose token names another shard is a hold on that shard's link, as a fork's open is. Forks' questions and relayed reads of a name are shared in the same way.
The model `borrow` (1,125 states) grants after a deletion if a pin joins a question that is under way, or trusts the link. In the simulation, a third of the pins of snapshots now name a shard.

**Grants were the hard part.** Their token is the scheduler's, and the scheduler sees no reply.

| Who chooses the shard under a grant | |
|---|---|
| The host | Not built. One grant would make a hold on each shard. |
| A standing order on the snapshot's shard: tokens that it has not decided hash over the shards | Not built. It would spread older programs too. But each question must list its tokens, `CancelPins` must ask every borrower, and a dead shard would hold up its share for the whole outage. |
| The scheduler, by how often it signs | Built first. On sixty machines two shards took 6,000 and 4,700 pins a second of many templates, from so many schedulers that none would have reached a hundred. |
| **The scheduler, which also asks the snapshot's shard** | Built, in all three SDKs. It asks once in 5 s about each snapshot that it grants twice within a second or two. One that brings its own tokens spreads nothing. |

A host with no grant goes by the reply's `hot`, for about a minute. So the snapshot's own shard keeps about a thousand pins a second, and needs no signal that the crowd has gone.

These are single runs of four nodes on four cores of a busy machine: `bench --production --rate 1000 --hot-share 0.6 --hot-by-name`. No answer was wrong.

| | Before | Spread |
|---|--:|--:|
| A pin's p50 and p99, ms | 21, 69 | 22, 72 |
| The nodes' µs for a reference | 2,136 | 2,243 |
| Packets for one | 21.6 | 23.8 |

So it costs about 5% where one shard would have been enough. No time shows a gain here, since four cores fill before one shard does.
By counts, twenty schedulers that granted one snapshot 1,200 times a second caused 213 questions a second, with three nodes.
A scheduler that resolves a name for each grant, on a node that leads shard 0, still costs that shard one read each.

## What the simulation found

I had run only one family of schedules. `TestAges` then found a bug that could cost a snapshot. A caller that does not say when its writer began is dated by its oldest hold on the parent, and the parent's shard could not see a borrowed one.
So its publish counted as later than it was, and a rule let it displace newer pushes. The layer's row now says that it is lent, before any such pin is granted, and its holders count as having begun long ago. A layer with 256 holds always did.
Asking every shard that has a link would have needed no flag, but would put all of them on such a publish's path.

Two leaks after salvages were the checker's. It had never met a hold on a link, took one for broken, and so never released it.
It then took one for whole although a salvage had lost its head's seal. Such a hold is reported, and ends when the operator accepts the loss, like a child on another shard.

## On sixty machines

At 80,000 references a second, the two shards with the benchmark's thousand templates had got 12,000 pins a second, and the cluster had served 65%. With 2828b18a, which has other changes too, it served 97%.
The busier of those shards still got 8,000 pins, 4,900 questions and 450 pins of links a second, and **was still the limit** once its machine lost two cores to its host.

- A question is shared only by the pins that reach one node within 8 ms. That is few for a template with 100 pins a second on eight shards. One call for all of a node's questions to a shard would bound them.
- The links of borrowed pins do not linger, as those of forks do, so they are made again and again.
- The schedulers' own questions were 0.04 calls for a reference.
- Most of those templates are too cold to lend. Only a better spread of the templates themselves would help there.
