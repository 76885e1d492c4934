# An idle shard writes nothing

## The problem

Each shard read and replaced its record in every bucket each second, and a witness read it again. At Amazon's prices that works out to $15 a month for a shard that does nothing,
or $2,700 for 180. A cluster is meant to be founded with enough shards to grow, so an idle one must be nearly free. With several buckets, each answer also waited for one PUT after another.

## What relied on the regular write

| What | Without the write | Now |
|---|---|---|
| A cold start with no claim, as with PostgreSQL, watched the record for 3 s | A copy deposes an idle original. | It asks the question first, and no time counts before that. |
| A leader that cannot read the question | The same, if its log is in another bucket. | A poll that fails, or takes a period, counts as a question. |
| Calls fail at once in an outage, after two failed writes | An idle shard learns of the outage only after 10 s. | The failed poll makes it try within a second. If only writes fail, the first caller still finds out. |
| Noticing a rival, or a lost record | Never | A read every 10 s. Any difference starts a whole round. |
| DELETEs are dated from before the last record | A DELETE that fails for 15 minutes is refused for ever. | Each retry asks for a record. |
| The witnesses saw only the rounds' records | A head in a copy of the bucket is never noticed. | Once a second they get the last record that is in every bucket, which takes no write. |
| A node took a stale bucket for mended once all its records had changed | With two buckets, the sound one never changes. | Only the stale ones must change. |
| The head's flag for callers with no ticket, and its mark as complete | They stay as they were. | A change of either starts a write. |
| The lag in `status` and its alert, and `record_unwritten` | An idle hour counts as delay. | Both count from the last moment at which nothing was owed. |
| Where all answers wait, shards' exchanges of loads did too | Shard 0 still writes each second. | Housekeeping waits only for the stamps on which it rests. |
| There, each read proved by a write that no rival had the head | Retention's passes and the nodes' polls keep the shards writing. | If every decision is shipped, a read of the head after the commit proves the same. |

I found these by reading each user of the record, but for the last, which `TestAnIdleClusterWritesNothing` showed on one node.
The simulation finds the first within ten seeds. The model `ship` already lets a head be written at any time or never, so it could not fail on this change.
The new model `idle` adds periods. It has 1,656 states, and fails without the first, second and fifth row's cure.

I missed one more, which `TestAStaleBucketIsUsedOnlyOnAnOperatorsWord` found. A bucket was copied, one snapshot was published, and the node stopped at once and started on the copy.
No record had been confirmed since the copy, so it passed for the original. A clean stop now has its final record confirmed. After a crash, a copy that lacks only the last second's publishes still passes, as it always has.

## Further buckets

| Option | PUTs in each further bucket | What it costs |
|---|---|---|
| Every head, as before | One for each head | Each answer waits for all buckets in turn. |
| Only before a deletion | None without garbage | A shard's layers are in all buckets. A copy of one that lacks days of them would have the latest record, and pass for the original. |
| **Before a deletion, and every 10 s while heads are written** | At most 0.1 a second without garbage | A copy passes if it lacks up to 10 s. |

## What it gains

`TestAnIdleClusterWritesNothing` counts the requests of two shards in 12 s, with a rule that runs every second.

| | PUTs of heads | GETs of heads |
|---|--:|--:|
| Before, on three nodes, counted from the code | 24 | 48 |
| Three nodes | 0 | 4 |
| One node, where all answers wait | 0 | 23 |

## What is left

The horizon moves four times a second, so even an idle shard's log grows. It is shipped at 1 MiB, because no replica may drop it before.
Each node still polls the question every second and probes its buckets every minute. Those costs grow with the nodes, and not with the shards.
