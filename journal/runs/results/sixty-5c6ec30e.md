# Sixty 8-core nodes in the production shape: commit 5c6ec30e

[The entry](../../where-the-time-goes.md#the-first-walls-at-the-full-rate) has the method.

### 20000 references a second: not held (pin p99 283 ms, add p99 328 ms)

20033 a second were served, with 0 misses and 0 violations. The load was 13.1 ms late at the p99. Reclamation's p99 was 32.6 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 17.2 | 282.6 | 6 | commits 1, trips to the store 0 |
| An add | 17.0 | 327.7 | 6 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 205.8 | 872.4 | 58 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 205.8 | 872.4 | 58 | commits 2, trips to the store 2 |
| Its upload | 24.3 | 115.2 | 23 | commits 0, trips to the store 1 |
| Its last call | 159.7 | 548.9 | 29 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 22.5 | 284.7 | 6 | commits 1, trips to the store 0 |
| An open, until its place is promised | 68.6 | 540.7 | 29 | commits 1, trips to the store 1 |
| A fork and its open | 82.4 | 737.3 | 29 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 24 × load | cores computing | 1.7 | 1.9 | 2, on 100 | 2028 |
| 24 × load | cores stolen | 0.588 | 2.8 | 5, on 94 | 1360 |
| 24 × load | cores waiting for the disk | 0 | 0 | 0, on 100 | 0 |
| 24 × load | cores idle | 5.6 | 6.3 | 6.6, on 103 | 6179 |
| 24 × load | disk busy, % | 0 | 0 | 0, on 100 | 0 |
| 24 × load | packets sent a second | 5702 | 5911 | 7071, on 85 | 7 |
| 24 × load | kB sent a second | 4223 | 4291 | 4991, on 85 | 5.1 |
| 60 × node | cores computing | 1.5 | 2.3 | 2.8, on 41 | 4931 |
| 60 × node | cores in Tidemark | 0.729 | 1.2 | 1.5, on 4 | 2555 |
| 60 × node | threads waiting for a core | 0.084 | 0.336 | 0.721, on 10 | 459 |
| 60 × node | cores stolen | 0.737 | 3.1 | 4.2, on 10 | 3339 |
| 60 × node | cores waiting for the disk | 0.04 | 0.088 | 0.131, on 52 | 140 |
| 60 × node | cores idle | 5.5 | 6.5 | 6.9, on 27 | 15513 |
| 60 × node | disk busy, % | 9.1 | 20.5 | 27.8, on 52 | 0 |
| 60 × node | packets sent a second | 4534 | 8939 | 12388, on 8 | 18 |
| 60 × node | kB sent a second | 2532 | 9987 | 25947, on 35 | 15.9 |
| 20 × store | cores computing | 1.3 | 1.4 | 1.5, on 69 | 1250 |
| 20 × store | cores in Tidemark | 0.466 | 0.513 | 0.534, on 60 | 453 |
| 20 × store | threads waiting for a core | 0.061 | 0.324 | 0.448, on 69 | 119 |
| 20 × store | cores stolen | 0.514 | 3 | 3.7, on 69 | 1190 |
| 20 × store | cores waiting for the disk | 0 | 0 | 0, on 76 | 0 |
| 20 × store | cores idle | 6.1 | 6.9 | 7, on 75 | 5551 |
| 20 × store | disk busy, % | 0 | 0 | 0.021, on 61 | 0 |
| 20 × store | packets sent a second | 4857 | 5111 | 5172, on 60 | 4.3 |
| 20 × store | kB sent a second | 5711 | 7004 | 8884, on 66 | 5.2 |

- An echo took 2.7 ms, and 58.9 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.4 (32.7 ms), Pin 1.4 (17.5 ms), Publish 0.487 (168 ms), AddLayers 0.486 (19.8 ms), Witness 0.329 (53.6 ms), AnswerRollCall 0.214 (155 ms), CloseSandbox 0.172 (67.6 ms), ConfirmSandbox 0.161 (44.4 ms), Heartbeat 0.109 (155 ms), DeleteSandbox 0.058 (66.8 ms), GetSandbox 0.058 (16.5 ms), OpenNewSandbox 0.034 (47.8 ms), GetTopology 0.033 (0.051 ms), LookUpSource 0.033 (8.2 ms), ConfirmLosses 0.019 (16.4 ms), HearHosts 0.015 (0.894 ms), PinForLink 0.015 (9 ms), ListHosts 0.005 (88.7 ms), ReleaseLink 0.005 (52.8 ms), CompareLoads 0.003 (85.1 ms), CheckKept 0.002 (440 ms), GetCollector 0.002 (19 ms), ReportUsage 0.002 (175 ms).
- Store requests for a reference: HEAD layer 1.4, HEAD other 0.914, GET layer 0.501, PUT layer 0.378, DELETE bucket 0.168, GET other 0.09, PUT log 0.07, GET log 0.062, PUT other 0.056, HEAD bucket 0.005, HEAD log 0.003, GET bucket 0.002.

### 40000 references a second: not held (pin p99 121 ms, add p99 113 ms, reclaim p99 67 s)

40232 a second were served, with 0 misses and 0 violations. The load was 6.8 ms late at the p99. Reclamation's p99 was 66.8 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 24.4 | 120.8 | 7 | commits 1, trips to the store 0 |
| An add | 20.1 | 112.6 | 7 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 215.0 | 880.6 | 59 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 215.0 | 880.6 | 59 | commits 2, trips to the store 2 |
| Its upload | 24.4 | 94.7 | 23 | commits 0, trips to the store 1 |
| Its last call | 163.8 | 819.2 | 30 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 28.9 | 153.6 | 7 | commits 1, trips to the store 0 |
| An open, until its place is promised | 77.3 | 348.2 | 30 | commits 1, trips to the store 1 |
| A fork and its open | 103.4 | 448.5 | 30 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 24 × load | cores computing | 2.2 | 2.4 | 2.4, on 95 | 1314 |
| 24 × load | cores stolen | 1 | 3.6 | 3.6, on 84 | 813 |
| 24 × load | cores waiting for the disk | 0 | 0.001 | 0.001, on 93 | 0.039 |
| 24 × load | cores idle | 4.6 | 5.5 | 5.7, on 102 | 2632 |
| 24 × load | disk busy, % | 0 | 0.042 | 0.063, on 89 | 0 |
| 24 × load | packets sent a second | 9421 | 10014 | 10435, on 91 | 5.7 |
| 24 × load | kB sent a second | 8304 | 8690 | 8951, on 91 | 5 |
| 60 × node | cores computing | 1.7 | 3 | 3.5, on 41 | 3059 |
| 60 × node | cores in Tidemark | 0.866 | 1.8 | 2.3, on 41 | 1673 |
| 60 × node | threads waiting for a core | 0.134 | 0.734 | 1.4, on 41 | 408 |
| 60 × node | cores stolen | 0.584 | 2 | 4.1, on 38 | 1403 |
| 60 × node | cores waiting for the disk | 0.036 | 0.07 | 0.103, on 18 | 59.7 |
| 60 × node | cores idle | 5.2 | 6.2 | 6.6, on 37 | 7356 |
| 60 × node | disk busy, % | 8.1 | 17.3 | 20.7, on 18 | 0 |
| 60 × node | packets sent a second | 6338 | 13394 | 18722, on 8 | 13.2 |
| 60 × node | kB sent a second | 4727 | 19748 | 50379, on 35 | 15.4 |
| 20 × store | cores computing | 1.6 | 1.9 | 2, on 69 | 809 |
| 20 × store | cores in Tidemark | 0.657 | 0.709 | 0.755, on 62 | 307 |
| 20 × store | threads waiting for a core | 0.098 | 0.301 | 0.498, on 63 | 72.8 |
| 20 × store | cores stolen | 0.608 | 2.4 | 3.1, on 63 | 506 |
| 20 × store | cores waiting for the disk | 0 | 0 | 0.001, on 64 | 0.013 |
| 20 × store | cores idle | 5.4 | 6.6 | 6.7, on 77 | 2643 |
| 20 × store | disk busy, % | 0 | 0.021 | 0.021, on 63 | 0 |
| 20 × store | packets sent a second | 8452 | 8988 | 9257, on 63 | 3.6 |
| 20 × store | kB sent a second | 11361 | 14206 | 18050, on 66 | 5.3 |

- An echo took 2.9 ms, and 29.4 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.2 (29.3 ms), Pin 1.4 (19.1 ms), Publish 0.502 (212 ms), AddLayers 0.487 (15.4 ms), CloseSandbox 0.178 (64 ms), Witness 0.17 (57 ms), ConfirmSandbox 0.168 (40 ms), AnswerRollCall 0.107 (105 ms), DeleteSandbox 0.06 (63.6 ms), GetSandbox 0.06 (15.2 ms), Heartbeat 0.055 (105 ms), LookUpSource 0.034 (18.3 ms), OpenNewSandbox 0.034 (58.6 ms), ConfirmLosses 0.015 (16.3 ms), PinForLink 0.015 (18.3 ms), DeleteSnapshot 0.007 (65.3 ms), HearHosts 0.007 (0.181 ms), GetTopology 0.006 (0.059 ms), ReleaseLink 0.005 (72.6 ms), ListHosts 0.003 (9.1 ms), CheckKept 0.002 (438 ms), CompareLoads 0.001 (9.2 ms), ReportUsage 0.001 (10.1 ms).
- Store requests for a reference: HEAD layer 1.3, GET layer 0.496, HEAD other 0.452, PUT layer 0.38, DELETE bucket 0.313, GET other 0.045, PUT log 0.036, GET log 0.031, PUT other 0.028, GET bucket 0.003, HEAD bucket 0.003, HEAD log 0.002.

### 80000 references a second: not held (64.8% served, pin p99 5079 ms, add p99 5046 ms, 572787 misses in 3114335 requests, the backlog grew by 2.4 s of work)

51993 a second were served, with 572787 misses and 0 violations. The load was 67.1 ms late at the p99. Reclamation's p99 was 58.2 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 95.2 | 5079.0 | 12 | commits 1, trips to the store 0 |
| An add | 2048.0 | 5046.3 | 12 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 5013.5 | 5013.5 | 74 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 2637.8 | 5013.5 | 74 | commits 2, trips to the store 2 |
| Its upload | 28.4 | 199.7 | 25 | commits 0, trips to the store 1 |
| Its last call | 2326.5 | 4112.4 | 37 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 325.6 | 5013.5 | 12 | commits 1, trips to the store 0 |
| An open, until its place is promised | 450.6 | 5013.5 | 37 | commits 1, trips to the store 1 |
| A fork and its open | 1019.9 | 5046.3 | 37 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 24 × load | cores computing | 3.7 | 4.1 | 4.5, on 100 | 1748 |
| 24 × load | cores stolen | 0.523 | 2.3 | 3.2, on 84 | 458 |
| 24 × load | cores waiting for the disk | 0 | 0 | 0.001, on 80 | 0.02 |
| 24 × load | cores idle | 3.4 | 4.1 | 4.1, on 103 | 1481 |
| 24 × load | disk busy, % | 0 | 0.021 | 0.042, on 80 | 0 |
| 24 × load | packets sent a second | 22228 | 22569 | 22885, on 83 | 10.3 |
| 24 × load | kB sent a second | 13438 | 13595 | 13888, on 80 | 6.2 |
| 60 × node | cores computing | 2.3 | 4.3 | 5.7, on 41 | 3353 |
| 60 × node | cores in Tidemark | 1.2 | 2.8 | 3.9, on 41 | 1909 |
| 60 × node | threads waiting for a core | 0.343 | 2 | 2.8, on 35 | 959 |
| 60 × node | cores stolen | 0.694 | 2.5 | 3.5, on 38 | 1195 |
| 60 × node | cores waiting for the disk | 0.028 | 0.043 | 0.056, on 14 | 33.4 |
| 60 × node | cores idle | 4.1 | 5.5 | 5.9, on 36 | 4613 |
| 60 × node | disk busy, % | 7.2 | 10.8 | 11.6, on 52 | 0 |
| 60 × node | packets sent a second | 13814 | 28821 | 34056, on 8 | 21.4 |
| 60 × node | kB sent a second | 8257 | 32170 | 45672, on 41 | 18.7 |
| 20 × store | cores computing | 1.8 | 2.2 | 2.3, on 62 | 716 |
| 20 × store | cores in Tidemark | 0.8 | 0.923 | 0.984, on 62 | 302 |
| 20 × store | threads waiting for a core | 0.214 | 0.366 | 1, on 68 | 100 |
| 20 × store | cores stolen | 0.919 | 2.5 | 3.6, on 68 | 436 |
| 20 × store | cores waiting for the disk | 0 | 0.001 | 0.001, on 67 | 0.03 |
| 20 × store | cores idle | 5.1 | 6 | 6.3, on 78 | 1917 |
| 20 × store | disk busy, % | 0.021 | 0.042 | 0.084, on 60 | 0 |
| 20 × store | packets sent a second | 13343 | 15752 | 16905, on 66 | 4.5 |
| 20 × store | kB sent a second | 17695 | 23138 | 35619, on 66 | 6.5 |

- An echo took 5.4 ms, and 57.9 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Pin 3 (575 ms), Release 2.7 (160 ms), AddLayers 2.4 (141 ms), Publish 1.6 (811 ms), LookUpHold 0.191 (212 ms), DeleteSnapshot 0.176 (217 ms), AnswerRollCall 0.083 (111 ms), ConfirmSandbox 0.083 (89.6 ms), Witness 0.069 (182 ms), ConfirmLosses 0.068 (93.1 ms), CloseSandbox 0.061 (174 ms), Heartbeat 0.042 (112 ms), OpenNewSandbox 0.032 (771 ms), LookUpSource 0.031 (113 ms), GetTopology 0.03 (0.037 ms), DeleteSandbox 0.02 (149 ms), GetSandbox 0.02 (62.7 ms), PinForLink 0.008 (127 ms), HearHosts 0.006 (0.429 ms), ListHosts 0.002 (22.2 ms), ReportUsage 0.002 (36.7 ms), CheckKept 0.001 (1502 ms), CompareLoads 0.001 (21.4 ms), ReleaseLink 0.001 (335 ms).
- Store requests for a reference: HEAD layer 2, GET layer 0.855, PUT layer 0.366, HEAD other 0.252, DELETE bucket 0.105, GET other 0.035, GET log 0.028, PUT log 0.025, PUT other 0.018, HEAD log 0.002, GET bucket 0.001, HEAD bucket 0.001.
