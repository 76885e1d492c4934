# The promise check with seed 73

A model that wrote none of the code ran it at 40cade33. Each configuration ran once, at its full length and with its usual limits.

```sh
lab/promises/all 73 --cores 32 --only torture-1,torture-6,disasters,tickets,upgrade,outage,powercuts,disks,memory,sandboxes,neverwait,plain
```

All twelve ran side by side on 32 cores. From the second to the eighth minute, the load average was between 67 and 209.

## Results

| Run | Faults | Calls | Result |
|---|--:|--:|---|
| `plain` | 79 | 90,261 | held |
| `sandboxes` | 82 | 82,367 | held |
| `upgrade` | 69 | 38,165 | held |
| `outage` | 2 | 569,815 | BROKEN, by a bug of the product: a push gave up on a frozen store. |
| `disasters` | 63 | 71,830 | held |
| `tickets` | 65 | 96,397 | held |
| `powercuts` | 78 | 51,690 | held |
| `memory` | 67 | 89,142 | held |
| `disks` | 75 | 90,630 | held |
| `neverwait` | 75 | 81,676 | held |
| `torture-1` | 146 | 855,942 | held |
| `torture-6` | 142 | 837,161 | held |

Not run: the other 29 configurations (`wakes` among them), the other 12 shapes of torture, the audit and `doctor.py`.

## `outage`: a push did not wait for a frozen store

`only_time` accused one command (promises 11 and 54). No other rule was broken, and nothing was lost.

| Seconds | Event |
|--:|---|
| 376.7 | The fault `frozen_bucket` begins. It stops the store for about a minute. |
| 378.4 | A `push --parent` starts. |
| 440.6 | It exits with 1: "the store did not answer in time: reading layer …: gave up on the store". |
| 440.9 to 441.5 | Five other commands that had waited as long succeed. |

The product is wrong: a command must wait for the store, and no answer in time would be exit code 7.

The cause was found by reading, and was not reproduced. Since 075b2e17, a push checks its ancestors' indexes with `checkIndex` in `volume/cache/ancestors.go`.
That returns any error once `GiveUpAfter` has passed, and a push sets that to 1 ns, so that a damaged parent fails at once.
So one read that stalls for 30 s (`errStalled`) ends the push. `getWithRetries` exempts that error, and `checkIndex` does not.
The exit code is 1 because `download` keeps only the text of the `unavailable` beneath it.
[It is fixed](bugs/a-push-gave-up-on-a-frozen-store.md).

## `memory`: the excuse for new names is too wide

`may_add_a_name` also excuses a request with a non-empty `expected`, and every move after a removal that timed out and was then refused.
That hid nothing here: a version without these two gaps accepts all 69 refusals of names in this record too. The rule now has neither gap.
