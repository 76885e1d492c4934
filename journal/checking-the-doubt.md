# Checking the doubt, tickets and sandboxes from outside

The doubt replaced the pause after an unclean stop, `salvage` replaced the restore, and sandboxes were switched on. The audit, torture and the promise check still excused what restores and forced starts could lose.
A model that wrote none of the product's changes brought all three up to date.

## A failure of the audit that looked like a loss

`TestAudit` said "prune deletes what it should", with seven IDs where it wanted six. It was first read as one deletion too many. But the lists were of the snapshots that were left, so `prune` had kept one too many.

| Guess | Why it was wrong |
|---|---|
| A retry after the killed leader listed differently. | The command deletes only what its dry run showed, and that snapshot's successors were never touched. |
| The oracle was wrong, since only descendants displace. | A push also displaces those that were released before it began, and each began 3 ms after that. |
| A fault dates a release wrongly. | 911 publishes under faults had right dates. The failed round was published before any fault. |

The survivor was on shard 2, and its successor on shard 1. A new shard's carried clock ran ahead for its first epoch, by its wait to join less up to a second, and releases are dated by that clock.
cafd65b9 fixed it. The oracle is unchanged, but now says "left", and keeps the command's output.

## Telling a lost answer from a wrong one

| Option | Verdict |
|---|---|
| Excuse every early answer near a loss, as before. | It cannot show that a ticket loses nothing. It stays for callers without tickets. |
| Give all of each harness's own clients tickets. | Lost adds get new IDs, so three checkers would need to follow that. Rejected. |
| Make those clients durable, and add a few holders with tickets. | **Chosen.** No rule then needs an excuse, and a needless wait for an operator shows. |

The audit's ticket holders are the Go SDK's. The promise check has agents, and a holder of its own that was written from `ticket.proto`.
Before, a loss took whatever happened to be unshipped, which could be nothing. Now each first cuts the nodes off from the store, and a run fails if no hold had to be settled.

The first run of `tickets` needed an operator on two shards. That was the check's mistake: it renewed a pin without its ticket, and such a `GetHold` counts as a call by others.

## What depended on chance

| Test | It hoped that | Now |
|---|---|---|
| The audit's storms and fences | Setting up took less than their 15 s. | Each happens at least once. |
| `TestAudit` | No doubt began after the last kill of a journal's process, whose ticket would stop deletion. | A last process answers roll calls. |
| `TestMainJob` | Some request was drawn for a late retry. | The first is. |
| `TestLossOfAMajority` | Holds were shipped within 3 s. | A durable pin shows that they are. |
| `TestFailoverDuringMarkAndSweep` | A poll saw the sweep before it ended. | A fifth of the keys stay until just before the kill. |

## The runs

These were trials of the changed check, with seed 63, on three cores, and far shorter than the usual 300 s.
The first five ran before the rounds of recovery were deleted.

| Configuration | Seconds | Faults | Calls | Result |
|---|--:|--:|--:|---|
| `powercuts` | 70 | 16 | 5,910 | Held. Deletion resumed within 12 s, and service beside a dead node within 7 s. |
| `outage` | 20 | 2 | 41,288 | Held |
| `wakes` | 100 | 23 | 21,344 | No violation, but it was stopped during its last audit. It drew no majority that runs without the bucket. |
| `plain` | 60 | 15 | 13,111 | Held. `doctor.py` caught all its 121 lies on this record. |
| `tickets`, twice | 100, 30 | 28 | 40,732 | Mistakes of the check: the renewal above, a key without the trash's namespaces, and a loss before any VM had started. |
| `tickets` | 20 | 5 | 13,167 | Held, with 28 holds settled after the loss |
| `disasters` | 20 | 4 | 39,978 | **Broke 34.** `GetHold` with `durable` ignored the receipt in its proof, so lost pins were never restored. That is since fixed. |

The audit's new test first used TLS. Beside it on three cores, two torture tests starved, from its first second to its last. Without TLS it takes 1.6 cores, and torture passed by itself.
`TestRecovery` expected a doubt after the loss of a lone voter, which answers nothing early. It now adds two nodes first.
