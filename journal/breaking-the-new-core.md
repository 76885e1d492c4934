# Trying to break the new core

The nodes' core was replaced at once: batched calls, rows in memory, a committee of witnesses, the recount, and spread parts.
A model that had written none of it read it all, looking for a loss, a wrong answer, a hang or a skipped check.

## What it found

All four bugs came from one new bit in a layer's spec, which says that its parts are spread over prefixes. None was ever released.

| Bug | Effect | Fix |
|---|---|---|
| A link parsed its parent's chain with the code for requests, in which `spread` is only a wish. So it dropped the bit. | **A fork on another shard could not be read** if any ancestor had more than 2 MiB. Its publish was confirmed, and the wrong copy was stored for good. | `storedSpec` is the inverse of `specReply`. Its test fails until it sets every field of a spec. |
| A node of 1eaaa134 would make such a link too. | The same, during an upgrade | Nothing is spread until every shard is upgraded. |
| A retry had to match its row in that bit, which an old node ignores. | `token_mismatch` for an honest retry | The row settles it, and the retry is told. |
| A salvage overwrote a layer's listed size with that under each later prefix. | It asked the store about every object of every spread layer. That was safe, but slow. | It adds them up. |

Neither the simulation nor the torture test asks for spread parts, and the one test that did had a single layer. That is how they were missed.

## Two paths for one call

A batched call had already skipped one check, which was in a method of `server.Local`. There were three ways to keep that from happening again.

| Option | Verdict |
|---|---|
| Send every request both ways, and compare the answers | It finds only the checks that its requests happen to reach. |
| Test the source of each method against a list of known extra steps | The list is a second copy of the code. |
| Have the unbatched path ask `Local.NewCall` too | Chosen. A check in the wrong place is now skipped on both paths, so its own first test fails. |

Only the route's method is left outside that, and a test of its source checks that it is one line. `GetName` is exempt, since its route may also ask the name's copies. Heartbeats, roll calls and `GetTopology` call the same method on both paths.

## Suspicions that were wrong

These were settled by reading.

| Suspicion | Why it cannot happen |
|---|---|
| A check swallows the error of a cancelled `Hurry`, as `checkNumber` and `follow` do, and the call goes on. | The batched path asks the context itself after each step. |
| The guard sees a request twice, and amends it twice. | Setting the caller and dropping lost holds can both be repeated. |
| An abandoned call is continued a second time by its late wait. | A stop always ends the call, so it never waits again. |
| A socket's descriptor is reused under a write. | Each system call holds the lock that closing takes. |
| Parked rows with no checkpoint match an empty directory, and bring a displaced history back. | Every move of a replica's files frees them. |
| The replay applies an entry that a later segment replaces. | A commit index is in the same record as its entries. |
| A scan misses a row that moves to Pebble, or a crash revives a deleted one. | The scan checks for a move after its first chunk. A move copies only what the durable checkpoint hides. |
| PostgreSQL's mirror shows a commit that no standby has. | Its view waits for the acknowledgement. |
| A decoded row points into a view's buffer. | Only a walk keeps such bytes, and only during its step. |
| The recount alarms for a layer that is in the queue but usable again. | No version has ever revived one in place. |
| Retention calls a branch abandoned because it lists only one group. | A group has whole families, and a snapshot without the label is not covered. |
| A witness that is asked early agrees about a copy. | It still looks in its own bucket, and after a denial the witnesses are asked again. |

## Runs

All were on three cores of a busy machine, with TLS and `--cold-rows`. For the first two, the workload was changed to spread every layer in parts.

| Torture run | Result |
|---|---|
| Seed 31, six nodes, two stores, 150 sessions a second | No verdict. The cores were full, a third of that from the generator, and over 90% of calls timed out for minutes. It was stopped after 7 minutes. A profile of three nodes showed no hot spot. |
| The same at 25 sessions a second, for 70 s | No violation in 19,758 calls and 12 faults |
| Seed 32, three nodes under the race detector, with short logs, 8 sessions a second for 60 s | No violation and no race in 7,556 calls and 19 faults |

## What is left

- A checkpoint may use three quarters of the disk's reserve. On a nearly full disk, the node's leaders then refuse writes until it is finished. Not taking it would let the log fill the disk instead.
- While PostgreSQL's mirror loads, a batched call reads from the database, and the other sockets of its batch wait for that.
- The Go SDK of 1eaaa134 cannot unpack the URLs of a spread layer. It refuses the layers that we spread anyway, for their format.
- The torture test still spreads no parts. Its checker knows only the suffix `.001`.
