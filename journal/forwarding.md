# When to forward a child

## The problem

Twelve machines held 2.8 times the rate of three (cc98723), and three times is required. Pins were not the limit: at 39,000 and
43,000 a second their p99 was 41 and 44 ms, and that of adds 56 and 57. Three adds in ten are under a template, and each of those went to a
shard chosen by its token's hash. That is two commits in a row, for 27% of adds on twelve shards, whether or not anything was gained.

## Options

| Option | |
|---|---|
| Send the forward while its record commits, or record one standing order for a parent | One commit's time. But a forward could then land with no record of it, which I10 rules out. Not built. |
| Never forward a child | The quickest adds in a short run. But a shard then grows towards its share of the templates' popularity, by calculation three times the mean for the hottest. A 30 s step would not show that, so it would flatter us. |
| Forward to a shard with fewer decisions a second | Blind to slow machines. |
| Forward to a shard whose commits are quicker | Sees those, but is slow to see a burst. |
| **Forward to a shard with a smaller backlog** | The product of the last two. |

I tried them in one run on twelve 4-core machines, at 29,000 a second, with a scratch build that took the rules in turn, for 12 s each. Hosts were
starving one node, one store and some generators, so **these are weak figures**. They are the median second's p99 in ms, over about 18 seconds, as two generators saw it:

| Rule | Pins | Adds |
|---|--:|--:|
| By hash, as before | 72, 93 | 94, 114 |
| Never | 63, 70 | 63, 78 |
| Fewer decisions, by a tenth | 55, 97 | 73, 104 |
| Quicker commits, by 15% | 60, 74 | 71, 78 |
| Quicker commits, by 40% | 82, 118 | 95, 125 |
| By 15%, and 0.6 or 1.4 times the gap between commits | 54, 69; 117, 147 | 68, 81; 122, 158 |
| By 15%, and clients write at most once a millisecond | 52, 69 | 66, 81 |

Only the distance from pins to adds says much: about 21 ms by hash, and 4 to 13 when a shard looks at commit times first.

**The run before it was spoiled, and taught more.** The catalog was loaded while rules that ignore bursts were on. The common root's children stayed on its
shard, which then had 2.5 times the others' work for good. So a shard must notice its own burst at once, and size must count too.

## The rule

Each second a shard tells shard 0 its size and its backlog, which is the mean number of decisions that wait for a commit, and hears the others'. The hash
still names one candidate, so no shard gets more than its even share of another's children, and there is no stampede to the idlest. The child goes there if both
are idle, or this shard has 1.3 times its backlog, or twice its layers. Those numbers are guesses, and were not tuned.

A shard that has been silent for 3 s gets nothing, so after that a dead shard no longer stalls adds on the others. While shard 0 is down, every shard keeps its children.
A shard that will not forward also skips the scan that finds whether a parent is popular, and an add now reads its parent before its turn. Those were a quarter of the arbiter's time.

**That was not true of a new leader.** It took a shard that it had never heard of for a well one, and it never hears of a dead one. So after two nodes
had died, any shard whose leader had changed sent a fifth of its new chains to the dead shard, for as long as the outage lasted. Now a shard forwards only on
word that is under 3 s old. Shard 0 passes each load on with its age, where it used to start the 3 s again. A shard whose leader is unfit, or is not serving,
reports a load that nobody forwards to. In the first 3 s of an epoch a shard asks five times a second until it has heard of all, so a new cluster spreads at once.

The simulation had been living on that bug, because most schedules end before the first exchange. Of 1,500 ordinary schedules, those that pinned a chain across
shards fell from 67 to 12, and of 1,500 link races from 309 to 67. Loads only steer and may be wrong, so the simulation now tells 95% of new leaders that all shards
are idle. That gives 76 and 297.

## What it gave

At 12c5768, twelve machines held 52,000 a second and groups of three a mean of 15,125, which is 3.4 times ([benchmarks](earlier-benchmarks.md#more-machines)). Adds were 5 to 10 ms behind
pins, where they had been 13 to 15. **How much of that is this rule is not known.** The machines were other ones, leaders were by then balanced by load, and there were twice the stores and generators.

That last may matter most. With the earlier four of each, on slower machines, 40,000 a second overwhelmed the stores and the generators while the catalog's nodes used under half their cores.
I had taken the earlier limit for the catalog's without showing it.

**It cost the simulation a third of its links,** as a reviewer found: of 5,000 schedules, 237 pinned a chain across shards, where 386 had. `make test` now runs 8,000, and [a family of link races](simulation.md#families) makes up for it.

Not measured: how sizes drift over hours under this rule.

## What gave nothing

Half of a node's writes to clients seemed to come from pins that answer one by one, as each reads its chain after the commit. So I read the chain before the turn. In three alternating
pairs at 7,000 a second the nodes made 34,900, 31,400 and 30,700 writes a second without it, and 28,800, 29,500 and 31,600 with it. Pin p99 was 6.4, 7.8 and 6.6 ms, against 7.8, 7.0 and 7.9. It was not kept.

On one machine, the profile at 51a2730 is flat. The nodes have 53% of the CPU, the store 24% and the generator 22%. In the nodes, system calls take 25%, the scheduler 13%, and Pebble's point reads, applying, the arbiter
and the log's syncs 6 to 9% each. I saw no one change that would take its capacity to 25,000.
