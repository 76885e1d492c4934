# The promise check with seeds 74 and 75

A model that wrote none of the code ran seed 74 at d5d92d98, and seed 75 at 0e7216b1, after the last fix. Each configuration ran once, at its full length and with its usual limits.

```sh
lab/promises/all 74 --cores 20 --only torture-2,torture-12,torture-13,audit-audit,audit-recovery,audit-tenants,audit-mainjob
lab/promises/all 75 --cores 16 --only plain,sandboxes,tickets,disasters,upgrade,outage,disks,losses,retention,tracked,tenants,repeats
```

Other work shared the 32 cores, and the load average passed 230 during both.

## Results

| Run | Seed | Faults | Calls | Result |
|---|--:|--:|--:|---|
| `audit-audit` | 74 | 220 | 61,677 | held |
| `audit-mainjob` | 74 | 197 | 388,181 | held |
| `audit-recovery` | 74 | 20 | 360,420 | held |
| `audit-tenants` | 74 | 918 | 24,630 | BROKEN, by two mistakes of the checker |
| `torture-12` | 74 | 144 | 880,873 | held |
| `torture-13` | 74 | 120 | 680,416 | held |
| `torture-2` | 74 | 149 | 868,266 | held |
| `disasters` | 75 | 58 | 62,718 | held |
| `disks` | 75 | 75 | 89,961 | held |
| `losses` | 75 | 55 | 50,319 | held |
| `outage` | 75 | 2 | 422,890 | held |
| `plain` | 75 | 77 | 54,673 | held |
| `repeats` | 75 | 79 | 53,070 | held |
| `retention` | 75 | 67 | 68,263 | held |
| `sandboxes` | 75 | 78 | 47,105 | held |
| `tenants` | 75 | 59 | 42,090 | held |
| `tickets` | 75 | 55 | 53,386 | held |
| `tracked` | 75 | 88 | 3,995 | held |
| `upgrade` | 75 | 71 | 26,660 | held |

`outage`, which [seed 73](promise-check-with-seed-73.md) broke, held.

Not run: the other 27 configurations (`secure`, `powercuts`, `sleep` and all on PostgreSQL among them), the other 11 shapes of torture, `audit-reshaping`, `audit-others` and `doctor.py`.
No torture and no audit ran after the last fix.

## `audit-tenants`: expiries were late

Nothing was lost. The checker is unchanged, and the run was not repeated. At this length it is likely to fail again.

**"Retention deletes all that is due" never happened.** Six snapshots expired between 542 and 599 s. The faults ended at 608 s, and the six were still listed when the patience ran out at 780 s.
Expiries were still going on, in order, but some 270 to 400 s late.

[The guide](../docs/how-to/tenants.md) says, as it did at cb26539d, that retention is late by as long as a shard has had no leader, until the shard has had callers for a `token_window`. Promise 207 gives no time.
In this run, pauses of over 3 s in which none of the audit's own pins, adds, publishes or releases succeeded add up to 460 s, since nodes were often restarted while the store was being killed. The window was an hour, and the audit waits for three minutes.
So the audit demands more than is promised. The record does not show exactly how long each shard had no leader, so that rule was measured apart, on one node:

| Version | Down for | An expiry was late by |
|---|--:|--:|
| 0e7216b1 | 0 s | 0.8 s |
| 0e7216b1 | 24.7 s | 25.0 s |
| cb26539d | 24.7 s | 24.8 s |

The first guess was a bug in `AdvanceHorizon`. The guide does omit that one leader must last for that whole window.

**"Retention deletes only what is due" accused 48 deletions that never happened.** The end of the patience cancelled a `ListSnapshots`, and `retainer.look` took its missing answer for an empty list. All the snapshots that it watched then counted as gone.

**The checks after that point have no verdict:** the search for secrets, the denials, `fsck`, and the emptying of the catalog and the bucket.

A replacement should ignore a listing that failed, and either allow for the time with no leader or shorten the window.
