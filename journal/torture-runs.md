# Earlier runs of the torture test

[The evidence](evidence/torture.md) has the latest runs, and [torture.md](torture.md) has what the first ones found. These came in between.

The runs below were all on 2027-01-04. The latest of them were made by a reviewer who wrote none of the system, side by side on one machine, with the disks in memory. Only a setting of the C allocator differs between cc98723 and ba31c75.

| Commit | Run | Faults | Acknowledged calls | Violations or leaks |
|---|---|--:|--:|--:|
| 7aed4f9 | All ten shapes of `make torture`, 10 minutes each | 1,436 | 5,832,321 | 0 |
| 7aed4f9 | The storms of `make renewal`; its restore passed too | 54 | 98,342 | 0 |
| 7aed4f9 | `make audit`, and `TestMainJob` on PostgreSQL and with P5 asserted: 3,430,047 events | 769 | | 0 |
| 7aed4f9 | `make model`, and `make mutants`, which caught all 103 | | | 0 |
| 7aed4f9 | All of `make simulate`: a million schedules, in ten blocks, and 250,000 each of link races and forced starts | | | 0 |
| 001997c | Shape 7 of `make torture`, 3 minutes | 58 | 168,547 | 0 |
| 0aa3fe8 | Shapes 2, 7 and 9 of `make torture`, 6 minutes each | 277 | 1,039,152 | 0 |
| 0aa3fe8 | `make mutants`, and 100,000 simulated schedules | | | 0 |
| 93f037f | Shapes 2, 3, 6 and 9 of `make torture`, 10 minutes each | 550 | 2,403,502 | 0 |
| d952e31 | All shapes but 3 and 6, 10 minutes each | 1,150 | 4,857,732 | 0 |
| d952e31 | `make hardship`, `make model`, `make mutants`, and 300,000 simulated schedules | | | 0 |
| ba31c75 | Shapes 2, 8, 9 and 10 of `make torture`, 9 minutes each | 558 | 2,011,533 | 0 |
| cc98723 | All ten shapes, 10 minutes each | 1,577 | 5,590,770 | 0 |
| cc98723 | `make hardship`, with `make race-torture` | | 79,939 | 0 |
| cc98723 | The storms of `make renewal`; its restore passed too | 45 | 68,401 | 0 |
| cc98723 | A million simulated schedules | | | 0 |
| cc98723 | `make power-cut`, and nine fuzzers for 15 s each | | | 0 |

None of those runs at 7aed4f9 failed, and none was repeated. `make hardship`, `make power-cut` and the fuzzers were not among them.
**[On separate machines](earlier-audits.md#on-separate-machines), one of the audit's two runs at 7aed4f9 failed: it missed P5,** with a p99 of 353 ms for `Pin`. No other rule broke in their 626,444 events.
[The audit](earlier-audits.md#on-one-machine-up-to-7aed4f9) was repeated at all seven commits. **Earlier, it found three ways for P1 and P2 to break [after a forced start](evidence/audit.md#the-findings),** a leak, and a fault that stopped the fence agent. They are fixed and that path is redesigned, but there may be more. These earlier runs, at d8288f5, had machines of their own:

| Run | Faults | Acknowledged calls | Violations or leaks |
|---|--:|--:|--:|
| The eight runs of `make torture`, 10 minutes each, each on an 8-core machine; the eighth on PostgreSQL | 1,338 | 4,819,564 | 0 |
| `torture --cluster` for 9 minutes: five nodes, a store and a client on separate machines | 25 | 591,141 | 0 |
| `make simulate`: a million schedules | | | 0 |

The separate machines had 13 power cuts that dropped unsynced writes (of single nodes, of all nodes, of the store, and of everything), five partitions, three slow disks, two freezes, a lossy link, and a node destroyed for good. Earlier rounds and what they found are in [journal/torture.md](torture.md); [mutants.md](evidence/mutants.md) shows that the checks can fail, and [audit.md](evidence/audit.md) is a second, independent check.
