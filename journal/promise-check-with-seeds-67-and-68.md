# The fault tests with seeds 67 and 68

A model that wrote none of the product ran these, each for its full time, on 6 to 19 cores of a busy machine. Fixes landed meanwhile, so **no whole seed has run on the last commit.**
Of 69 runs, 57 held. None shows lost data, and one shows a wrong answer.

## What was broken in the product

| Run | Promises | What happened | Since then |
|---|---|---|---|
| `tickets`, 67 | 23, 74 | An `AddLayers` cited a pin that a recovery had lost. It came in the shard's first instant, and got a final `not_granted` instead of a retry. | Fixed in f6773c8c. The first guess, that `lookAnd` read too early, was wrong. |
| `torture-14`, 67 | P6 recovers | A lost node's removal was committed, but not shipped. Two live voters restarted, and waited for that node for ever. | Fixed in a15e9671. The same seed then held. |
| `torture-6`, 67 | P4 own keys only | A node deleted its own probes, under names that the checker does not know. | The probes were renamed in 443d1aa4. |
| `syncs`, 67 | 34 | A power cut emptied a new volume's record. Closing it by its name and ID succeeded, and left it, so `status` stayed unwell. | Fixed in e5c79885. The run was not repeated. |
| `overload`, 67 and 68 | 38 | Cancelling a flood's abandoned pins took over 60 s, and at times over 90. With seed 67 the check then killed the crowd, which left 39 holds. | They are now [cancelled in batches](overload.md). Both seeds then held, with backlogs of 3 to 12 s. |
| `upgrade`, 68 | 36 | The store was dead for 7 s during an `fsck`, which exited with 5 for 64 unreadable layers. Two later ones were clean. | Fixed in 6e5f7a33. The run was not repeated. |

## What was wrong in the check

A model that did not write them has read and accepted the first two changes, and [that of the gateway](promise-check-with-seed-66.md#changes-to-the-check). Each of the two has two lies in `doctor.py`.

| Run | What happened | Change |
|---|---|---|
| `wakes`, 67 | Holders discarded five grants of a deposed group, repeated their tokens, and used and released the new holds. `spares_the_lost` kept the first ones needed for ever. | Such a grant's need ends with the hold that replaced it. That rule then finds nothing in the record. |
| `squashes`, 67 | A pin's first reply was in the record, but its holder repeated it, as it does when the load throws a reply away. A loss took that hold. The holder used the second, and released it 8 s before the DELETE. | The record now marks such a reply, and a disaster may undo its pin. |
| `colddisks`, 67, and `disks`, 68 | An `rm` was emptied from the trash while the bucket was full, as promise 111 allows. `undeletable` and `audited` know no such excuse. | **None yet,** so `disks` and `colddisks` can fail in this way again. |

## One run did not finish

In `torture-12`, an `fsck` after the recovery used up its three minutes. The five nodes said 138 times in that period that they had stood still, so they probably lacked CPU. It was not repeated.

## The runs

The commit is the product's. Cores are the mean, and memory and disk the most, in GiB. The loop devices of `disks`, `colddisks`, `syncs` and `powercuts` take memory that is not counted.

| Commit | Configuration | Seed | Faults | Calls | Minutes | Cores | Memory | Disk | Result |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 7656dd4a | `torture-14` | 67 | 72 | 653,665 | 9 | 3.2 | 3.3 | 1.3 | **Broken** |
| 7656dd4a | `torture-1` | 67 | 123 | 718,293 | 11 | 2.4 | 3.5 | 1.1 | Held |
| d1c0ba5c | `torture-6` | 67 | 108 | 661,151 | 11 | 2.5 | 3.3 | 1.4 | **Broken** |
| 71b0f73c | `sleep` | 67 | 54 | 26,624 | 6 | 0.9 | 1.2 | 0.4 | Held |
| 71b0f73c | `naps` | 67 | 58 | 26,360 | 7 | 1.3 | 1.5 | 0.5 | Held |
| 71b0f73c | `moves` | 67 | 58 | 37,744 | 7 | 1.5 | 2.1 | 0.7 | Held |
| 71b0f73c | `failover` | 67 | 110 | 46,176 | 9 | 1.8 | 1.2 | 0.7 | Held |
| 71b0f73c | `upgrade` | 67 | 67 | 30,309 | 8 | 1.2 | 1.1 | 0.6 | Held |
| 71b0f73c | `tickets` | 67 | 51 | 55,044 | 9 | 1.2 | 1.3 | 0.6 | **Broken** |
| 71b0f73c | `overload` | 67 | 42 | 61,455 | 9 | 1.2 | 3.2 | 0.7 | **Broken** |
| 71b0f73c | `noresend` | 67 | 104 | 8,910 | 7 | 1.4 | 1.1 | 0.4 | Held |
| 71b0f73c | `tenants` | 67 | 57 | 60,002 | 13 | 1.2 | 1.6 | 0.7 | Held |
| 71b0f73c | `tracked` | 67 | 88 | 2,466 | 6 | 1.1 | 0.8 | 0.2 | Held |
| 71b0f73c | `disasters` | 67 | 55 | 70,516 | 14 | 1.2 | 1.4 | 0.7 | Held |
| 71b0f73c | `secure` | 67 | 59 | 29,443 | 7 | 1.3 | 1.2 | 0.3 | Held |
| 71b0f73c | `parts` | 67 | 73 | 5,339 | 6 | 1.0 | 1.5 | 0.5 | Held |
| 71b0f73c | `repeats` | 67 | 78 | 35,035 | 7 | 1.2 | 1.7 | 0.4 | Held |
| 71b0f73c | `growth` | 67 | 56 | 32,050 | 7 | 1.3 | 1.3 | 0.3 | Held |
| 71b0f73c | `outage` | 67 | 2 | 188,286 | 10 | 1.4 | 1.4 | 0.5 | Held |
| 71b0f73c | `pgdisasters` | 67 | 49 | 129,988 | 17 | 1.4 | 1.3 | 0.8 | Held |
| 71b0f73c | `racks` | 67 | 77 | 43,558 | 6 | 1.1 | 1.1 | 0.3 | Held |
| 71b0f73c | `wakes` | 67 | 57 | 29,759 | 9 | 1.1 | 1.2 | 0.4 | **Broken** |
| 71b0f73c | `sandboxes` | 67 | 78 | 39,313 | 6 | 1.2 | 1.3 | 0.4 | Held |
| 71b0f73c | `syncs` | 67 | 63 | 103,060 | 13 | 1.3 | 1.2 | 0.1 | **Broken** |
| 71b0f73c | `disks` | 67 | 73 | 41,681 | 6 | 1.3 | 1.1 | 0.0 | Held |
| 71b0f73c | `powercuts` | 67 | 77 | 26,491 | 8 | 1.3 | 1.0 | 0.1 | Held |
| 71b0f73c | `colddisasters` | 67 | 53 | 38,501 | 8 | 1.1 | 1.2 | 0.5 | Held |
| 71b0f73c | `lasting` | 67 | 76 | 54,968 | 7 | 1.4 | 1.3 | 0.5 | Held |
| 71b0f73c | `retention` | 67 | 68 | 62,505 | 7 | 1.4 | 1.5 | 0.6 | Held |
| 71b0f73c | `window` | 67 | 78 | 49,856 | 7 | 1.3 | 1.3 | 0.5 | Held |
| 71b0f73c | `clocks` | 67 | 65 | 50,126 | 7 | 1.3 | 1.5 | 0.6 | Held |
| 71b0f73c | `squashes` | 67 | 57 | 35,254 | 9 | 1.1 | 1.3 | 0.6 | **Broken** |
| a15e9671 | `five` | 67 | 79 | 46,167 | 7 | 1.7 | 1.8 | 0.7 | Held |
| a15e9671 | `memory` | 67 | 64 | 61,561 | 7 | 1.4 | 1.2 | 0.6 | Held |
| a15e9671 | `postgres` | 67 | 84 | 62,121 | 7 | 1.9 | 1.2 | 0.7 | Held |
| a15e9671 | `mappings` | 67 | 95 | 3,484 | 6 | 1.2 | 0.8 | 0.2 | Held |
| a15e9671 | `colddisks` | 67 | 83 | 49,393 | 6 | 1.6 | 1.0 | 0.1 | **Broken** |
| a15e9671 | `recount` | 67 | 59 | 48,875 | 6 | 1.0 | 0.8 | 0.2 | Held |
| a15e9671 | `torture-14` | 67 | 88 | 559,673 | 12 | 1.8 | 3.4 | 0.9 | Held |
| a15e9671 | `losses` | 67 | 56 | 57,456 | 7 | 1.7 | 1.6 | 0.6 | Held |
| a15e9671 | `plain` | 67 | 75 | 55,990 | 7 | 1.6 | 1.5 | 0.7 | Held |
| a15e9671 | `pgtenants` | 67 | 56 | 94,654 | 9 | 1.8 | 1.2 | 0.6 | Held |
| f6773c8c | `tickets` | 68 | 51 | 53,840 | 9 | 1.5 | 1.4 | 0.6 | Held |
| f6773c8c | `torture-12` | 67 | 62 | 834,401 | 19 | 2.1 | 4.7 | 1.1 | **The checker failed** |
| f6773c8c | `torture-4` | 67 | 88 | 531,946 | 12 | 2.0 | 4.4 | 1.0 | Held |
| f6773c8c | `torture-7` | 67 | 71 | 514,787 | 12 | 1.8 | 4.0 | 0.8 | Held |
| e5c79885 | `growth` | 68 | 68 | 55,289 | 7 | 2.4 | 2.3 | 0.9 | Held |
| e5c79885 | `overload` | 68 | 37 | 78,646 | 7 | 2.1 | 4.0 | 0.8 | **Broken** |
| e5c79885 | `sleep` | 68 | 57 | 30,653 | 7 | 1.4 | 1.5 | 0.5 | Held |
| e5c79885 | `upgrade` | 68 | 72 | 35,655 | 8 | 1.7 | 1.3 | 0.6 | **Broken** |
| e5c79885 | `naps` | 68 | 59 | 29,645 | 7 | 1.9 | 1.7 | 0.6 | Held |
| e5c79885 | `secure` | 68 | 74 | 62,439 | 7 | 2.2 | 1.7 | 0.8 | Held |
| e5c79885 | `tracked` | 68 | 91 | 4,329 | 6 | 1.5 | 0.9 | 0.3 | Held |
| e5c79885 | `disks` | 68 | 79 | 68,795 | 7 | 1.7 | 1.3 | 0.1 | **Broken** |
| e5c79885 | `moves` | 68 | 62 | 42,480 | 8 | 2.0 | 2.4 | 0.8 | Held |
| e5c79885 | `powercuts` | 68 | 80 | 28,520 | 8 | 1.8 | 1.0 | 0.1 | Held |
| 327975e9 | `overload` | 67 | 44 | 63,082 | 7 | 1.8 | 2.5 | 0.7 | Held |
| 327975e9 | `overload` | 68 | 43 | 62,186 | 7 | 1.8 | 2.6 | 0.7 | Held |
| 327975e9 | `sandboxes` | 68 | 81 | 49,402 | 6 | 1.5 | 1.1 | 0.4 | Held |
| 327975e9 | `tracked` | 68 | 91 | 4,492 | 6 | 1.5 | 0.9 | 0.3 | Held |
| 327975e9 | `parts` | 68 | 80 | 7,006 | 6 | 1.2 | 1.5 | 0.6 | Held |
| 327975e9 | `racks` | 68 | 72 | 59,320 | 6 | 1.5 | 1.4 | 0.5 | Held |
| 327975e9 | `lasting` | 68 | 72 | 55,777 | 6 | 1.9 | 1.5 | 0.5 | Held |
| 327975e9 | `repeats` | 68 | 81 | 53,459 | 6 | 1.9 | 2.0 | 0.8 | Held |
| 327975e9 | `plain` | 68 | 82 | 48,293 | 6 | 1.8 | 1.7 | 0.7 | Held |
| 327975e9 | `window` | 68 | 69 | 48,659 | 6 | 2.0 | 1.5 | 0.7 | Held |
| 327975e9 | `postgres` | 68 | 85 | 49,757 | 6 | 2.1 | 1.2 | 0.7 | Held |
| 327975e9 | `noresend` | 68 | 107 | 14,169 | 6 | 2.0 | 1.3 | 0.6 | Held |
| 327975e9 | `clocks` | 68 | 72 | 55,547 | 6 | 2.0 | 1.8 | 0.7 | Held |

## What did not run

For lack of cores:

- 17 of the promise check's 38 configurations with seed 68.
- Shapes 2, 3, 5, 9, 10 and 13 of torture. Shapes 8 and 11 had only [short runs](promise-check-with-seed-66.md).
- The audit, but for 40 s of `audit-tenants`.

Each seed takes about 400 core-minutes for the promise check, and 400 or more for torture. Some runs with disasters last 13 to 17 minutes, so the runner's `--minutes` can be overrun.

## After the last fixes

At 4cc21d42, `syncs`, `squashes` and `wakes` ran again with seed 67, and `upgrade` with seed 68. Each had been fixed in the product or in the check. All four held, with 245 faults in 190,000 calls.

`make power-cut` passed at 71b0f73c, and `make ceph` at dc2b44df. At f6773c8c, `make demo` and `make test` passed from a clean clone on two cores of a busy machine, the latter in 22 minutes.
