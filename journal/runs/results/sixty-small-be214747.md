# Sixty 4-core nodes in the production shape: commit be214747

[The entry](../../where-the-time-goes.md#sixty-machines-with-larger-stores) has the method.

## As it was; the second step has the stops

### 8000 references a second: not held (pin p99 516 ms)

8011 a second were served, with 0 misses and 0 violations. The load was 2.0 ms late at the p99. Reclamation's p99 was 43.0 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 13.7 | 516.1 | 5 | commits 1, trips to the store 0 |
| An add | 12.4 | 44.0 | 5 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 423.9 | 1089.5 | 55 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 423.9 | 1089.5 | 55 | commits 2, trips to the store 2 |
| Its upload | 23.6 | 64.0 | 22 | commits 0, trips to the store 1 |
| Its last call | 383.0 | 1040.4 | 28 | commits 1, trips to the store 1 |
| An open, until its place is promised | 70.1 | 692.2 | 28 | commits 1, trips to the store 1 |
| A fork and its open | 111.1 | 827.4 | 28 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 20 × load | cores computing | 1.3 | 1.3 | 1.4, on 97 | 3231 |
| 20 × load | cores stolen | 0.077 | 0.351 | 1.1, on 95 | 441 |
| 20 × load | cores waiting for the disk | 0 | 0 | 0, on 91 | 0 |
| 20 × load | cores idle | 2.6 | 2.7 | 2.8, on 88 | 6273 |
| 20 × load | disk busy, % | 0 | 0.021 | 0.021, on 82 | 0 |
| 20 × load | packets sent a second | 3948 | 3977 | 4023, on 83 | 9.8 |
| 20 × load | kB sent a second | 2120 | 2169 | 2191, on 86 | 5.3 |
| 60 × node | cores computing | 1.2 | 1.9 | 2.6, on 0 | 10148 |
| 60 × node | cores in Tidemark | 0.637 | 1 | 1.4, on 0 | 5506 |
| 60 × node | threads waiting for a core | 0.21 | 0.732 | 1.8, on 9 | 2830 |
| 60 × node | cores stolen | 0.057 | 0.397 | 0.892, on 9 | 1022 |
| 60 × node | cores waiting for the disk | 0.078 | 0.099 | 0.125, on 27 | 604 |
| 60 × node | cores idle | 2.6 | 2.9 | 2.9, on 18 | 18113 |
| 60 × node | disk busy, % | 16.4 | 23.1 | 30.5, on 27 | 0 |
| 60 × node | packets sent a second | 3052 | 5539 | 11157, on 9 | 29.9 |
| 60 × node | kB sent a second | 1130 | 4635 | 11556, on 0 | 18.3 |
| 20 × store | cores computing | 0.916 | 0.978 | 1.2, on 64 | 2248 |
| 20 × store | cores in Tidemark | 0.359 | 0.393 | 0.466, on 64 | 883 |
| 20 × store | threads waiting for a core | 0.134 | 0.372 | 0.805, on 62 | 495 |
| 20 × store | cores stolen | 0.075 | 0.829 | 1.9, on 62 | 685 |
| 20 × store | cores waiting for the disk | 0 | 0 | 0, on 73 | 0 |
| 20 × store | cores idle | 3 | 3.2 | 3.3, on 78 | 7054 |
| 20 × store | disk busy, % | 0.021 | 0.021 | 0.021, on 76 | 0 |
| 20 × store | packets sent a second | 2596 | 2713 | 3188, on 60 | 6 |
| 20 × store | kB sent a second | 2142 | 3005 | 3763, on 60 | 5.6 |

- An echo took 2.2 ms, and 18.2 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.4 (46.4 ms), Pin 1.4 (20.5 ms), AnswerRollCall 0.54 (107 ms), Publish 0.491 (435 ms), AddLayers 0.485 (8.2 ms), GetTopology 0.392 (0.047 ms), Witness 0.286 (77.2 ms), Heartbeat 0.276 (107 ms), CloseSandbox 0.165 (96.1 ms), DeleteSandbox 0.054 (116 ms), GetSandbox 0.054 (8.5 ms), ConfirmLosses 0.041 (7.4 ms), HearHosts 0.037 (1.4 ms), OpenNewSandbox 0.027 (224 ms), LookUpSource 0.026 (7.6 ms), ListHosts 0.014 (9 ms), CompareLoads 0.007 (9.5 ms), PinForLink 0.005 (108 ms), ReleaseLink 0.003 (190 ms), ReportUsage 0.002 (14 ms), WeighHolders 0.002 (14.3 ms).
- Store requests for a reference: HEAD other 2, HEAD layer 1.3, GET layer 0.405, PUT other 0.393, PUT layer 0.377, GET other 0.229, GET log 0.163, DELETE bucket 0.135, PUT log 0.094, HEAD log 0.018, HEAD bucket 0.012, GET bucket 0.004.

### 8000 references a second: not held (pin p99 2228 ms, add p99 338 ms)

8138 a second were served, with 30 misses and 0 violations. The load was 2.0 ms late at the p99. Reclamation's p99 was 57.7 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 19.1 | 2228.2 | 5 | commits 1, trips to the store 0 |
| An add | 14.7 | 337.9 | 5 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 2129.9 | 3768.3 | 55 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 2129.9 | 3768.3 | 55 | commits 2, trips to the store 2 |
| Its upload | 23.9 | 290.8 | 22 | commits 0, trips to the store 1 |
| Its last call | 2039.8 | 3620.9 | 28 | commits 1, trips to the store 1 |
| An open, until its place is promised | 1040.4 | 3326.0 | 28 | commits 1, trips to the store 1 |
| A fork and its open | 1269.8 | 3932.2 | 28 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 20 × load | cores computing | 1.6 | 1.7 | 1.8, on 97 | 3992 |
| 20 × load | cores stolen | 0.06 | 0.192 | 0.535, on 95 | 233 |
| 20 × load | cores waiting for the disk | 0 | 0 | 0, on 89 | 0 |
| 20 × load | cores idle | 2.3 | 2.4 | 2.5, on 88 | 5575 |
| 20 × load | disk busy, % | 0 | 0.021 | 0.021, on 99 | 0 |
| 20 × load | packets sent a second | 4937 | 5092 | 5118, on 84 | 12.2 |
| 20 × load | kB sent a second | 2478 | 2527 | 2568, on 91 | 6.1 |
| 60 × node | cores computing | 1.2 | 1.9 | 2.7, on 10 | 10531 |
| 60 × node | cores in Tidemark | 0.641 | 0.988 | 1.5, on 10 | 5508 |
| 60 × node | threads waiting for a core | 0.326 | 0.899 | 1.6, on 10 | 3747 |
| 60 × node | cores stolen | 0.052 | 0.325 | 1.2, on 21 | 1056 |
| 60 × node | cores waiting for the disk | 0.058 | 0.084 | 0.105, on 29 | 461 |
| 60 × node | cores idle | 2.5 | 2.8 | 2.9, on 31 | 17441 |
| 60 × node | disk busy, % | 13.3 | 20.2 | 25.7, on 21 | 0 |
| 60 × node | packets sent a second | 3533 | 6315 | 11657, on 9 | 33.6 |
| 60 × node | kB sent a second | 1215 | 4451 | 11368, on 10 | 18 |
| 20 × store | cores computing | 1 | 1.2 | 1.5, on 64 | 2512 |
| 20 × store | cores in Tidemark | 0.409 | 0.447 | 0.575, on 64 | 981 |
| 20 × store | threads waiting for a core | 0.247 | 0.571 | 0.623, on 67 | 729 |
| 20 × store | cores stolen | 0.028 | 0.561 | 1.5, on 72 | 451 |
| 20 × store | cores waiting for the disk | 0 | 0 | 0.001, on 72 | 0.065 |
| 20 × store | cores idle | 2.9 | 3.1 | 3.2, on 78 | 6878 |
| 20 × store | disk busy, % | 0 | 0.021 | 0.021, on 61 | 0 |
| 20 × store | packets sent a second | 3504 | 4208 | 4309, on 64 | 8.6 |
| 20 × store | kB sent a second | 3874 | 4746 | 5227, on 64 | 9.6 |

- An echo took 2.2 ms, and 17.7 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 3 (418 ms), Pin 1.4 (130 ms), GetTopology 0.942 (0.043 ms), AnswerRollCall 0.528 (136 ms), Publish 0.487 (2063 ms), AddLayers 0.478 (19.1 ms), Heartbeat 0.269 (134 ms), Witness 0.269 (291 ms), CloseSandbox 0.171 (820 ms), DeleteSandbox 0.056 (995 ms), GetSandbox 0.056 (14.3 ms), ConfirmLosses 0.05 (24.7 ms), HearHosts 0.035 (0.787 ms), OpenNewSandbox 0.031 (1370 ms), LookUpSource 0.029 (17.9 ms), ListHosts 0.013 (28 ms), CompareLoads 0.007 (29.1 ms), PinForLink 0.006 (842 ms), ReleaseLink 0.003 (1403 ms), ReportUsage 0.003 (34.7 ms), WeighHolders 0.002 (21.1 ms), CheckKept 0.001 (3364 ms), DeleteSnapshot 0.001 (1102 ms).
- Store requests for a reference: HEAD layer 1.8, HEAD other 1.6, GET layer 0.48, PUT layer 0.412, PUT other 0.329, GET log 0.311, GET other 0.219, DELETE bucket 0.205, PUT log 0.053, GET bucket 0.03, HEAD bucket 0.013, HEAD log 0.011.

## With the records written in parallel

### 8000 references a second: not held (pin p99 140 ms, add p99 99 ms)

7992 a second were served, with 0 misses and 0 violations. The load was 1.4 ms late at the p99. Reclamation's p99 was 18.5 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 14.2 | 140.3 | 5 | commits 1, trips to the store 0 |
| An add | 12.2 | 98.8 | 5 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 215.0 | 518.1 | 55 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 215.0 | 518.1 | 55 | commits 2, trips to the store 2 |
| Its upload | 23.3 | 30.5 | 22 | commits 0, trips to the store 1 |
| Its last call | 178.2 | 413.7 | 28 | commits 1, trips to the store 1 |
| An open, until its place is promised | 64.5 | 301.1 | 28 | commits 1, trips to the store 1 |
| A fork and its open | 77.3 | 358.4 | 28 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 20 × load | cores computing | 1.3 | 1.4 | 1.5, on 99 | 3296 |
| 20 × load | cores stolen | 0.049 | 0.155 | 0.174, on 85 | 167 |
| 20 × load | cores waiting for the disk | 0 | 0 | 0.001, on 96 | 0.132 |
| 20 × load | cores idle | 2.6 | 2.7 | 2.8, on 94 | 6503 |
| 20 × load | disk busy, % | 0 | 0.021 | 0.105, on 96 | 0 |
| 20 × load | packets sent a second | 3771 | 3829 | 3841, on 96 | 9.4 |
| 20 × load | kB sent a second | 2107 | 2144 | 2167, on 96 | 5.3 |
| 60 × node | cores computing | 1.2 | 2 | 2.5, on 0 | 10516 |
| 60 × node | cores in Tidemark | 0.655 | 1.1 | 1.4, on 0 | 5697 |
| 60 × node | threads waiting for a core | 0.282 | 1 | 1.8, on 42 | 3598 |
| 60 × node | cores stolen | 0.042 | 0.41 | 2.2, on 37 | 1529 |
| 60 × node | cores waiting for the disk | 0.078 | 0.094 | 0.114, on 47 | 573 |
| 60 × node | cores idle | 2.5 | 2.8 | 3, on 43 | 17355 |
| 60 × node | disk busy, % | 17.1 | 22.1 | 41.6, on 37 | 0 |
| 60 × node | packets sent a second | 3174 | 5940 | 11038, on 9 | 31.2 |
| 60 × node | kB sent a second | 1172 | 5541 | 10826, on 0 | 19.9 |
| 20 × store | cores computing | 0.953 | 1.1 | 1.4, on 64 | 2445 |
| 20 × store | cores in Tidemark | 0.384 | 0.44 | 0.546, on 64 | 971 |
| 20 × store | threads waiting for a core | 0.138 | 0.231 | 0.407, on 64 | 406 |
| 20 × store | cores stolen | 0.05 | 0.273 | 0.409, on 63 | 284 |
| 20 × store | cores waiting for the disk | 0 | 0.001 | 0.002, on 63 | 0.659 |
| 20 × store | cores idle | 2.9 | 3.1 | 3.2, on 78 | 7276 |
| 20 × store | disk busy, % | 0.021 | 0.042 | 0.316, on 63 | 0 |
| 20 × store | packets sent a second | 2807 | 2915 | 3279, on 60 | 6.5 |
| 20 × store | kB sent a second | 3411 | 4419 | 5187, on 60 | 8.8 |

- An echo took 2.2 ms, and 23.0 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.8 (29.1 ms), Pin 1.4 (16.2 ms), AnswerRollCall 0.543 (106 ms), AddLayers 0.488 (10 ms), Publish 0.487 (182 ms), Witness 0.302 (46.4 ms), Heartbeat 0.276 (107 ms), CloseSandbox 0.166 (64.9 ms), GetTopology 0.097 (0.082 ms), DeleteSandbox 0.055 (64.3 ms), GetSandbox 0.055 (9.6 ms), ConfirmLosses 0.042 (9.5 ms), HearHosts 0.037 (0.372 ms), LookUpSource 0.027 (9.8 ms), OpenNewSandbox 0.027 (86.9 ms), ListHosts 0.014 (11.5 ms), CompareLoads 0.007 (11.8 ms), PinForLink 0.006 (39.5 ms), CheckKept 0.003 (384 ms), ReleaseLink 0.003 (78.5 ms), WeighHolders 0.003 (16.9 ms), ReportUsage 0.002 (13.8 ms), DeleteSnapshot 0.001 (57.6 ms), ListShardSnapshots 0.001 (76.1 ms).
- Store requests for a reference: HEAD other 2.2, HEAD layer 1.3, GET layer 0.485, PUT other 0.429, PUT layer 0.375, GET other 0.231, DELETE bucket 0.176, GET log 0.149, PUT log 0.134, GET bucket 0.043, HEAD log 0.026, HEAD bucket 0.012.

### 20000 references a second: not held (98.8% served, pin p99 350 ms, add p99 131 ms)

19739 a second were served, with 0 misses and 0 violations. The load was 3.8 ms late at the p99. Reclamation's p99 was 43.0 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 20.5 | 350.2 | 6 | commits 1, trips to the store 0 |
| An add | 16.8 | 131.1 | 6 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 299.0 | 1843.2 | 56 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 299.0 | 1843.2 | 56 | commits 2, trips to the store 2 |
| Its upload | 23.7 | 42.8 | 22 | commits 0, trips to the store 1 |
| Its last call | 254.0 | 1785.9 | 28 | commits 1, trips to the store 1 |
| An open, until its place is promised | 80.9 | 512.0 | 28 | commits 1, trips to the store 1 |
| A fork and its open | 113.2 | 602.1 | 28 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 20 × load | cores computing | 2.2 | 2.3 | 2.3, on 82 | 2210 |
| 20 × load | cores stolen | 0.031 | 0.109 | 0.188, on 95 | 54.2 |
| 20 × load | cores waiting for the disk | 0 | 0 | 0.001, on 96 | 0.027 |
| 20 × load | cores idle | 1.7 | 1.9 | 2, on 97 | 1773 |
| 20 × load | disk busy, % | 0 | 0 | 0.189, on 96 | 0 |
| 20 × load | packets sent a second | 7027 | 7084 | 7106, on 86 | 7.1 |
| 20 × load | kB sent a second | 5078 | 5132 | 5164, on 84 | 5.1 |
| 60 × node | cores computing | 1.4 | 2.5 | 3, on 0 | 5223 |
| 60 × node | cores in Tidemark | 0.744 | 1.3 | 1.8, on 0 | 2747 |
| 60 × node | threads waiting for a core | 0.387 | 1.5 | 2.1, on 9 | 2272 |
| 60 × node | cores stolen | 0.052 | 0.478 | 2.2, on 31 | 601 |
| 60 × node | cores waiting for the disk | 0.052 | 0.078 | 0.125, on 53 | 169 |
| 60 × node | cores idle | 2.3 | 2.6 | 2.7, on 17 | 6119 |
| 60 × node | disk busy, % | 13.5 | 20.8 | 38.2, on 37 | 0 |
| 60 × node | packets sent a second | 4400 | 9165 | 17338, on 9 | 18.3 |
| 60 × node | kB sent a second | 2409 | 11155 | 26368, on 0 | 16.9 |
| 20 × store | cores computing | 1.4 | 1.5 | 2.1, on 64 | 1360 |
| 20 × store | cores in Tidemark | 0.522 | 0.585 | 0.778, on 64 | 521 |
| 20 × store | threads waiting for a core | 0.314 | 0.478 | 1.2, on 64 | 369 |
| 20 × store | cores stolen | 0.063 | 0.394 | 0.578, on 74 | 137 |
| 20 × store | cores waiting for the disk | 0 | 0 | 0.001, on 68 | 0.027 |
| 20 × store | cores idle | 2.5 | 2.8 | 2.9, on 73 | 2549 |
| 20 × store | disk busy, % | 0 | 0.021 | 0.589, on 68 | 0 |
| 20 × store | packets sent a second | 4801 | 5150 | 6317, on 67 | 4.4 |
| 20 × store | kB sent a second | 4676 | 7303 | 8932, on 60 | 5.1 |

- An echo took 2.4 ms, and 25.9 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.5 (39.2 ms), Pin 1.5 (31.9 ms), AddLayers 0.493 (14.8 ms), Publish 0.464 (332 ms), AnswerRollCall 0.219 (115 ms), CloseSandbox 0.164 (77 ms), Witness 0.132 (99.6 ms), GetTopology 0.122 (0.047 ms), Heartbeat 0.111 (115 ms), DeleteSandbox 0.055 (82.9 ms), GetSandbox 0.055 (14.4 ms), ConfirmLosses 0.032 (23.4 ms), LookUpSource 0.027 (26 ms), OpenNewSandbox 0.027 (139 ms), HearHosts 0.015 (1.2 ms), PinForLink 0.006 (90.9 ms), ListHosts 0.005 (38.5 ms), CompareLoads 0.003 (38.2 ms), ReleaseLink 0.003 (146 ms), CheckKept 0.002 (655 ms), ReportUsage 0.002 (51.3 ms), WeighHolders 0.001 (22.5 ms).
- Store requests for a reference: HEAD layer 1.3, HEAD other 0.808, GET layer 0.448, PUT layer 0.382, PUT other 0.302, DELETE bucket 0.232, GET other 0.092, GET log 0.063, PUT log 0.055, HEAD log 0.02, HEAD bucket 0.007, GET bucket 0.001.
