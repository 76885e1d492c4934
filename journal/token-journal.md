# The token journal

## The problem

Holds never expire. The SDK already saw an abandoned request through to its end ([sdk-retries.md](sdk-retries.md)), but a process that is killed takes its tokens with it. An agent that restarts has the same holder, and some of its VMs still run, so it cannot fence itself.

## What to remember

| Option | Why not |
|---|---|
| Nothing: list the holder's holds, and release those that no VM has | A request that is still in the network lands after the listing. Two runs of the CLI would also release each other's holds. |
| A new holder for each process, which its successor fences | Holders and fences are kept for ever, on every shard. One for each run of the CLI is too many. |
| Only the token | It would need a new call, "void this token", on a shard that the token does not name. |
| **The whole request** | Chosen. Repeating it gives the token its one outcome (I8), so the nodes needed no change. |

These were reasoned, not built. The price of the choice is that `Recover` may be what grants a hold, only to release it. `RequestsOnTheirWay` keeps a request in the network until after the recovery.

Only the request must be synced. The later marks (granted, unwanted, ended) are plain writes. Those outlive `kill -9`, and a power cut leaves no VM to keep a hold for. A mark that is missing can only make `Recover` keep or ask more.

The first version dropped in silence an entry whose hold turned out to be released. Writing the test of a fenced zombie showed that to be the one case where the agent must act, since its VM runs without a hold. Hence `Kept.Lost`, and the mark "granted", which tells that from a request that was simply refused.

Each entry names its repository. Sent to another, a request gets `not_found`, which is final, and the entry would be dropped while its hold stays.

## The file

`internal/base/kvfile` is an append-only file of checksummed lines, rewritten when it is mostly outdated. bbolt would have given the lock and the batching, but it syncs twice for a commit, and three of a hold's four writes need no sync at all. It was not measured.

`BenchmarkSync`, on a disk shared with other work (load average about 70 on 32 cores), in µs for each durable entry, three alternating runs:

| | 1 caller | 64 callers |
|---|---|---|
| Callers queue on a mutex for the sync | 441, 403, 393 | 51, 42, 54 |
| Callers wait on a condition (kept) | 790, 284, 398 | 80, 36, 38 |

The guess was that the mutex made callers who were already covered wait behind the next sync, and that the second form would be several times faster. It is a quarter faster in two runs, and slower in the third. The noise is as large as the gain.

After a failed fsync the file is rewritten from memory, because a second fsync can succeed without the pages that the first one dropped.

## Telling a dead run of the CLI from a live one

By `flock` on the run's own journal. A process ID can be reused, and an age would release the holds of an `attach` that has run for a month. The kernel drops the lock when the process ends, and not when it is stopped.

`pin` and `add` leave their hold to the user. They take it out of the journal, and sync, *before* they print it. Killed in between, they leak a hold; in the other order, a later run would release one that is in use.
