# Four more configurations of the promise check

The check had no interrupted `recover`, no second bucket, no copy of a cluster and no salvage. A model added them, and ran each with seed 76 on the programs of ebeea344, for 120 s of the usual 300.

| Run | Faults | Calls | Its own fault | Result |
|---|--:|--:|---|---|
| `interruptions` | 24 | 23,535 | 4 interruptions of one recovery | held |
| `buckets` | 34 | 37,750 | | held |
| `copies` | 25 | 106,829 | 4 copies | held |
| `salvages` | 33 | 29,244 | 1 salvage, killed and repeated | held |

A first run of `buckets` never began, because the harness did not start the second store.
The salvage comes after the load, since the loads cannot yet register again.

## The audit's failed listing

`retainer.look` [took a cancelled listing for an empty one](promise-check-with-seeds-74-and-75.md). It now concludes nothing from it, and the failed call stays in the record.
The patience is unchanged. `TestAListingThatFailsShowsNoDeletion` covers it.

## What failed in the simulation

Neither change was kept, and `verdictBeforeShipped` was not tried.

| Planted bug | What was tried | Result |
|---|---|---|
| `putBackUnprepared` | A trap holds the answer to `ClearSnapshot`, while the successor is deleted, the deletion repeated and the successor undeleted. | It sprang in 101 of 800 schedules, and none caught the bug. Why is not known. |
| `secondPlaceStays` | Unsettled opens are repeated right after each loss. | In none of 200 schedules did a repeat get a second generation. So the race was not reached. |

The two attempts at the simulation are [kept as a patch](../lab/alternatives/traps-for-planted-bugs.patch).
