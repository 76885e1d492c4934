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
| A lease, like [the all-clear](all-clear.md) | Preferred at first, and [built later](#the-leases). The lender answers each borrower twice a second, and a dead one delays nothing. |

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

## The leases

The first remedy in that list does not work. With sixty nodes, a node has about 135 borrowed pins a second for one lender, so a call for each 8 ms would carry one or two.
And each such pin would still wait for two commits. A fifth of all pins are borrowed, so they decided the p99. So the lease was built after all, for each snapshot.

What had made it look dear was that deletion, expiry, retention and purges would each have to wait. But all of them end in `Tx.DeleteSnapshotRow`, and the arbiter can already undo a decision and run it again, for cold rows.
So that one function recalls the lease and aborts, and the arbiter runs the decision again when the lease has ended. No caller knows of it.

- A lease comes with an all-clear, so a finding waits for it too. Forks use the same leases.
- A node relies on one for 400 ms from its question, and renews it in the background if it is used in the second half. The renewal reports its pins, so a snapshot that is spread still counts as hot.
- A new leader waits out its predecessor's leases, but only for heads whose row says that they are lent. It counts from when it serves. The model `lease` fails if it counts from its epoch, since a recovery's original may answer for 3 s more.
- A pin ends any attempt to replace its snapshot, and a pin under a lease cannot. So an attempt first waits for the leases, and none is given while it is listed. The model needs both.
- **The promise now rests on the rates of clocks,** which it did not. If they differ by over a fifth, a pin can be granted just after the deletion. Its link still keeps the layers.

The simulation's shards give no leases, as they give no all-clears. A unit test has the real lender and borrower in simulated time, and one end-to-end test deletes a snapshot under a crowd.

These came with it, and were not timed alone.

- **The templates were on two shards because one client had built them,** and a client preferred the shards of its three nodes. New roots now go to any shard. That costs a relay for each, and more pairs of nodes and shards exchange all-clears.
- The links of borrowed pins linger.
- A scheduler asks again whether a snapshot is hot after 30 s, or after 5 if its own rate has doubled. It renews its list of open shards in the background, twice a second.
- **`LookUpHold` had risen with lateness because the benchmark's load changes then,** as I read the code. When all sandboxes are busy, a publish builds on a pin, and cites its hold. A child of a popular layer went to another shard, which had to ask about that hold. It now goes to the hold's shard, if the pin was borrowed.
- A node spaces out its `ConfirmLosses` to a shard once four are under way. This and the last were not measured under lateness.

Three alternating runs each, on a 32-core machine that ran nothing else, with 30% of all references on one template:

```sh
tidemark-lab bench --production --large-bucket=false --nodes 14 --shards 14 --layers 300000 --working-set 30000 \
    --holders 1000 --holds 4000 --workers 12 --rate 10000 --hot-share 0.4 --warmup 8s --duration 8s --where
```

| | Before | With leases |
|---|--:|--:|
| `LookUpSource` a second, on the node with the most | 1,282; 1,525; 1,515 | 93; 132; 94 |
| Pins a second, likewise; the mean is about 790, with relayed ones | 1,002; 1,066; 1,053 | 937; 925; 887 |
| A pin's p50, ms | 42.8; 17.0; 17.9 | 13.5; 12.6; 12.9 |
| Its p99 | 166; 54; 54 | 42; 40; 41 |
| An add's p99 | 128; 34; 36 | 35; 34; 34 |
| An open's hold, p99 | 178; 60; 58 | 61; 56; 58 |
| `GetTopology` for a reference | 0.021; 0.009; 0.008 | 0.003 in each |
| `ConfirmLosses` for one | 0.030; 0.022; 0.026 | 0.031; 0.032; 0.032 |
| The nodes' µs for one | 1,546; 1,577; 1,580 | 1,534; 1,573; 1,569 |

In the first run before, the machine was near its limit for a reason that I did not find.

## Names

A pin by name still read shard 0. Relays shared those reads, which left up to 7,500 a second from sixty nodes. A busy scheduler called that shard's leader directly, and shared nothing.

| Option | |
|---|---|
| A scheduler shares its own reads, one at a time | Each pin waits up to a trip longer, and a hundred schedulers still send about 6,600 a second. |
| Read the copies on shards 1 and 2 | That is two reads for one. |
| **A lease, which counts as one more copy** | Chosen. A name that has copies is marked, and cannot change until a decision has removed the mark. That decision now waits for the leases, as a deletion does. So no row and no step is new. |

A node asks for one once it has resolved a name fifty times in a second. A lower limit would slow the moves of a name that is merely polled. A client now sends these reads through its relay, however many they are.
No row says whether a name has been leased. So in the first half second of a leader of shard 0, the move of any name that has copies waits.
The model `lease` has no names; its deletion stands for the removal of the mark.

**The first version leased no name at all,** because the router's borrower was never made, and a nil one is valid. Its end-to-end test passed, and still passed when I removed the wait. With the borrower it fails then.
One run each on a busy machine had fourteen nodes, three schedulers and about 430 pins by name a second. Nodes answered 0.59 `GetName` for a reference without leases, counting relayed ones twice, and 0.40 with them, plus four renewals a second.
A client that prefers the leader of shard 0 still calls it directly. That is half of them with fourteen nodes, and one in twenty with sixty.

## What could not be deleted

| | Who still needs it |
|---|---|
| Forwarding | [Callers that name no shard](named-shards.md#why-forwarding-stays), which include the agents of 0.3 |
| The exchange of loads | Forwarding, and the list of open shards from which all other callers choose |
| `PinBase` | The repeat of an open that was recorded as a forward in row format 12 |

## The margin for clocks

Leases first ended 100 ms after a node had stopped relying on them, and all-clears 50 ms after. That allows for clocks whose rates differ by a sixth. But the guarantees only assume that a clock loses less than half a second in three,
and a paused VM can lose that at once. A tester who read both saw that a stall of 0.3 s could give a stale name, a pin after a deletion, or a confirmation after a reported loss. It was never observed.

Tightening the assumption would have weakened a released promise. So the margin is now the whole half second. Nodes rely on an answer for as long as before, and a deletion, a move or a report waits 0.9 to 0.95 s at most, where it waited 0.5.
