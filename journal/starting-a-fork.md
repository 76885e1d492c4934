# Starting a fork with one write of the log

## The problem

Most sandboxes are forks of a template on another shard. A trace of a fork and its open, with the store 20 ms away, showed five writes of the log in a row, and about 240 ms.
Each had been added to fix a bug.

| Step | It waited for | Now |
|---|---|---|
| Read the source | Every write of the source's shard, 52 ms | Only the rows that it shows, which are nearly always shipped |
| Pin the link, if it is new | The template's shard, 40 ms | The same |
| Create the sandbox | Its own shard, 51 ms | The one write |
| Take the place | Its own shard, 39 ms | The same write |
| Pin the base on its shard, and record that the place may be shown | Its own shard, 45 ms | Gone |

One write is the least: a place that is answered must be in the bucket.

## The hold is on the link

[The first design](sandboxes.md#choices) took it as given that a hold is on its layer's shard. So an open had two halves, and three bugs lay between them: a place with no hold, a hold with no place,
and a late copy that closed a sandbox in use. But the sandbox already keeps its base through a firm link, which has a copy of the chain. A hold is only one more reference to that link, as a child is.
The model `link` has nothing to add for it, since it does not ask what refers to a link. The open now needs no other shard, so it also works while the template's shard is down.

The hold's row names the link, and the layer that the link stands for. These places had assumed one shard:

- An accepted loss ends holds by their layer's tombstone, and a link has none. A held link is condemned only by such a drop, so that is the test.
- A renewal asks whether the layer in its proof was dropped. For another shard's layer it now looks for a dying link.
- A publish that does not say when its writer began goes by its holder's oldest hold on the parent. The sandbox's shard now looks at its link too. No other shard can see that hold,
  so such a publish that is made elsewhere counts from its own add, like one by a caller that holds nothing. The SDKs always say when they began.

Format 12 recorded such an open as a forward. A repeat of one must still find its hold, so `PinBase` stays for those records alone.

## One decision creates and opens

| Option | |
|---|---|
| Answer the creation early, and let the open ship both | It needs no new request. But a scheduler would sign a grant for an ID that can be lost, and would be told of a sandbox that then does not exist. |
| A call of its own | The SDKs journal, abandon, limit and renew only what is a `Pin`. |
| **A `Pin` that names a new sandbox and its source** | Chosen. The grant names both and the lifetime, so the scheduler makes no call at all. |

An open by name had been rejected before, because a retry could reach another shard once the sandbox had gone. That holds here too. A name's anchor points to the sandbox's shard only while the sandbox exists,
and the hold can last longer. The model `anchor` shows it in ten steps (`opensWithNoForward`). So an anchor that sends the request on also records a forward, which lasts as long as the hold (15,535 states).
That happens only for shards that came into use after the anchors were fixed, and costs those a write, as their creations paid already.

A grant with no snapshot may start a chain on its holder's shard. A grant for a new sandbox would so have made two holds, and is refused there.

## The calls are multiplexed

Plain HTTP had taken 40% of the nodes' CPU under whole lives. The five calls of a life, and the six that shards make for them, now go on the multiplexed connection.
A reply also tells the Go SDK the number of anchors, so that it sends a call by name to the right node, and not through a relay.

## A thousand at once

`CreateSandboxes` and `DeleteSandboxes` could have been one decision on each shard. That needs its own records, its own bound on a commit's size, and a second copy of each rule about links, quotas and pointers.
Instead the node derives a token for each sandbox from the call's token and the name, and makes the ordinary requests side by side. Shards already commit and ship whatever is waiting together, so little is lost.
The source is read once, which also gives all forks the same head. A repeat finds each part by its token, even if it names only some.

## Reading while the place is shipped

[An early hold](early-holds.md) has since replaced the preview.

An agent waited for its open, and only then fetched the chain's indexes: two trips to the store in a row.

| Option | |
|---|---|
| Answer the open early, and confirm the place later | That was once the design. A lost open [left a hold](bugs/a-lost-open-that-was-never-answered-leaves-a-hold.md), and places needed receipts. |
| Grant a second, early hold on the head | The first plan. It needs its own token in the journal, a receipt for a hold on a link, a grant that makes two holds, and a release whenever the open fails or gets another head. |
| Let a host read a sandbox's head with no open | A deposed host could go on reading later checkpoints until its grant lapsed. |
| **A second try of the open, which shows only the chain** | Chosen. It has the open's token, so it adds no hold and no record. |

The agent needs bytes early, and not a promise. Layers never change and are checked as they are read, so a preview that turns out wrong costs only a fetch. Its hold is in fact committed, and merely not yet shipped.
So no hold comes sooner than before: an open's still takes one write of the log, and the wait that users see is what shrinks.

The first code would have gained nothing whenever the preview arrived first, as a unit test showed. Every change of a sandbox's row takes a stamp, for which its own decision always waits unless it says that it shows none of that. The first measurement showed no gain, because a shard with one copy answers nothing early.

A preview costs the shard about as much as the open. An agent asks for none when it forks from the same source as last time.

## What each change gave

These are single runs on four cores of a busy machine, with three nodes, TLS, grants and the store 20 ms away: `tidemark-lab bench life waits --hosts 50` at 200 lives a second. The later rows also have other changes since 0.3, which took a plain write of the log from 48 to 45 ms.

| Median and p99, ms | Fork | Open | Both |
|---|--:|--:|--:|
| 0.3 | 109, 180 | 92, 130 | 199, 287 |
| The source on stamps, the hold on the link, and multiplexed calls | 54, 111 | 45, 69 | 101, 161 |
| One decision | | | 61, 118 |

Lives are short there, so links often die and are made again, which is the tail. The rest is the one write, which waits for the write before it.

The preview took a cold `volume open` of a small sandbox from 58 and 59 ms to 40 and 43. Those are medians of 21 opens in two alternating runs, with three idle nodes.

## On a quiet machine

These are the medians of three alternating runs each, with three nodes on twelve cores. The second row has other changes too. The load is not the one above, and its links last longer.

| Median and p99, ms | Fork and open | Any open | Nodes' CPU for a reference |
|---|--:|--:|--:|
| 0.3 | 170, 245 | 44, 111 | 1,803 µs |
| bc9d7bb8 | **44, 95** | 41, 90 | 1,352 µs |

A fork and its open took 165 to 171 ms before, and 43 to 44 after. Opens count as pins, whose p99 was 52 ms, so **this load still misses the 50 ms of a rate that is held.**

```sh
tidemark-lab bench --production --node-cores 0-11 --holders 600 --holds 6000 --layers 30000 --working-set 10000 \
  --rate 3000 --duration 12s --warmup 5s --workers 6 --large-bucket=false
```
