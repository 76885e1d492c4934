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
| Rounds are spaced 1 ms for each bucket, and not 2. | 5 ms with twenty buckets and 15 with thirty, for a third more beacons or twice as many. **That was undone,** since packets turned out to be the limit. |
| A poll that several callers share asks a third more voters than it needs. | Twelve nodes waited for the last of six voters, and now for the sixth of eight. |
| A chair is replaced once its average has been twice another's, and 50 ms more, for twelve batches in a row. | It had stayed until it was four times slower than its committee, and 500 ms. A store that is slow for all replaces none. |

None of these changes what a seal needs (I15).

| Not built | Why |
|---|---|
| The leaders' batches in step with the chairs' rounds | About 7 ms, but all of a cluster's HEADs would leave in the same millisecond, and a call that misses its round loses 30 ms. |
| A claim joins a round that began after its publish arrived, while it waited for its batch | About 20 ms. The chair must then look for its beacon again after each claim's objects, which needs a model. |
| Fewer HEADs in a quiet cluster | I15 needs a majority to look for something after each upload. A seal that comes alone therefore costs half as many requests as there are nodes, whatever they look for. Six for a checkpoint on fifteen nodes is possible only where seals share a round. |

## The collapse at 80,000 a second

With those changes, sixty nodes with sixty shards and 28 buckets [collapsed](runs/results/sixty-31d0ab37.md). Their cores were half idle, and packets were the limit, to which those changes had added.
A publish took 0.5 to 1.2 s from the first second. Then `Witness` went from 17,000 calls a second to 250,000, and HEADs of layers from 100,000 to 470,000. These causes come from its samples, its profiles and the code. No run has yet shown that they are all.

| Evidence | Cause | Now |
|---|---|---|
| The five long-serving chairs each lost 2 to 3 cores to their hosts, as did about a fifth of all nodes. | Nodes that lead nothing came first. With a shard for each node, those are probably the machines that had shed theirs for being slow. A chair that lagged also stayed if the other candidates were late. | A node that has been slow within five minutes comes after the leaders. A chair that lags comes after one that is late. |
| HEADs of layers began to rise before the calls did. | Once all peers had been late, every poll asked its spares at once, which is five HEADs for a layer in place of three. | Spares have a ration, of 2,000 a second for the cluster. |
| Comparisons of the buckets, which follow a denial, came with the later jumps. | One denial has a node ask thirty witnesses about every batch for 15 s. A witness that is seconds late can deny a layer that has been reclaimed meanwhile. A test shows that this could happen; the run recorded no denial's key. | A denial after a poll's success does not count if the node itself no longer finds the objects either. |
| In ten seconds, 1.2 million calls to witnesses were refused as `overloaded`. | They shared their limit with the publishes that were waiting for them. | They have their own. |
| Polls that only waited took 2.6% of the CPU. | A poll had to ask every peer before it could end, and a node's polls shared twenty such questions a second. So the backlog could only grow. | A poll that has not asked everybody after 10 s fails. |
| | Nothing bounded the sum. A seal that had left its batch also had questions of its own. | All the questions about a node's seals are charged to one ration, of 10,000 a second for the cluster. The next batch waits until they are paid for, so trouble makes batches larger and not more. |

At sixty nodes that ration is what spaces a busy node's batches, by 48 ms in place of 30. So it costs a checkpoint about 9 ms there, and nothing up to thirty nodes.

`TestNoTroubleMultipliesASealsQuestions` has one of thirty nodes seal 500 layers a second, in virtual time. These are its questions in three seconds.

| Trouble | Before | After |
|---|--:|--:|
| Each peer is 50 to 400 ms late | 927 | 903 |
| A peer has denied something | About 6,400, by counting | 1,095 |
| Every peer is busy | Not run | 1,347, and all seals have failed 10 s later |

**So plain lateness did not reproduce the collapse,** at that size. The test guards the bound.

**What is left.** After a true denial a node still has a majority look for each of its layers, as I15 demands, so the bound is on calls and not on those HEADs. Leaders that disagree about a seat can still keep all three of its candidates writing beacons.
A node whose connections lead to two buckets may now ignore a late denial, if its own second look goes to the original. It then finds out only from a later witness, or from the next comparison.

My first ration had a seal outside the batches wait until nothing was owed. A busy node's batches always owe something, so no large layer would have been sealed. Such a seal now takes its turn among them.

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

## What was not measured

None of these changes was timed on a quiet machine, and only the huge pages were measured alone. The capacity on eight cores and the lives on twelve were not measured at all.
Two tries at a low priority on a full machine (69eeca50) say nothing about them: three nodes gave no result in 85 s, and fifteen got 3.8 cores and served a third of 8,000 references a second.
Three nodes that were saturated, on 1.3 busy cores, took 540 µs for a reference in one run. That suggests about 15,000 a second on eight.
