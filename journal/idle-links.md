# The links of popular templates linger

## The problem

A link was condemned as soon as its last fork had gone. The next fork then made it again, which takes three more commits and a second wait for the bucket.
Where lives are short, that was most forks: at 30 lives a second, a fork and its open took 69 to 94 ms at the median, where one write of the log takes about 40.

## Options

| Option | |
|---|---|
| Keep a link until its snapshot is deleted | It delays nothing. But the template's shard would have to tell each linked shard, and a lost message would keep the layers for ever. |
| Let every link linger | Each deletion of a chain that crosses shards would be slower by that time at every link, although few links are used twice. |
| Leave idle links to the full mark | It needs no new row. Its passes are minutes apart on a large shard, and seconds on a small one. |
| **Only links to snapshots that many sandboxes have started from, for 20 s** | Chosen. The template's shard counts its last forks in memory, and says so in its answer about the source. |

Lingering only keeps more than is needed, so it has no model. The simulation lets a fifth of its sandboxes' links linger, and still requires an empty bucket at its end.
The cost is that such a template's layers are reclaimed up to 20 s later, if it is deleted just after its last fork.

The first version went by the time in the link's proposal. A test showed that an old proposal, which had waited in the queue, then ended a link that had just been used.

## What it gave

Two clusters ran side by side on the same four cores of a busy machine, twice, with `tidemark-lab bench life --hosts 20 --step 12s --load start=30,30,250`. These are from the second step.
The new one also has [the calls in batches](cpu-of-the-production-shape.md#the-calls-of-a-life), which matter little at this rate.

| Median and p90, ms | Before | With lingering |
|---|--:|--:|
| A fork and its open | 69, 95; 94, 142 | 39, 85; 57, 125 |
| Its hold | 10, 21; 23, 43 | 8, 18; 17, 37 |

In the first step there was no clear gain, since no template had had its eight forks yet.

## With many shards

A link lingered for 20 s after its own shard's last fork. With a thousand templates on sixty shards, most pairs see a fork less often than that. On twelve machines there was one `PinForLink` for every two forks, counting those of dying links.
A fork with a new link takes four commits to its hold, and by arithmetic such forks are about 1% of all holds at the full size. So they would decide the p99.

| Option | |
|---|---|
| Linger for five minutes | A deleted template's layers would stay that long. |
| Ask about each link when it is due | That is about as many calls as making the link again. |
| **Ask each shard which of its templates are in use** | Chosen. It lists those that are not deleted and were forked in the last 30 s, from anywhere. A shard uses that list for 10 s, and a link on it lingers on from the time of the question. |

So a deleted template's layers still wait 20 s at most, but now also if its last fork was up to 30 s earlier. A shard that does not answer costs its links.
