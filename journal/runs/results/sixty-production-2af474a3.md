# Sixty machines in the production shape: commit 2af474a3

The same cluster as [for release 0.3](sixty-production-0.3.md), after its upgrade. Only 24 of the 40 load machines had written their results when the cluster was given back, so their counts are scaled by 40/24. The logs of all forty agree on what was served to within 1%, except at 80,000, where they say 21,700.

### 8000 references a second: not held (68.4% served, pin p99 5046 ms, add p99 5014 ms, 63265 misses in 343151 requests, the backlog grew by 2.6 s of work)

5471 a second were served, with 63265 misses and 0 violations. The load was 12.2 ms late at the p99. Reclamation's p99 was 17.4 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 112.6 | 5046.3 | 17 | commits 1, trips to the store 0 |
| An add | 38.4 | 5013.5 | 17 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 5013.5 | 5013.5 | 89 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 5013.5 | 5013.5 | 89 | commits 2, trips to the store 2 |
| Its upload | 31.2 | 356.4 | 28 | commits 0, trips to the store 1 |
| Its last call | 3555.3 | 4915.2 | 44 | commits 1, trips to the store 1 |
| An open, until its place is promised | 3014.7 | 5079.0 | 44 | commits 1, trips to the store 1 |
| A fork and its open | 3014.7 | 5079.0 | 44 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 40 × load | cores computing | 1.4 | 1.6 | 1.8, on 118 | 9934 |
| 40 × load | cores stolen | 0.533 | 1.8 | 2.2, on 127 | 5663 |
| 40 × load | cores waiting for the disk | 0 | 0 | 0, on 108 | 0.228 |
| 40 × load | cores idle | 2 | 2.6 | 2.8, on 109 | 13613 |
| 40 × load | disk busy, % | 0 | 0.05 | 0.067, on 106 | 0 |
| 40 × load | packets sent a second | 6843 | 7030 | 7561, on 111 | 50.2 |
| 40 × load | kB sent a second | 1575 | 1631 | 1853, on 111 | 11.6 |
| 60 × node | cores computing | 2.9 | 3.5 | 4, on 16 | 31747 |
| 60 × node | cores in Tidemark | 1.6 | 2 | 2.4, on 16 | 18618 |
| 60 × node | threads waiting for a core | 0.871 | 1.6 | 2.6, on 41 | 10242 |
| 60 × node | cores stolen | 1 | 4 | 5.8, on 41 | 18335 |
| 60 × node | cores waiting for the disk | 0.097 | 0.115 | 0.129, on 53 | 1050 |
| 60 × node | cores idle | 3.4 | 4.6 | 4.8, on 57 | 36543 |
| 60 × node | disk busy, % | 24.4 | 35.4 | 42.6, on 30 | 0 |
| 60 × node | packets sent a second | 16699 | 17974 | 22015, on 44 | 182 |
| 60 × node | kB sent a second | 6074 | 7151 | 8254, on 44 | 65.6 |
| 30 × store | cores computing | 2 | 2.1 | 2.4, on 61 | 10567 |
| 30 × store | cores in Tidemark | 0.824 | 0.95 | 1, on 62 | 4662 |
| 30 × store | threads waiting for a core | 1.6 | 2.6 | 2.9, on 62 | 9574 |
| 30 × store | cores stolen | 0.448 | 1.7 | 2.6, on 74 | 3773 |
| 30 × store | cores waiting for the disk | 0 | 0 | 0, on 63 | 0 |
| 30 × store | cores idle | 1.5 | 1.9 | 1.9, on 73 | 7606 |
| 30 × store | disk busy, % | 0 | 0.033 | 0.05, on 69 | 0 |
| 30 × store | packets sent a second | 13126 | 20174 | 22063, on 71 | 81.5 |
| 30 × store | kB sent a second | 5704 | 7094 | 10096, on 64 | 32.9 |

- An echo took 7.8 ms, and 317.4 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: GetTopology 16.2 (0.055 ms), Witness 3.6 (2764 ms), Release 3.1 (1124 ms), Pin 2.1 (875 ms), AddLayers 1.4 (132 ms), Publish 1.4 (2408 ms), ConfirmLosses 1 (25.3 ms), LookUpSource 0.834 (198 ms), OpenNewSandbox 0.803 (1960 ms), AnswerRollCall 0.781 (125 ms), Heartbeat 0.402 (124 ms), CloseSandbox 0.249 (2373 ms), PinForLink 0.055 (1782 ms), GetCollector 0.028 (37.5 ms), WeighHolders 0.009 (163 ms), LookUpHold 0.006 (360 ms), DeleteSandbox 0.005 (2613 ms), ExpireForwards 0.004 (2585 ms), GetSandbox 0.004 (42.6 ms), DeleteSnapshot 0.003 (2017 ms), ListRevoked 0.003 (0.015 ms), AnswerProbe 0.002 (819 ms), GetHold 0.001 (38.1 ms).
- Store requests for a reference: HEAD other 44.3, HEAD layer 15.2, PUT other 2, DELETE bucket 0.898, GET log 0.884, GET other 0.724, GET layer 0.692, PUT layer 0.605, PUT log 0.158, GET bucket 0.071, HEAD bucket 0.035, HEAD log 0.035.

### 20000 references a second: not held (62.9% served, pin p99 5079 ms, add p99 5046 ms, 189627 misses in 841546 requests, reclaim p99 66 s, the backlog grew by 16.1 s of work)

12580 a second were served, with 189627 misses and 0 violations. The load was 13.8 ms late at the p99. Reclamation's p99 was 66.3 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 154.6 | 5079.0 | 40 | commits 1, trips to the store 0 |
| An add | 135.2 | 5046.3 | 40 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 5013.5 | 5013.5 | 158 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 5013.5 | 5046.3 | 158 | commits 2, trips to the store 2 |
| Its upload | 41.2 | 387.1 | 39 | commits 0, trips to the store 1 |
| Its last call | 2768.9 | 4784.1 | 79 | commits 1, trips to the store 1 |
| An open, until its place is promised | 5013.5 | 5079.0 | 79 | commits 1, trips to the store 1 |
| A fork and its open | 5013.5 | 5079.0 | 79 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 40 × load | cores computing | 1.9 | 2.1 | 2.5, on 118 | 6000 |
| 40 × load | cores stolen | 0.42 | 1.5 | 2, on 95 | 1979 |
| 40 × load | cores waiting for the disk | 0 | 0 | 0, on 129 | 0 |
| 40 × load | cores idle | 1.5 | 2 | 2.1, on 105 | 4717 |
| 40 × load | disk busy, % | 0 | 0.017 | 0.033, on 95 | 0 |
| 40 × load | packets sent a second | 9732 | 9875 | 10081, on 111 | 31 |
| 40 × load | kB sent a second | 3308 | 3381 | 3473, on 93 | 10.5 |
| 60 × node | cores computing | 3.7 | 4.3 | 5.4, on 16 | 17460 |
| 60 × node | cores in Tidemark | 2.4 | 2.9 | 3.6, on 16 | 11510 |
| 60 × node | threads waiting for a core | 2 | 2.9 | 3.1, on 44 | 9299 |
| 60 × node | cores stolen | 1.5 | 3.7 | 5.8, on 41 | 8083 |
| 60 × node | cores waiting for the disk | 0.057 | 0.077 | 0.087, on 57 | 271 |
| 60 × node | cores idle | 2.6 | 3.8 | 4.2, on 26 | 12297 |
| 60 × node | disk busy, % | 16.6 | 26.3 | 34.2, on 22 | 0 |
| 60 × node | packets sent a second | 25472 | 28006 | 32569, on 47 | 119 |
| 60 × node | kB sent a second | 10868 | 12510 | 15978, on 47 | 50.5 |
| 30 × store | cores computing | 2.4 | 2.7 | 2.8, on 60 | 5566 |
| 30 × store | cores in Tidemark | 1 | 1.2 | 1.5, on 61 | 2509 |
| 30 × store | threads waiting for a core | 2.5 | 2.9 | 3.1, on 84 | 5838 |
| 30 × store | cores stolen | 0.315 | 1.1 | 2.4, on 74 | 1445 |
| 30 × store | cores waiting for the disk | 0 | 0 | 0, on 74 | 0 |
| 30 × store | cores idle | 1.1 | 1.5 | 1.5, on 73 | 2521 |
| 30 × store | disk busy, % | 0 | 0.017 | 0.033, on 85 | 0 |
| 30 × store | packets sent a second | 22283 | 28310 | 40262, on 61 | 57 |
| 30 × store | kB sent a second | 7912 | 9070 | 12592, on 60 | 19.3 |

- An echo took 19.3 ms, and 485.4 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: GetTopology 6.7 (0.281 ms), Pin 3.2 (715 ms), Publish 2.4 (2345 ms), Release 2.4 (1214 ms), Witness 2.1 (6599 ms), AddLayers 1.3 (303 ms), LookUpSource 0.8 (200 ms), OpenNewSandbox 0.795 (2000 ms), ConfirmLosses 0.661 (60.6 ms), CloseSandbox 0.341 (3174 ms), AnswerRollCall 0.339 (146 ms), LookUpHold 0.191 (197 ms), Heartbeat 0.174 (147 ms), DeleteSnapshot 0.065 (2843 ms), GetHold 0.056 (368 ms), PinForLink 0.04 (1748 ms), WeighHolders 0.003 (238 ms), AnswerProbe 0.002 (1168 ms), ListRevoked 0.002 (0.026 ms), AddForwarded 0.001 (372 ms), DeleteSandbox 0.001 (3555 ms), ExpireForwards 0.001 (4809 ms), GetSandbox 0.001 (72.1 ms).
- Store requests for a reference: HEAD layer 25.4, HEAD other 15.9, PUT other 1.6, GET layer 0.751, PUT layer 0.603, GET log 0.446, DELETE bucket 0.413, GET other 0.371, PUT log 0.041, HEAD bucket 0.039, HEAD log 0.032, GET bucket 0.008.

### 40000 references a second: not held (56.7% served, pin p99 5112 ms, add p99 5145 ms, 445632 misses in 1598278 requests, reclaim p99 68 s)

22685 a second were served, with 445632 misses and 0 violations. The load was 134.1 ms late at the p99. Reclamation's p99 was 68.2 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 761.9 | 5111.8 | 109 | commits 1, trips to the store 0 |
| An add | 5013.5 | 5144.6 | 109 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 5013.5 | 5046.3 | 365 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 5013.5 | 5079.0 | 365 | commits 2, trips to the store 2 |
| Its upload | 45.3 | 585.7 | 74 | commits 0, trips to the store 1 |
| Its last call | 1949.7 | 3932.2 | 182 | commits 1, trips to the store 1 |
| An open, until its place is promised | 5046.3 | 5275.6 | 182 | commits 1, trips to the store 1 |
| A fork and its open | 5046.3 | 5275.6 | 182 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 40 × load | cores computing | 2.9 | 3 | 3.3, on 118 | 4981 |
| 40 × load | cores stolen | 0.285 | 0.842 | 1.3, on 95 | 699 |
| 40 × load | cores waiting for the disk | 0 | 0 | 0, on 125 | 0.018 |
| 40 × load | cores idle | 0.796 | 1.1 | 1.3, on 108 | 1368 |
| 40 × load | disk busy, % | 0 | 0.017 | 0.083, on 125 | 0 |
| 40 × load | packets sent a second | 19122 | 19656 | 19734, on 107 | 33.3 |
| 40 × load | kB sent a second | 6209 | 6293 | 6368, on 107 | 10.9 |
| 60 × node | cores computing | 4.7 | 5.8 | 6.2, on 24 | 12476 |
| 60 × node | cores in Tidemark | 3.3 | 4 | 4.3, on 24 | 8791 |
| 60 × node | threads waiting for a core | 2.7 | 3.4 | 3.7, on 11 | 7077 |
| 60 × node | cores stolen | 1 | 3.3 | 6.2, on 41 | 3760 |
| 60 × node | cores waiting for the disk | 0.018 | 0.03 | 0.042, on 1 | 53.2 |
| 60 × node | cores idle | 1.6 | 3 | 3.4, on 56 | 4845 |
| 60 × node | disk busy, % | 6.4 | 11.6 | 20.2, on 52 | 0 |
| 60 × node | packets sent a second | 36572 | 39369 | 42010, on 26 | 91.1 |
| 60 × node | kB sent a second | 16652 | 19850 | 25365, on 18 | 41.7 |
| 30 × store | cores computing | 2.5 | 2.7 | 2.8, on 61 | 3077 |
| 30 × store | cores in Tidemark | 1.1 | 1.3 | 1.5, on 61 | 1486 |
| 30 × store | threads waiting for a core | 2.3 | 2.7 | 2.9, on 62 | 3074 |
| 30 × store | cores stolen | 0.302 | 1.8 | 2.3, on 74 | 784 |
| 30 × store | cores waiting for the disk | 0 | 0 | 0, on 63 | 0 |
| 30 × store | cores idle | 1.2 | 1.5 | 1.6, on 80 | 1421 |
| 30 × store | disk busy, % | 0 | 0 | 0.15, on 81 | 0 |
| 30 × store | packets sent a second | 20873 | 25688 | 34267, on 61 | 29.6 |
| 30 × store | kB sent a second | 9558 | 11257 | 15276, on 61 | 13.1 |

- An echo took 53.8 ms, and 1212.4 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Publish 6.2 (800 ms), AddLayers 5.4 (193 ms), Pin 4.9 (821 ms), Release 3 (1435 ms), Witness 3 (4625 ms), GetTopology 2.6 (0.157 ms), OpenNewSandbox 1 (1561 ms), LookUpSource 0.967 (177 ms), ConfirmLosses 0.426 (178 ms), CloseSandbox 0.36 (3675 ms), AnswerRollCall 0.192 (230 ms), LookUpHold 0.168 (389 ms), GetHold 0.157 (412 ms), DeleteSnapshot 0.132 (2117 ms), Heartbeat 0.099 (232 ms), PinForLink 0.037 (901 ms), ListRevoked 0.003 (0.019 ms), AnswerProbe 0.002 (1173 ms), WeighHolders 0.002 (467 ms).
- Store requests for a reference: HEAD layer 17.3, HEAD other 4.5, PUT other 0.813, GET layer 0.703, GET other 0.293, PUT layer 0.292, DELETE bucket 0.284, GET log 0.072, HEAD bucket 0.058, GET bucket 0.028, HEAD log 0.011, PUT log 0.005.

### 80000 references a second: not held (31.0% served, pin p99 7930 ms, add p99 7930 ms, 1431031 misses in 2660763 requests)

24799 a second were served, with 1431031 misses and 0 violations. The load was 2129.9 ms late at the p99. Reclamation's p99 was 34.1 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 5079.0 | 7929.9 | 132 | commits 1, trips to the store 0 |
| An add | 5079.0 | 7929.9 | 132 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 5013.5 | 6291.5 | 435 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 5046.3 | 8912.9 | 435 | commits 2, trips to the store 2 |
| Its upload | 189.4 | 2261.0 | 86 | commits 0, trips to the store 1 |
| An open, until its place is promised | 5111.8 | 9568.3 | 218 | commits 1, trips to the store 1 |
| A fork and its open | 5111.8 | 9633.8 | 218 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 40 × load | cores computing | 3.3 | 3.4 | 3.4, on 118 | 5267 |
| 40 × load | cores stolen | 0.522 | 0.622 | 1.1, on 95 | 889 |
| 40 × load | cores waiting for the disk | 0 | 0 | 0, on 123 | 0 |
| 40 × load | cores idle | 0.176 | 0.242 | 0.312, on 108 | 290 |
| 40 × load | disk busy, % | 0 | 0.033 | 0.117, on 100 | 0 |
| 40 × load | packets sent a second | 17424 | 24203 | 27872, on 129 | 28.6 |
| 40 × load | kB sent a second | 10943 | 11915 | 12424, on 108 | 16.6 |
| 60 × node | cores computing | 5.6 | 6.2 | 6.6, on 16 | 13118 |
| 60 × node | cores in Tidemark | 4 | 4.5 | 4.9, on 47 | 9562 |
| 60 × node | threads waiting for a core | 2.7 | 3.3 | 3.5, on 52 | 6535 |
| 60 × node | cores stolen | 0.756 | 2.3 | 5.6, on 41 | 2684 |
| 60 × node | cores waiting for the disk | 0.012 | 0.018 | 0.023, on 45 | 29.1 |
| 60 × node | cores idle | 1.3 | 2.5 | 3.4, on 6 | 3498 |
| 60 × node | disk busy, % | 3.8 | 8.8 | 15.6, on 41 | 0 |
| 60 × node | packets sent a second | 40675 | 45746 | 47596, on 6 | 92.1 |
| 60 × node | kB sent a second | 26157 | 30589 | 36474, on 26 | 56.6 |
| 30 × store | cores computing | 2.2 | 2.4 | 2.9, on 60 | 2603 |
| 30 × store | cores in Tidemark | 0.988 | 1.1 | 1.4, on 60 | 1214 |
| 30 × store | threads waiting for a core | 2.1 | 2.8 | 2.9, on 62 | 2668 |
| 30 × store | cores stolen | 0.372 | 2.2 | 2.4, on 74 | 793 |
| 30 × store | cores waiting for the disk | 0 | 0 | 0.001, on 83 | 0.05 |
| 30 × store | cores idle | 1.4 | 1.6 | 1.7, on 70 | 1447 |
| 30 × store | disk busy, % | 0 | 0.017 | 0.4, on 83 | 0 |
| 30 × store | packets sent a second | 16999 | 22838 | 38933, on 60 | 23.2 |
| 30 × store | kB sent a second | 7096 | 8376 | 16209, on 77 | 9.2 |

- An echo took 65.5 ms, and 1482.8 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Pin 9.6 (1355 ms), AddLayers 9.5 (367 ms), Publish 7.9 (571 ms), Release 5.3 (1823 ms), GetTopology 1.5 (0.313 ms), Witness 1.5 (7820 ms), GetHold 1.2 (702 ms), OpenNewSandbox 0.751 (1867 ms), LookUpSource 0.658 (237 ms), CloseSandbox 0.615 (3725 ms), ConfirmLosses 0.369 (302 ms), AnswerRollCall 0.17 (298 ms), DeleteSnapshot 0.129 (2159 ms), LookUpHold 0.122 (466 ms), Heartbeat 0.098 (299 ms), PinForLink 0.02 (890 ms), ListRevoked 0.015 (0.024 ms), AnswerProbe 0.003 (1321 ms), WeighHolders 0.002 (683 ms), ExpireForwards 0.001 (3690 ms).
- Store requests for a reference: HEAD layer 10.8, HEAD other 5.1, PUT other 0.744, GET layer 0.619, GET other 0.509, DELETE bucket 0.28, PUT layer 0.218, HEAD bucket 0.192, GET log 0.112, PUT log 0.009, HEAD log 0.008, GET bucket 0.004.
