# Two billion layers on many machines

## The questions

This version had never run on more than one machine, nor with more than 20 million layers. [An earlier one](runs/catalog.md#sixty-machines) held no more on sixty machines than on six.

| Question | Why one machine cannot answer it | The smallest cluster that can |
|---|---|---|
| Do four times the machines hold three times the rate? | On 32 cores the generator and the store fill the machine first, and loopback hides what relays and more peers cost in packets. | Three machines are the least that have three replicas, so three against twelve. Twelve is also just large enough for hosts to relay. |
| Do 2 billion layers fit, serve 80,000 references a second, and fail over within the limits? | Their three replicas take about 700 GB of memory, and one machine has 128. | A machine has at most 32 GiB of disk, which holds about 100 million layers with their logs. That makes sixty. The buckets get 300 to 400 GB of bases and log, which needs sixteen more disks. |
| What are [the stalls of 0.6 s](earlier-audits.md#on-separate-machines)? | They have been seen only between machines. | The same runs, with `lab/probe` on every machine. |

**Both targets were missed.** Two billion layers fit, and fail over well at 40,000 a second. At 80,000 one shard is overloaded, and the rest follows it within ten minutes.

## The method

Every figure is from one run, with the standard mix through the Go SDK, a client for each holder, heartbeats, full marks back to back, a token window of 3 minutes and no TLS. Synthetic rows had no objects.
The machines were virtual, and their traffic went through tunnels that took over a third of their busy time. The least round trip was 2 to 3 ms. A second's slowest UDP echo took 4 to 25 ms, and grew with the load. Hosts took up to 2.5 cores from a machine.
**A machine's link was full while three of its eight cores were idle,** so these runs count packets more than CPU. A real network should do better, but that is not shown.

```sh
tidemark-lab bench lay-out --dir c --shards 60 --node-at a:7401,… --store-at s:7400,…
tidemark-lab bench load --cluster c/cluster.json --layers 2000000000 --part 1/40
tidemark-lab bench --cluster c/cluster.json --fleet --holders 20000 --holds 400000 --rate 80000 \
    --warmup 30s --duration 10m --part 1/40 --start-at TIME --out 1.json
```

## Three machines against twelve

There were 10 and 40 million layers, and four times the holders on twelve. Rates rose in steps of 15 or 20 s. The two middle columns go by latency and service alone, since the recount's laps make such a short step's backlog swing.

| Machines | Shards, holders | Highest rate with both p99s under 50 ms | Highest with 99% served | Code |
|---|---|--:|--:|---|
| 3 of 4 cores | 6, 1,000 | 6,000 | 10,000; it peaked at 11,700 | 3b6c8c98 |
| 12 of 4 cores | 24, 4,000 | Not 8,000 (pins 48 ms, adds 74) | 24,000; it peaked at 29,600 | 3b6c8c98 |
| 3 of 8 cores | 6, 2,500 | 13,000 | 20,000, the last tried | 254211c7 and an early form of fix 1 |
| 12 of 8 cores | 12, 10,000 | Not 24,000 (60, 80); fault 2 spoiled 16,000 | 40,000, the last tried | The same |
| The same, with hosts that connect to all twelve | | 24,000 (35, 47) | 24,000; then a store's link filled | The same |
| 3 of 8 cores | 3, 2,500 | 10,000 | 24,000, the last tried | bc0a0590 and fixes 1 and 2 |
| 12 of 8 cores | 12, 10,000 | Not 12,000 (53, 72), nor 20,000 (46, 69) | 48,000, the last tried | The same |

**So four times the machines served 2.5 times as much at their peak, and held under twice the rate at best.** More machines batch less.
At 8,000 a second, a node of twelve sent 4,500 packets a second to its peers, 2,500 to hosts and 900 to stores. It used 1.5 cores at that rate, and the same at 18,000.
A third of the calls were relayed, which adds a round trip, and a forwarded add takes two commits.

Letting hosts connect to up to sixteen nodes, by `preferredNodes = 16`, gained the most. It was not kept: it rests on one pair of runs, it only moves the step to seventeen nodes, and its run collapsed.

Twelve small machines were also frozen, cut off, slowed and killed at 8,000 a second. No call failed, but the p99 was over 50 ms even without a fault.

## Sixty machines

Sixty 8-core nodes had 60 shards, beside 30 stores and 40 load machines. Two billion layers loaded in 285 s. A node then had 9.2 GiB of memory and 11 to 16 GiB of disk in use, and the buckets 300 GB.
A synthetic layer takes only 87 bytes, so my estimate was a third too high. [Real layers take more](../docs/internals/tables.md#memory).

| Rate | For | Served | A pin's p99, ms | An add's | Code |
|--:|--:|--:|--:|--:|---|
| 20,000 | 15 s | All | 49 | 68 | 6e8331c3 |
| 40,000 | 15 s | All | 60 | 93 | 6e8331c3 |
| 60,000 | 15 s | All | 84 | 131 | 6e8331c3 |
| 80,000 | 15 s | **73%,** by faults 3 and 4 | Over 5,000 | Over 5,000 | 6e8331c3 |
| 80,000, with five faults | 10 min | **81%,** and 9% in the last 10 s | Over 5,000 | Over 5,000 | With fixes 3 and 4 |
| 40,000, with five faults | 200 s | All, with no miss in 20 million requests | 41 | **57** | The same |

[sixty.tsv](runs/results/sixty.tsv) has each 10 s of the last two. The last ran on the same cluster, two minutes after that had recovered by itself. Each of its faults hit a machine that led an ordinary shard, for 20 s or until the end.

| At 40,000 a second | The worst p99 of pins in any 10 s, from 5 s on | The slowest pin, ms |
|---|--:|--:|
| No fault | 38 | 436 |
| Frozen | 37 | 438 |
| Cut off | 48 | 473 |
| 100 ms added to its packets | **58,** and under 50 from 11 s on | 823 |
| Its disk capped at 20 operations a second | 43 | 401 |
| Killed | 47 | 379 |

A typical node used 1.8 cores there. Reclamation took 18 s at the median, and 40 s at the p99.
Between two runs all sixty nodes were killed, with 100 million layers each. They were ready 35 to 52 s after their start. `fsck` had finished no shard when it was stopped after 75 s.

### Why 80,000 fails

One shard had the common root, and was asked for about twelve times an even share of the pins. It had four times the others' real layers, so the first trees, which have the hottest templates, probably stayed beside their root.
Its leader served 9,000 pins, 10,000 releases and 2,200 adds a second, and 7,300 `ConfirmLosses` for other shards' publishes. Its link was full at 3 cores.
The overload began before the first fault, and then spread:

- Hosts whose calls are late probe their relays. A typical node answered 2,800 `GetTopology` a second, beside 1,800 pins.
- The hot shard's store also had a full link, and in the end 7,000 new connections a second. Every shard keeps a record in every bucket, and the connections for records have no bound.
- The killed node's replicas were rebuilt on the three nodes of shard 0. Their disks then had no room for checkpoints.

Their shares in the last minute's collapse are not known. A typical node's profile was flat: codecs and contexts 26%, condemning and the recount 13%, HEADs 12%, Go's scheduler 11%, callers' sockets 8%, relays 7%, and deciding and applying 4% each.

What to try next, in this order:

1. Let a relay gather its calls for a busy leader into fewer packets, and space out `ConfirmLosses`.
2. Do not probe a relay that is answering other calls.
3. Bound the connections for records, and keep a connection whose request was cancelled.
4. Let other shards grant on [a hot snapshot](a-hot-snapshot.md).

**That run counted three violations** in 110 million requests, and no other run had any. Each was a publish's replay that got `token_expired`.
The benchmark retries a late publish without a deadline, but it took the token's age from the answer. So after 85 s of retries it would call a rightful refusal wrong. It now reads the token's date.
That fits all three, which were first answered nine minutes into the overload. Their tokens were not recorded, so it is not proved.

## What was fixed

1. **A slow node kept its shards.** With 100 ms added to one of twelve, the p99 stayed at 320 ms. The limit for slowness jumped from 30 to 100 ms as the typical delay passed 10 ms, which is the likely cause; that delay was not recorded.
   A gradual limit for all nodes failed the simulation near the peak, with 17.4% of calls late against 13.9%. For only the one node that stands out, it changes none of the simulation's figures.
   Hosts also came back to a slow relay after two slightly slow calls, and now avoid it in proportion to its delay. Later slow nodes handed over within 3 s, but in clusters where the old limit might have done too.
2. **Settling a pin opened a connection.** `GetHold` was not on the trunk. Some 20 s after 10,000 hosts had taken 200,000 holds, they opened 35,000 connections a second, and pins took seconds for 25 s. That did not happen again with the fix.
3. **A late store made each seal ask all 59 peers,** after 250 ms. Nodes then opened 200,000 connections a second, and the store was still out of reach 75 s after the load had stopped.
   Witnesses beyond the committee are now rationed. In a test with 24 nodes, 100 seals had taken 2,300 questions, and now take under 800.
4. **The bound on connections was for each bucket.** With thirty, nodes ran out of their 20,000 descriptors, replicas failed 31 times, and some shards started cold. The buckets now share it, and no replica failed in the longer overload afterwards.

## The stalls

No stall of 0.6 s came without a fault or an overload. Shorter ones did, and `lab/probe` saw some of them. At 40,000 a second, all UDP echoes to and from one machine twice stopped for 210 to 270 ms, while its timer and its disk did not.
When a link was overfilled, its echoes were delayed by up to 6 s, and the delay grew and shrank steadily, as in a queue.

So these machines' network does hold all of one machine's packets under load, which is how the earlier stall looked, and which the earlier control without load could not show.
That makes it the likely cause, and no more. Many of the slowest pins, of 200 to 440 ms, had no such echo beside them; each probe watched only three peers.
