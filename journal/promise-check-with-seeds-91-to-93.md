# The promise check with seeds 91 to 93

A model that wrote none of the code ran seed 91 at b34c5818, and seed 92 at 33d1b561. No time was left for seed 93. Each configuration ran once with a seed, at its full length and with its usual limits.

```sh
lab/promises/all 91 --cores 7 --minutes 38 --only audit-audit,audit-others,losses,sleep,pgtenants,powercuts,torture-1,retention,naps,tracked,sandboxes,torture-8,tickets,plain,salvages,mappings,disasters,squashes
lab/promises/all 92 93 --cores 22 --minutes 35 --only audit-others,torture-8,audit-audit,audit-mainjob,disks,syncs,colddisks,mappings,disasters,squashes,pgdisasters,failover,postgres,audit-recovery,upgrade,outage,secure,tenants,tickets,losses,window,torture-12,audit-tenants,repeats,growth,wakes,interruptions,noresend,neverwait,torture-2,audit-reshaping,clocks,lasting,five,moves,buckets,copies,parts,racks,recount,colddisasters,memory,overload,check,torture
```

Other work shared the 32 cores. During seed 92 that was a run of CI, and the load average reached 330.

## Results

With seed 91, 13 of 14 runs held, and with seed 92, 42 of 44. No rule found lost data.

| Run | Seed | Faults | Calls | Result |
|---|--:|--:|--:|---|
| `audit-audit` | 91 | 223 | 118,008 | held |
| `audit-others` | 91 | 68 | 1,095,605 | BROKEN |
| `losses` | 91 | 53 | 99,614 | held |
| `naps` | 91 | 60 | 60,348 | held |
| `pgtenants` | 91 | 58 | 128,958 | held |
| `plain` | 91 | 86 | 109,006 | held |
| `powercuts` | 91 | 78 | 57,449 | held |
| `retention` | 91 | 71 | 108,862 | held |
| `salvages` | 91 | 86 | 121,953 | held |
| `sandboxes` | 91 | 90 | 131,030 | held |
| `sleep` | 91 | 59 | 49,001 | held |
| `tickets` | 91 | 58 | 106,752 | held |
| `torture-1` | 91 | 145 | 845,872 | held |
| `tracked` | 91 | 92 | 6,384 | held |
| `audit-audit` | 92 | 215 | 52,907 | held |
| `audit-mainjob` | 92 | 183 | 313,765 | held |
| `audit-others` | 92 | 46 | 1,217,483 | BROKEN |
| `audit-recovery` | 92 | 16 | 423,936 | held |
| `audit-reshaping` | 92 | 62 | 148,169 | held |
| `audit-tenants` | 92 | 893 | 26,172 | BROKEN |
| `buckets` | 92 | 82 | 74,543 | held |
| `clocks` | 92 | 78 | 94,376 | held |
| `colddisasters` | 92 | 57 | 87,121 | held |
| `colddisks` | 92 | 84 | 90,512 | held |
| `copies` | 92 | 69 | 200,379 | held |
| `disasters` | 92 | 59 | 72,269 | held |
| `disks` | 92 | 79 | 80,523 | held |
| `failover` | 92 | 105 | 48,270 | held |
| `five` | 92 | 76 | 71,026 | held |
| `growth` | 92 | 74 | 65,512 | held |
| `interruptions` | 92 | 54 | 61,591 | held |
| `lasting` | 92 | 76 | 74,893 | held |
| `losses` | 92 | 53 | 84,092 | held |
| `mappings` | 92 | 106 | 4,757 | held |
| `memory` | 92 | 76 | 91,697 | held |
| `moves` | 92 | 55 | 46,862 | held |
| `neverwait` | 92 | 74 | 83,765 | held |
| `noresend` | 92 | 106 | 23,193 | held |
| `outage` | 92 | 2 | 588,285 | held |
| `overload` | 92 | 46 | 109,322 | held |
| `parts` | 92 | 88 | 8,395 | held |
| `pgdisasters` | 92 | 56 | 190,627 | held |
| `plain` | 92 | 82 | 82,557 | held |
| `postgres` | 92 | 86 | 76,692 | held |
| `racks` | 92 | 84 | 88,617 | held |
| `recount` | 92 | 55 | 54,719 | held |
| `repeats` | 92 | 84 | 72,135 | held |
| `secure` | 92 | 78 | 80,554 | held |
| `squashes` | 92 | 55 | 37,437 | held |
| `syncs` | 92 | 76 | 204,356 | held |
| `tenants` | 92 | 56 | 52,343 | held |
| `tickets` | 92 | 54 | 96,528 | held |
| `torture-12` | 92 | 133 | 893,488 | held |
| `torture-2` | 92 | 148 | 873,533 | held |
| `torture-8` | 92 | 168 | 861,426 | held |
| `upgrade` | 92 | 71 | 41,430 | held |
| `wakes` | 92 | 58 | 64,967 | held |
| `window` | 92 | 74 | 80,591 | held |

Not run, for lack of time:

- With any seed: `torture-3`, `torture-4`, `torture-5`, `torture-6`, `torture-7`, `torture-9`, `torture-10`, `torture-11`, `torture-13`, `torture-14`, and `doctor.py`.
- With seed 92, though they ran with 91: `retention`, `pgtenants`, `powercuts`, `sandboxes`, `tracked`, `sleep`, `naps`, `salvages`, `torture-1`.
- With seed 93: everything.

## `audit-others`: a repeated add got another answer

`TestRecoveryOfSomeShards` broke the rule "P3 same answer" with both seeds, three times in 18 recoveries. Its other 49 rules held, and no other test failed. It is not fixed, and the checker is unchanged. `make test-audit` does not select this test.

The test runs under `wait_for_store = "never"`, with no tickets. Each case was an `AddLayers` with no parent, answered in the seconds that a recovery may lose.

| Seed | The holder's shard | The layers' shard | Recovered | The repeat got |
|--:|--:|--:|---|---|
| 91 | 1 | 2 | 1 | `holder_fenced`, since the host had been fenced meanwhile |
| 91 | 0 | 1 | 0 and 2 | A second hold and new layers, on shard 0 |
| 92 | 1 | 0 | 1 and 2 | A second hold and new layers, on shard 1 |

The cause is inferred from the records and the code. Such an add goes to its holder's shard, which may forward it, and answers early. The recovery lost the forward but not the layers, so the holder's shard decided the repeat afresh.
That is the cause of [the hold that a lost forward leaves](bugs/a-lost-forward-leaves-a-hold.md), which is still open. By reading, cb26539d does the same. It was not run.

The audit excuses such a repeat if the shard of the layers or of their parent was recovered. For a root, `loss.mayUndo` does not count the holder's shard, which plays the parent's part.
Promise 100 lets a recovery undo an add that the bucket lacked. So either forwards must wait for the bucket, or a replacement of the checker should excuse that repeat alone, and go on judging the first hold.
The cause has since been [staged on real nodes](bugs/a-lost-forward-leaves-a-hold.md#it-is-a-wrong-answer-too).

## `audit-tenants`: expiries were late again

**"Retention deletes all that is due" never happened.** 35 snapshots were due and still listed when the patience ran out at 780 s. Expiries were going on, some 295 s late. That is [the open bug](bugs/expiries-lag-after-an-outage.md). The end of the patience also cancelled two calls.

**"Usage is exact" accused an account with no snapshots and 324 bytes.** The audit had one look, straight after that account's last deletion, and the patience ended 0.44 s later. Its earlier look had matched. So this says nothing either way.
The time was short because `rotateKeys` sleeps for a quarter of the run after its last round. Here that was from 617 to 767 s, most of the three minutes of patience. A replacement should wake when the faults end.

**The checks after that point have no verdict:** the search for secrets, the denials, `fsck`, and the emptying of the catalog and the bucket.
