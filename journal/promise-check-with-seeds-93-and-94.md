# The promise check with seeds 93 and 94

A model that wrote none of the code ran seed 94 at 0aefe9af. It put first the configurations that the fixes since [the last check](promise-check-with-seeds-91-to-93.md) touch.
Before that, the tortures which that check left out ran with seed 93, at two earlier commits, except for `torture-14`. Each configuration ran once with a seed, at its full length and with its usual limits.

```sh
lab/promises/all 94 --cores 26 --minutes 22.3 --only torture-14,torture-7,audit-recovery,audit-mainjob,racks,tickets,disasters,sandboxes,retention,salvages,upgrade,moves,losses,sleep,naps,powercuts,tracked,mappings,pgtenants,neverwait,outage,repeats,squashes,growth,disks,secure,plain,copies,buckets,clocks,wakes,interruptions,tenants,pgdisasters,colddisasters,noresend,lasting,parts,window,postgres,five,failover,syncs,colddisks,memory,recount,overload
```

Other tests shared the 32 cores. During seed 94 the load average reached 251.

## Results

With seed 93, 8 of 9 runs held, and with seed 94, 39 of 39. No rule found lost data.

| Run | Seed | Commit | Faults | Calls | Result |
|---|--:|---|--:|--:|---|
| `torture-3` | 93 | 67876613 | 140 | 812,791 | held |
| `torture-4` | 93 | 67876613 | 143 | 842,283 | held |
| `torture-5` | 93 | 67876613 | 157 | 869,905 | held |
| `torture-6` | 93 | 67876613 | 154 | 844,153 | held |
| `torture-7` | 93 | 67876613 | 130 | 819,101 | BROKEN |
| `torture-9` | 93 | 67876613 | 87 | 833,737 | held |
| `torture-10` | 93 | 3f073643 | 160 | 883,246 | held |
| `torture-11` | 93 | 3f073643 | 156 | 852,066 | held |
| `torture-13` | 93 | 3f073643 | 138 | 817,000 | held |
| `audit-mainjob` | 94 | 0aefe9af | 175 | 347,286 | held |
| `audit-recovery` | 94 | 0aefe9af | 16 | 442,846 | held |
| `buckets` | 94 | 0aefe9af | 76 | 57,100 | held |
| `clocks` | 94 | 0aefe9af | 74 | 69,806 | held |
| `colddisasters` | 94 | 0aefe9af | 56 | 57,720 | held |
| `copies` | 94 | 0aefe9af | 67 | 176,640 | held |
| `disasters` | 94 | 0aefe9af | 58 | 65,691 | held |
| `disks` | 94 | 0aefe9af | 83 | 86,911 | held |
| `growth` | 94 | 0aefe9af | 75 | 68,451 | held |
| `interruptions` | 94 | 0aefe9af | 59 | 50,630 | held |
| `lasting` | 94 | 0aefe9af | 81 | 86,320 | held |
| `losses` | 94 | 0aefe9af | 48 | 84,917 | held |
| `mappings` | 94 | 0aefe9af | 107 | 4,936 | held |
| `moves` | 94 | 0aefe9af | 54 | 50,645 | held |
| `naps` | 94 | 0aefe9af | 60 | 46,586 | held |
| `neverwait` | 94 | 0aefe9af | 79 | 84,022 | held |
| `noresend` | 94 | 0aefe9af | 103 | 25,744 | held |
| `outage` | 94 | 0aefe9af | 2 | 503,965 | held |
| `parts` | 94 | 0aefe9af | 84 | 8,656 | held |
| `pgdisasters` | 94 | 0aefe9af | 59 | 177,578 | held |
| `pgtenants` | 94 | 0aefe9af | 56 | 121,240 | held |
| `plain` | 94 | 0aefe9af | 85 | 67,592 | held |
| `powercuts` | 94 | 0aefe9af | 72 | 52,488 | held |
| `racks` | 94 | 0aefe9af | 85 | 98,639 | held |
| `repeats` | 94 | 0aefe9af | 85 | 67,166 | held |
| `retention` | 94 | 0aefe9af | 68 | 93,929 | held |
| `salvages` | 94 | 0aefe9af | 76 | 91,728 | held |
| `sandboxes` | 94 | 0aefe9af | 78 | 81,835 | held |
| `secure` | 94 | 0aefe9af | 85 | 64,810 | held |
| `sleep` | 94 | 0aefe9af | 57 | 41,353 | held |
| `squashes` | 94 | 0aefe9af | 54 | 40,428 | held |
| `tenants` | 94 | 0aefe9af | 61 | 54,826 | held |
| `tickets` | 94 | 0aefe9af | 55 | 86,482 | held |
| `torture-7` | 94 | 0aefe9af | 137 | 775,625 | held |
| `torture-14` | 94 | 0aefe9af | 129 | 884,017 | held |
| `tracked` | 94 | 0aefe9af | 80 | 4,728 | held |
| `upgrade` | 94 | 0aefe9af | 76 | 40,362 | held |
| `wakes` | 94 | 0aefe9af | 60 | 67,758 | held |
| `window` | 94 | 0aefe9af | 85 | 93,663 | held |

Not run, for lack of time:

- With either seed: `postgres`, `five`, `failover`, `syncs`, `colddisks`, `memory`, `overload`, `recount`, `torture-1`, `torture-2`, `torture-8`, `torture-12`, `audit-audit`, `audit-tenants`, `audit-reshaping`, `audit-others`, and `doctor.py`.
- With seed 94, and so not after the last fixes: the tortures that held with seed 93.

`audit-others` and `audit-tenants` [broke in the last check](promise-check-with-seeds-91-to-93.md#results). These runs say nothing about either.

## `torture-7` with seed 93: the checker was wrong

It broke "P4 own keys only", and no other rule. The checker took the deletion of a node's own probe of one bucket for that of a stranger's key.
[It was corrected, and the same record then had no violation](replaced-tests.md#the-tortures-list-of-scratch-objects). Seed 94 ran with the corrected checker.
