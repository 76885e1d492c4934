# A token names its shard

## The problem

A shard spread new chains and popular parents' children by [forwarding](forwarding.md) them. It recorded its choice under the request's token, and since
[a lost forward left a hold](bugs/a-lost-forward-leaves-a-hold.md), that record had to be in the bucket first. Three adds in ten are such, so with the store 20 ms away the
p99 of adds was 64 to 68 ms. A trace of a forwarded add showed 46 ms for shipping the choice, and 6 ms for the add.

The record exists only because the choice is made after the request. If the request carries it, every retry goes to the same shard, and there is nothing to lose.

## Options

| Option | |
|---|---|
| Hash the token over the shards | It needs no new field. But the number of shards grows, so a retry can hash elsewhere and get a second hold. A dead shard would also take its share. |
| A field for the shard, as `beside` is | The trial did this, and took the p99 from 55 to 8 ms. Nothing ties the field to the token, so a careless retry gets a second hold, and a grant, which fixes only the token, would make one on each shard. |
| **The shard is in the token** | Chosen. A UUIDv8 has twelve free bits after its version, which is the range of shards. Every other shard refuses the token with no record. |
| A marker among a UUIDv7's random bits | Older programs' tokens would have it by chance: once a day at a billion tokens, even with thirty bits. |

Links' tokens were UUIDv8 already, and callers must not be able to send one. Bit 61 of the serial tells the two apart.

The model `link` passes with one named request beside a forwarded one (196,612 states), and gives one token two results if a retry may name another shard (`shardNotInToken`).
In the simulation, a third of the adds that could name a shard do.

## What the host must know

**Whether to spread.** A child on another shard costs a link, so only popular parents are worth it. A pin's reply says so, and so does an add's. Eight children made a layer popular.
Now 32 holds do too, because a crowd pins a template long before it saves anything. A host that has not heard sends a UUIDv7, is forwarded at worst, and learns it from that reply.

**Which shards are well.** A named request cannot go anywhere else, so that must be fresh. The first idea was to put the choice in the pin's reply, but a checkpoint comes minutes after its pin.
The host asks any node, and keeps the list for 250 ms. It [seldom asks](chatter.md#the-choice-of-a-shard) while its own publishes show which shards are well. Nodes answer from the loads that shards exchange each second, so a dead or stalled shard leaves the list as soon as forwards to it would have ended.

**The parent's date.** A forward carried the date of the parent's latest snapshot, so that the child's come after it. A link's pin now returns that date. A later snapshot of a linked parent waits for its own date to pass, as before.

The empty layer that only keeps a grant's terms has the scheduler's token, which names no shard. It now stays on its holder's shard.

## What it gave

On a quiet machine, with seven nodes on twelve cores, the p99 of adds went from **52 ms (49 to 54) to 9.0 (8.8 to 9.9)**. Those are three alternating runs each of 0.3 and of bc9d7bb8, which has other changes too.
The nodes' CPU for a reference did not change beyond the noise: 1,469 to 1,793 µs before, and 1,590 to 1,726 after.

```sh
tidemark-lab bench --fleet --store-delay 20ms --nodes 7 --shards 8 --node-cores 0-11 --holders 600 --holds 6000 \
  --layers 30000 --working-set 10000 --rate 4000 --duration 12s --warmup 5s --workers 6 --large-bucket=false
```

Sandboxes gain less, because a checkpoint's add stays on its sandbox's shard: from 16 ms to 7 with `--production`.

## Why forwarding stays

The aim was to delete its records, and the exchange of loads. Both remain, for callers that name no shard: curl, older agents, and programs in Python or TypeScript that do not call `token_to_spread()`.

| To spread those without a record | Why not |
|---|---|
| Leave children with their parent | One template's shard would get every fork's first layer. |
| Hash every child | Most parents have one child, and each would cost a link. |
| One standing order for each popular parent: "tokens after this time hash over so many shards" | It must outlive the parent, for retries. A dead shard would hold up its share of that parent's children for the whole outage. |

Such callers mostly have no ticket, and so wait for the bucket anyway.

Little could go even without them. The records of 0.3 must still be followed and expired, `PinBase` finds the holds of its opens, and the exchange of loads now tells hosts which shards are open.

## One token on two shards

A token that names no shard can still pin a snapshot on each of two shards, with no `token_mismatch`. Both holds are right, and each retry finds its own. Two shards can notice that only if one asks the other, or both ask a third.

| Option | Why not |
|---|---|
| Derive the deciding shard from the token, and borrow the snapshot through a link | Nearly every pin would need a link and two shards. A retry from before the upgrade would go to another shard than its first try, and get a second hold. |
| First claim the token on a shard that derives from it, or from its holder | Every call of an older program would take one more commit, and would fail while that shard is down. The guarantees say that a call by ID needs only its own shard. |
| That claim, but go on if its shard is silent | It costs the same, and then closes the hole only while all is well. |

So the hole stays for such tokens. One that names its shard is refused everywhere else.
