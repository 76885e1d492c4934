# The promise check on the log in the bucket

Descent retention, the trash, sandboxes, answers that wait for the bucket and `recover` landed together. A model that wrote none of them read their authors' changes to
[the promise check](../lab/promises/README.md), added [promises 98 to 114](../docs/evidence/promises.md), and ran it with seed 61.
**No run lost anything or gave a wrong answer.** What broke was time: work that asks one thing after another now waits for the bucket at each step.

## The runs

Up to nine ran at once on 10 to 20 shared cores, at a load average of 140 to 390. A commit took 0.1 to 1 s, and callers give up after 2.5 s.
So most runs saw under 3,500 snapshots where 10,000 are usual, and only one or two disasters. From 3156e558 on, the files were in memory.

| Commit | Configuration | Faults | Calls | Result |
|---|---|--:|--:|---|
| e4a8aea1 | `disasters` | 58 | 22,929 | Held, also by the tightened rules. It drew no restore. |
| e4a8aea1 | `pgdisasters` | 53 | 13,479 | Held. `recover --config` found nothing to load. |
| e4a8aea1 | `upgrade` | 63 | 52,334 | Held |
| e4a8aea1 | `backups` | 52 | 48,106 | Held |
| e4a8aea1 | `rebuilds` | 52 | 46,403 | Held, with all disks destroyed and then two |
| e4a8aea1 | `plain` | 18 | 26,689 | **Broke 34** |
| e4a8aea1 | `secure` | 22 | 19,305 | **Broke 34** |
| e4a8aea1 | `retention` | 59 | 22,997 | **Broke 37** three times |
| 3156e558 | `plain` | 48 | 32,054 | **Broke 34** |
| 3156e558 | `secure` | 27 | 22,198 | **Broke 34** |
| 3156e558 | `sandboxes` | 50 | 33,266 | Held |
| 3156e558 | `losses` | 49 | 24,704 | Held |
| 3156e558 | `tenants` | 50 | 56,829 | Held |
| 3156e558 | `disks` | 64 | 78,499 | Held |
| That, with the three fixes below | `plain` | 65 | 42,104 | Held |
| The same | `secure` | 55 | 42,184 | **No pass.** It broke no rule, but saw 6 deletions by a rule of the 10 that it needs. |
| The same | `retention` | 60 | 40,253 | **Broke 37** twice |
| The same | `rebuilds`, for 150 s with only rolled-back disks | 26 | 33,656 | Held |
| The same | `growth` | 54 | 32,944 | Held |
| The same | `moves` | 61 | 38,710 | Held |
| The same | `lasting` | 73 | 62,188 | Held |

A run that breaks 34 ends at once, so `pruned` also accused the lines that it had cut short (46 and 47).
`plain` and `secure` were repeated at 3156e558 because the disk was saturated, and a mistake of the check had ended half of their faults.
The runs with the fixes had twice the cores, so they do not show what each fix gains.

## What the product did

**Settling was too slow (34).** After an unclean stop, the shards took 80 s to over 180 s to agree about a few thousand rows, and refused deletions and retention meanwhile.
Each round takes the shards in turn, each pass had at least seven pages, and each page now waits for the bucket at least twice.

| Fix (1ec0fcc6, 003b8be0, 52e9190c) | What it gains by itself |
|---|---|
| One step passes over the tables that have nothing to tell. | A pass with no news takes one call in place of seven. |
| `Settle` asks the shards side by side. Before, `gc resume --timeout 5s` timed out even after they had settled. | Two waits in place of one for each shard |
| A `ListSnapshots` that fails frees its place at once. It had been charged for its wait as if that were work. | After 16 timeouts of 2 s, a tenant's next listing waits for 0 s in place of 9.9 s. |

The rounds are still serial, so their time grows with the number of shards times the store's latency.
A page's cursor could leave without waiting, but that was rejected: where all answers wait, a rollback of unshipped commits begins no new round, so a page would be skipped.

**A rule can take over a minute while a node cannot reach the store (37).** In the last run, publishes went on once that node had handed over, after about 17 s.
The rule then took 20 to 76 s more. The store was also losing a quarter of its replies, and the logs show passes that ended because one of their questions could not be shipped.
In the first run, the listings that watch the rule hardly returned either.
A pass needed about ten calls in a row to succeed. It now repeats each for 3 s, and `TestARuleIsAppliedAlthoughEveryOtherCallFails` fails without that.
`retention` with seed 61 then held, with 64 faults and 67,119 calls. That is one run on a quieter machine, after other changes too, so it does not show what the repeats gain by themselves.

**Slow listings are mostly the machine.** The guess was that a listing waits for each shard in turn, but it asks them side by side. 1eaaa134 and e4a8aea1 ran at the same time for 45 s, with no faults:

| Median of the successes, and timeouts | 1eaaa134 | e4a8aea1 |
|---|--:|--:|
| `ListSnapshots` | 1.9 s, 33 of 55 | 2.0 s, 9 of 23 |
| `Publish` | 0.7 s, at most 10 of 269 | 1.5 s, 96 of 226 |
| `DeleteSnapshot` | 0.4 s, 25 of 230 | 1.2 s, 47 of 107 |

That sample is small, and a quiet machine has not been tried. Under faults, 25% of the listings timed out in `plain` and 89% in `secure`, which led to the third fix. With it, 73% still did.
The likely reason is the shards' own queue of listings, which charges by the clock.

## What was wrong with the check

The authors' changes to `current`, `audited`, `token_window` and `pauses_after_crash` excuse only what the product rightly does. These were wrong or weak:

| What was wrong | What it is now |
|---|---|
| `fence_host` got `holder_alive`, which silently ended all later faults of the store and the agents. | It overrides that, and a refused fault fails the run. |
| After `recover`, lost expiries, rules, refusals and listings were excused, and on PostgreSQL everything was. | Only early answers are excused. |
| No run destroyed all disks and recovered. `old_disks` hides the bucket, so it rolled back nothing that was acknowledged. `disasters` made no setting or fence. | `rebuilds` is new. |
| A setting with no beginning was excused if it was refused, but not accused if it succeeded. | `only_begun` is new. |
| `undeletable` had no falsified record, so `doctor.py` failed. | It has ten more, and catches all 119 on the record of `retention`. |
| On a slow machine, a restore came before the volumes were open. `gc resume` then rightly refused for good. | A disaster waits for them. |

One gap is left. The fence of a silent holder now waits for up to 20 s, so in `load_api.py` it often comes after the calls that it is meant to race.
