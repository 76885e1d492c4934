# One check of versions, one migration, and samples of data

## The problem

No program said which version it was. So over thirty files each made room for some older one, by the shape of a request or the English of an error, and nine of fifteen open losses mentioned an upgrade.
Readers guessed what old rows had meant. The upgrade tests needed two archives of our own source, with 1.9 MB and 201,000 lines.

## The check

| Option | Verdict |
|---|---|
| Refuse a request that states no version | No. The last release states none, and neither does curl. So the check cannot tell that release from older ones, which are unsupported but not refused. What is unsafe in their requests is refused by its shape. |
| Refuse every caller that is newer than the node | No. An operator installs the package, and then runs `node drain` with it against nodes that are still old. One release ahead is served. |
| A reason of its own for the refusal | No. Programs that are refused are the ones that would not know it. It is `invalid_argument`, with a typed cause. |
| One header, checked in front of all handlers | Chosen. The multiplexed transport and Raft's streams begin as HTTP requests, so they pay once for each connection. |

A client of protocol 1 calls an unknown kind of frame garbled. So the multiplexed transport sends a typed cause only to a client that has stated its protocol.

## The migration

A pass that ends before the shard serves is the simplest for readers, but stops a shard for as long as its largest table takes. A pass in the background stops nothing, but readers meet both formats.
Each step chooses. Its position is in the state row, so it commits with the rows that it has rewritten, and a backup carries it along.

## The samples

Six samples, for three formats on two engines, take 0.78 MB. A sample of PostgreSQL is a dump, since a data directory opens only in one major version.
A node's URL is its name, so each sample has fixed ports. They have no certificates, which would expire. Their files are dated back, because restoring format 8 waits for that cluster's last DELETEs.

## What went wrong

Deleting the fallback for nodes that lack `BeginChange` left a call on a client that did not have that service. It compiled, and every setting from Go then panicked. Only the new test had been run, and none of the settings' own.
