# Testing upgrades

**The problem.** A test must upgrade a running cluster from the previous format, with no network and no git history.

**The options.** Only the last was built.

- Stored files of an old cluster would show that the new version reads them. They would never put an old node beside a new one.
- The old program could be committed, but it is tens of megabytes, and runs on only one kind of processor.
- The old commit could be built from git, but an archive of the repository has no history.
- **The old version's source is committed as one compressed archive,** of 0.9 MB, and the test builds it. Old and new nodes then really run side by side.

No format has changed since the archive was made, so for now both versions have format 8. Four planted changes of format show that the test can fail.
It also passed a trial in which the new version wrote format 9 and read both, so a real change of format can pass it.

**What the test found.** Its first runs were on a machine so overloaded that a sync took over half a second. It failed in two runs of three there, because a shard
hardly answered for a minute. The logs showed no fault of the upgrade. They showed a leader that handed over for balance, was elected again, and handed over again a second later.
Its wait of 10 s between tries had counted only within one term.

An experiment with three nodes and three shards, in which every write to every log took 450 ms, showed a second loop. Each leader took its own disk for hung,
and handed over to a voter whose disk was just as slow. Each row is one run, on that same busy machine.

| Version | The three shards' terms after 40 s | Were they still rising? |
|---|---|---|
| Before | 21, 28, 29 | Yes |
| The wait between handovers for balance counts across terms | 33, 34, 31 | Yes |
| Also, a leader that is elected again leaves its disk only after 5 s, for a minute | 17, 19, 8 | Not from 35 s until the minute was over |

So the loops are bounded now, but not gone. While all disks are that slow, each replica may still cause a handover of each kind once in its interval.
The better cure would be for a leader to know how long the other voter's syncs take, even when the shard is quiet.
