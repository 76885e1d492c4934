# Sixty thin shards, and twenty buckets

## The problem

[On sixty machines](where-the-time-goes.md#eighty-thousand-for-twenty-seconds) a reference took 1,270 µs and 11 packets, and a checkpoint's last call about 150 ms, where the limit is 30.
Twelve 8-core machines with 100 million layers each, six stores and 16,000 references a second (35121ff1) took 1,425 µs and 139 ms. Their profiles and metrics are the source of the shares below.

| Where a goroutine begins | Share, % |
|---|--:|
| Reading, decoding and authorising calls | 15 |
| Calls that have a goroutine: relays 6, witnesses 3 | 10 |
| Go's scheduler, mostly waking threads | 9 |
| Deciding | 7 |
| Replies, and their writes | 9 |
| The store: witnesses' and own HEADs 4, DELETEs and the log through `net/http` 8 | 12 |
| The write-ahead log | 5 |
| Applying rows, and their checkpoints | 8 |

System calls are 19% across those. No function of ours has more than 1%. Only a third of these calls were relayed, where sixty nodes relay nearly all.

## What a seal waits for

The nodes' histograms of `Witness` show it. One look at a few objects took 25 to 50 ms with the store 20 ms away, but one in ten took over 50 ms, and one in forty over 100. A chair's call took 90 to 110 ms.
**A seal waited for the slowest of many things, three times in a row:** of its chairs' rounds, of their beacons' buckets, and of their voters. My first guess, that the spacings were most of it, holds only for sixty nodes. With twelve they add up to 9 ms.

| Change | What it saves, by counting |
|---|---|
| Each chair's layers are a batch of their own. | A layer waits for one chair and its five buckets, and not for four and twenty. A slow chair delays a third of the checkpoints, and not all. It costs three more calls to a witness for each batch. |
| Several chairs begin their rounds in step, by the wall clock. | A seal of two chairs waits half a spacing for them, and not two thirds. Clocks that differ only lose that gain. |
| Rounds are spaced 1 ms for each bucket, and not 2. | 5 ms with twenty buckets and 15 with thirty, for a third more beacons or twice as many. |
| A poll that several callers share asks a third more voters than it needs. | Twelve nodes waited for the last of six voters, and now for the sixth of eight. |
| A chair is replaced once its average has been twice another's, and 50 ms more, for twelve batches in a row. | It had stayed until it was four times slower than its committee, and 500 ms. A store that is slow for all replaces none. |

None of these changes what a seal needs (I15).

| Not built | Why |
|---|---|
| The leaders' batches in step with the chairs' rounds | About 7 ms, but all of a cluster's HEADs would leave in the same millisecond, and a call that misses its round loses 30 ms. |
| A claim joins a round that began after its publish arrived, while it waited for its batch | About 20 ms. The chair must then look for its beacon again after each claim's objects, which needs a model. |
| Fewer HEADs in a quiet cluster | I15 needs a majority to look for something after each upload. A seal that comes alone therefore costs half as many requests as there are nodes, whatever they look for. Six for a checkpoint on fifteen nodes is possible only where seals share a round. |

## Relays

A relayed call had a goroutine, two contexts and a timer. Its reply was decoded and encoded again, and with twenty buckets a pin's reply has some thirty strings.
Its first try is now [a step of a batch](batched-calls.md), and its reply is copied as bytes. Only a try that the shard does not answer gets a goroutine. The packets are the same.

With twenty buckets, the URLs' queries are over half of a pin's reply. Buckets with one access key could share theirs. That was not built, since the benchmark's stores each have their own key, so it could not be measured.

## One goroutine for all buckets

A batch of ten objects has one or two in each bucket, so nearly every HEAD had its own goroutine, context and timer again. One goroutine now sends them all, and then reads the replies.
A witness's denial can therefore wait for another bucket's reply, for up to the hedger's delay.

Each upload and each look also took a lock for every bucket, to ask about its faults. Those are now atomic flags.

## Huge pages for the heap

Every step is several times slower in a node than in a loop, which points at caches and the TLB. On those machines a node went through 1.1 GB of heap every five to ten seconds.
[Merging it afterwards](fewer-packets.md#what-failed) had cost more than it saved. A node now gives the advice before the memory is used, by allocating its heap's budget once, untouched, and freeing it. That takes 24 ms at its start.

Two clusters of three nodes ran side by side on four busy cores, at 800 to 1,200 references a second.

| The nodes' µs for a reference | Without | With |
|---|---|---|
| Huge pages for the heap | 942, 1,167, 1,080 | 901, 1,051, 993 |
| Also `MADV_COLLAPSE` of the program's text | 1,390, 1,351 | 1,412, 1,349 |

The second gained nothing, because this kernel already maps the program with huge pages. It was removed.
The first touch of each 2 MiB now takes longer, at most 512 times as the heap grows, and the system may refill what Go gives back after a burst. The nodes' largest memory was 534, 427 and 410 MiB, against 472, 420 and 465.
My first version allocated one object. Go clears a whole object if any of it has been used before, which could have touched the whole gigabyte.
