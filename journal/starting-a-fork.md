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
