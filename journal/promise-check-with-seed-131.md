# The promise check with seed 131

A model that wrote none of the product ran each configuration once, for 150 s, on the product of 1ec9873b. It had added `leases` and `leasewakes` first. The runs took 13 minutes on 32 cores, which other work shared at the start.

```sh
lab/promises/all 131 --seconds 150 --only NAMES   # those of the table
```

| Run | Faults | Calls | Result |
|---|--:|--:|---|
| `boxupgrade` | 44 | 37,333 | held |
| `branchdisasters` | 28 | 12,608 | held |
| `branches` | 44 | 2,911 | held |
| `buckets` | 37 | 23,185 | held |
| `capturedisasters` | 27 | 14,420 | held |
| `copies` | 38 | 65,896 | held |
| `distant` | 36 | 11,951 | held |
| `distantsalvages` | 35 | 7,847 | held |
| `earlyopens` | 27 | 19,130 | held |
| `leases` | 37 | 67,909 | held |
| `leasewakes` | 31 | 57,969 | held |
| `losses` | 26 | 31,701 | held |
| `machines` | 45 | 3,575 | held |
| `mirror` | 39 | 23,434 | held |
| `nine` | 32 | 17,219 | held |
| `peers` | 40 | 6,170 | held |
| `postgres` | 41 | 26,204 | held |
| `racks` | 41 | 35,054 | held |
| `relatives` | 43 | 2,673 | held |
| `secure` | 41 | 22,184 | held |
| `securemirror` | 39 | 22,899 | held |
| `strain` | 32 | 27,178 | held |
| `sudden` | 28 | 20,246 | held |
| `tickets` | 31 | 27,765 | held |
| `tracked` | 47 | 2,368 | held |
| `upgrade` | 38 | 16,155 | held |
| `wakes` | 24 | 21,615 | held |

The other 35 configurations of the check, the torture, the audit and `doctor.py` were not run.

## The leases

By reading, `load_api.py` leases no name: it reads each a few times a second on a node, and a lease needs fifty. Its template can be leased, but is seldom deleted, and the pins that race a deletion name no shard.
So `load_leases.py` makes both popular, moves the name, deletes the snapshot, and judges each call that begins after the acknowledgement.

| | Moves, and as many deletions | Their medians, s | Later reads | Later pins | Later forks |
|---|--:|--:|--:|--:|--:|
| `leases` | 40 | 0.60, 0.53 | 0 wrong of 11,198 | 0 of 849 | 0 of 187 |
| `leasewakes` | 32 | 0.67, 0.58 | 0 of 6,256 | 0 of 528 | 0 of 126 |
| `leases` for 25 s with seed 132, and a planted `Lender.Recall` that never waits | 10 | 0.06, 0.02 | **733** of 2,004 | **71** of 233 | **16** of 49 |

A first trial of the load, for 15 s with seed 130, held too. No bug was planted in a new leader's wait for its predecessor's leases, and a random fault may seldom meet that half second. The load has no grants, no expiry and no retention, and no lie in `doctor.py`.

Reading the leases found no wrong answer across a failover, a restart or a frozen process. One suspicion was wrong: that a shard which does not serve yet could offer a lease, and so begin that wait too early. `Owner.Decide` refuses first.

**The stated assumption about clocks is a little too weak.** A lease has a margin of 100 ms. A monotonic clock that stands still for 0.3 s, as a paused VM's may, loses "less than half a second in three", and still stretches a lease past its end. That is from reading, and was not tried.

## Why `mirror` is slow

It took over ten minutes again, and `securemirror` eight. After the promotion, with no fault, single reads and restores took up to 43 s. The check's own gateway then had 954 threads, and had used ten minutes of CPU on the run's two cores.
So we infer that the gateway is the limit, as with nine nodes. Which requests swamp it was not found, so a flood from the promoted nodes is not ruled out.

## What the check does not judge of the changes since 35121ff1

- The nodes' refusal of a rollback whose grant has lost `may_roll_back`, and a remote agent's limits for each tenant.
- A mirror's repair of its own store.
- The jailer, and the chart.
- The ration of questions to witnesses at the size for which it was made, and a lead that moves off a starved machine.

## Again with seed 132, after the wider margin

One product commit followed: 9c214dfd, which widens [the margin for clocks](hot-snapshots.md#the-margin-for-clocks). A model that wrote none of it read it, and ran seven configurations once, for 120 s each, on 047134c7.

| Run | Faults | Calls | Result |
|---|--:|--:|---|
| `branches` | 27 | 2,230 | held |
| `buckets` | 33 | 23,230 | held |
| `leases` | 36 | 44,510 | held |
| `leasewakes` | 24 | 42,968 | held |
| `losses` | 20 | 18,630 | held |
| `nine` | 33 | 19,077 | held |
| `sudden` | 24 | 23,129 | held |

None of 17,387 reads after a move was wrong, and none of 1,127 pins and forks after a deletion. These runs were not set up to stall one node's monotonic clock, so they show only that the longer waits broke nothing that they judge.

**The model's verdict: the product's change is right, but its edited test is less strict.**

- **The margin is enough, by reading.** A node relies for 400 or 450 ms from its question, its clock loses less than 500 ms, and the shard waits 900 or 950 ms from its offer. A new leader waits as long. Nothing is left to spare at the assumption's edge.
- **No limit was found that the wait alone exceeds.** A reader's report is stored before the wait, and waits once. But that leaves it 1.05 s of its 2 s for everything else, where it had 1.5 s. With a slow commit or a failover, a read's error will come before the answer more often, which the guarantees allow.
- **The edited test misses a bug that it used to catch.** With a planted `Heard.Note` that counts from the reply and not from the question, the package's tests failed before the commit and pass after it, since the wider margin hides the slow reply. To close that, sleep another `relied / 2` before `Withhold`, and require that `Has` is false. That was tried: it passes on the product, and fails on the planted bug.
- **The leases' margin has no test in its package.** With `lasts` back at 500 ms, the tests of `loans` pass. The new test of all-clears does fail with their old margin.
- The comment on `all_clear` in `api/peer.proto` still says that the shard shows no loss for half a second.

The test of all-clears has since got the assertion that this reader proposed, and the leases' margin has a test of its own.
