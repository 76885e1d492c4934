# Sixty machines in the production shape: release 0.3

This is what `bench merge --where` printed. [The journal](../../where-the-time-goes.md) has the method. Machines are numbered: 0 to 59 are nodes, 60 to 89 stores, and the rest make load.

```
08:53:34  -30 s  5785 references/s, p99 ms: pin 5013.5, add 5013.5, publish 5013.5, generator 18.0; reclaim p99 17.3 s; 16923 misses; slowest pin 5112 ms
08:53:44  -20 s  5567 references/s, p99 ms: pin 5013.5, add 5013.5, publish 5046.3, generator 26.8; reclaim p99 24.8 s; 27714 misses; slowest pin 5046 ms
08:53:54  -10 s  5432 references/s, p99 ms: pin 5013.5, add 5013.5, publish 5013.5, generator 36.6; reclaim p99 65.5 s; 17095 misses; slowest pin 5014 ms
08:54:04    0 s  8806 references/s, p99 ms: pin 1531.9, add 1916.9, publish 3964.9, generator 16.8; reclaim p99 34.9 s; 65 misses; slowest pin 5014 ms
08:54:14   10 s  7731 references/s, p99 ms: pin 2228.2, add 346.1, publish 5013.5, generator 14.4; reclaim p99 122.2 s; 579 misses; slowest pin 5014 ms
08:54:24   20 s  7094 references/s, p99 ms: pin 5013.5, add 3276.8, publish 5013.5, generator 25.2; reclaim p99 115.3 s; 7827 misses; slowest pin 5014 ms
08:54:34   30 s  16900 references/s, p99 ms: pin 5013.5, add 3506.2, publish 5046.3, generator 75.3; reclaim p99 68.7 s; 17491 misses; slowest pin 5112 ms
08:54:44   40 s  20903 references/s, p99 ms: pin 1474.6, add 733.2, publish 4358.1, generator 67.6; reclaim p99 90.7 s; 759 misses; slowest pin 5014 ms
08:54:54   50 s  19634 references/s, p99 ms: pin 2277.4, add 2572.3, publish 5013.5, generator 52.0; reclaim p99 89.7 s; 1680 misses; slowest pin 5145 ms
08:55:04   60 s  37300 references/s, p99 ms: pin 4653.1, add 4554.8, publish 5046.3, generator 121.9; reclaim p99 78.1 s; 13311 misses; slowest pin 5276 ms
08:55:14   70 s  39649 references/s, p99 ms: pin 2834.4, add 2359.3, publish 5013.5, generator 135.2; reclaim p99 71.8 s; 6227 misses; slowest pin 6554 ms
08:55:24   80 s  38652 references/s, p99 ms: pin 4112.4, add 3735.6, publish 5079.0, generator 292.9; reclaim p99 67.6 s; 12669 misses; slowest pin 6226 ms
08:55:34   90 s  45089 references/s, p99 ms: pin 5013.5, add 5177.3, publish 5701.6, generator 827.4; reclaim p99 74.5 s; 155758 misses; slowest pin 8454 ms
08:55:44  100 s  45622 references/s, p99 ms: pin 5701.6, add 6979.6, publish 6291.5, generator 4145.2; reclaim p99 65.0 s; 335833 misses; slowest pin 15401 ms
08:55:54  110 s  44469 references/s, p99 ms: pin 7700.5, add 7340.0, publish 6619.1, generator 4849.7; reclaim p99 69.7 s; 369929 misses; slowest pin 17170 ms
08:56:04  120 s  43958 references/s, p99 ms: pin 7798.8, add 10747.9, publish 6684.7, generator 9961.5; reclaim p99 66.6 s; 410991 misses; slowest pin 19530 ms
```
### 8000 references a second: not held (pin p99 2949 ms, add p99 1516 ms, 3402 misses in 452335 requests, reclaim p99 120 s, the backlog grew by 2.1 s of work)

8046 a second were served, with 3402 misses and 0 violations. The load was 16.9 ms late at the p99. Reclamation's p99 was 120.1 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 29.3 | 2949.1 | 12 | commits 1, trips to the store 0 |
| An add | 49.4 | 1515.5 | 12 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 1351.7 | 5013.5 | 74 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 1351.7 | 5013.5 | 74 | commits 2, trips to the store 2 |
| Its upload | 29.1 | 244.7 | 25 | commits 0, trips to the store 1 |
| Its last call | 1179.6 | 3964.9 | 37 | commits 1, trips to the store 1 |
| A fork | 577.5 | 5013.5 | 37 | commits 1, trips to the store 1 |
| An open, until its place is promised | 148.5 | 5013.5 | 37 | commits 1, trips to the store 1 |
| A fork and its open | 970.8 | 5013.5 | 37 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 40 × load | cores computing | 1.2 | 1.3 | 1.4, on 126 | 5904 |
| 40 × load | cores stolen | 0.477 | 1.8 | 2.8, on 120 | 3851 |
| 40 × load | cores waiting for the disk | 0 | 0.001 | 0.001, on 121 | 1.7 |
| 40 × load | cores idle | 2.1 | 2.7 | 2.9, on 129 | 10107 |
| 40 × load | disk busy, % | 0.117 | 0.267 | 0.467, on 93 | 0 |
| 40 × load | packets sent a second | 4459 | 4595 | 4809, on 93 | 22.3 |
| 40 × load | kB sent a second | 1366 | 1411 | 1500, on 93 | 6.8 |
| 60 × node | cores computing | 2.6 | 3 | 3.4, on 48 | 18872 |
| 60 × node | cores in Tidemark | 1.5 | 1.8 | 2.2, on 48 | 10892 |
| 60 × node | threads waiting for a core | 0.512 | 0.896 | 1.3, on 40 | 4169 |
| 60 × node | cores stolen | 1.2 | 3.8 | 5.3, on 30 | 12473 |
| 60 × node | cores waiting for the disk | 0.112 | 0.135 | 0.155, on 51 | 851 |
| 60 × node | cores idle | 3.6 | 4.9 | 5.6, on 46 | 27444 |
| 60 × node | disk busy, % | 29.6 | 38.8 | 43.1, on 45 | 0 |
| 60 × node | packets sent a second | 11216 | 12532 | 16631, on 10 | 81.2 |
| 60 × node | kB sent a second | 4661 | 6238 | 8229, on 23 | 34.4 |
| 30 × store | cores computing | 1.3 | 1.5 | 1.7, on 72 | 4925 |
| 30 × store | cores in Tidemark | 0.503 | 0.594 | 0.722, on 62 | 1952 |
| 30 × store | threads waiting for a core | 0.817 | 1.5 | 2.7, on 62 | 3523 |
| 30 × store | cores stolen | 0.744 | 2 | 2.5, on 71 | 3442 |
| 30 × store | cores waiting for the disk | 0 | 0 | 0.001, on 88 | 0.363 |
| 30 × store | cores idle | 1.8 | 2.4 | 2.6, on 80 | 6620 |
| 30 × store | disk busy, % | 0.017 | 0.117 | 0.5, on 88 | 0 |
| 30 × store | packets sent a second | 6136 | 8260 | 11895, on 62 | 24.8 |
| 30 × store | kB sent a second | 2844 | 3923 | 20889, on 86 | 13.4 |

- An echo took 5.4 ms, and 120.3 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: GetTopology 6.2 (0.033 ms), Release 2.9 (208 ms), Pin 1.5 (104 ms), AnswerRollCall 1.1 (4.8 ms), Witness 1 (161 ms), AddLayers 0.573 (55.1 ms), Heartbeat 0.515 (4.8 ms), Publish 0.489 (1397 ms), ConfirmLosses 0.36 (12 ms), CloseSandbox 0.177 (271 ms), LookUpHold 0.103 (38.8 ms), GetHold 0.089 (39.9 ms), PlaceSandbox 0.084 (1617 ms), CreateSandbox 0.083 (1694 ms), PinBase 0.074 (19.6 ms), LookUpSource 0.069 (890 ms), DeleteSandbox 0.051 (315 ms), GetSandbox 0.051 (19.9 ms), DeleteSnapshot 0.028 (611 ms), GetCollector 0.023 (23.3 ms), PinForLink 0.017 (214 ms), ListHosts 0.014 (17.3 ms), CompareLoads 0.007 (18.6 ms), ReportUsage 0.007 (19.4 ms), ReleaseLink 0.005 (671 ms), CheckKept 0.003 (843 ms), AddForwarded 0.001 (70.7 ms), ListRevoked 0.001 (0.015 ms).
- Store requests for a reference: HEAD other 16.2, HEAD layer 1.9, PUT other 0.711, GET layer 0.516, GET other 0.432, PUT layer 0.391, DELETE bucket 0.313, GET log 0.263, PUT log 0.178, HEAD log 0.026, HEAD bucket 0.012, GET bucket 0.008.

### 20000 references a second: not held (pin p99 5014 ms, add p99 2490 ms, 8602 misses in 1195765 requests, reclaim p99 90 s, the backlog grew by 17.2 s of work)

19828 a second were served, with 8602 misses and 0 violations. The load was 66.0 ms late at the p99. Reclamation's p99 was 89.7 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 50.4 | 5013.5 | 18 | commits 1, trips to the store 0 |
| An add | 69.1 | 2490.4 | 18 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 1622.0 | 5013.5 | 93 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 1556.5 | 5013.5 | 93 | commits 2, trips to the store 2 |
| Its upload | 31.6 | 292.9 | 29 | commits 0, trips to the store 1 |
| Its last call | 1376.3 | 3915.8 | 47 | commits 1, trips to the store 1 |
| A fork | 1605.6 | 5013.5 | 47 | commits 1, trips to the store 1 |
| An open, until its place is promised | 204.8 | 5013.5 | 47 | commits 1, trips to the store 1 |
| A fork and its open | 2007.0 | 5046.3 | 47 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 40 × load | cores computing | 1.8 | 2.1 | 2.2, on 126 | 3640 |
| 40 × load | cores stolen | 0.447 | 1.8 | 2.6, on 120 | 1470 |
| 40 × load | cores waiting for the disk | 0 | 0 | 0.001, on 119 | 0.168 |
| 40 × load | cores idle | 1.6 | 1.9 | 2.2, on 129 | 2929 |
| 40 × load | disk busy, % | 0 | 0.15 | 1.1, on 111 | 0 |
| 40 × load | packets sent a second | 8975 | 9212 | 9301, on 105 | 18.1 |
| 40 × load | kB sent a second | 3246 | 3402 | 3567, on 93 | 6.6 |
| 60 × node | cores computing | 3.1 | 3.7 | 4.1, on 3 | 9238 |
| 60 × node | cores in Tidemark | 1.8 | 2.2 | 2.5, on 16 | 5539 |
| 60 × node | threads waiting for a core | 0.967 | 1.7 | 2.5, on 16 | 3087 |
| 60 × node | cores stolen | 1.7 | 3.7 | 5, on 30 | 5131 |
| 60 × node | cores waiting for the disk | 0.094 | 0.113 | 0.137, on 57 | 285 |
| 60 × node | cores idle | 3.2 | 4.4 | 4.8, on 58 | 9542 |
| 60 × node | disk busy, % | 25 | 35.4 | 41, on 45 | 0 |
| 60 × node | packets sent a second | 15415 | 18218 | 20963, on 10 | 45.7 |
| 60 × node | kB sent a second | 8234 | 10959 | 15024, on 23 | 24 |
| 30 × store | cores computing | 1.5 | 1.7 | 1.9, on 72 | 2248 |
| 30 × store | cores in Tidemark | 0.58 | 0.706 | 0.803, on 84 | 922 |
| 30 × store | threads waiting for a core | 1.1 | 1.9 | 2.6, on 84 | 1759 |
| 30 × store | cores stolen | 0.828 | 2 | 2.4, on 71 | 1379 |
| 30 × store | cores waiting for the disk | 0 | 0 | 0.001, on 84 | 0.126 |
| 30 × store | cores idle | 1.6 | 2.3 | 2.4, on 75 | 2442 |
| 30 × store | disk busy, % | 0 | 0.067 | 0.533, on 84 | 0 |
| 30 × store | packets sent a second | 7173 | 10312 | 13292, on 84 | 12.1 |
| 30 × store | kB sent a second | 5127 | 6032 | 13325, on 86 | 8.1 |

- An echo took 8.5 ms, and 195.6 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: GetTopology 5.2 (0.021 ms), Release 2.7 (214 ms), Pin 1.5 (113 ms), Publish 0.612 (1692 ms), Witness 0.57 (163 ms), AddLayers 0.53 (99.2 ms), AnswerRollCall 0.431 (13.3 ms), ConfirmLosses 0.328 (19.3 ms), Heartbeat 0.22 (13.5 ms), CloseSandbox 0.175 (397 ms), CreateSandbox 0.085 (1832 ms), PlaceSandbox 0.085 (1781 ms), LookUpSource 0.081 (1068 ms), DeleteSnapshot 0.065 (959 ms), PinBase 0.055 (20.5 ms), DeleteSandbox 0.053 (469 ms), GetSandbox 0.052 (33.2 ms), LookUpHold 0.044 (41.6 ms), PinForLink 0.012 (452 ms), AddForwarded 0.006 (25.2 ms), ListHosts 0.005 (40.1 ms), CompareLoads 0.003 (40.1 ms), GetHold 0.003 (89.5 ms), ReportUsage 0.003 (52.4 ms), ReleaseLink 0.001 (1557 ms).
- Store requests for a reference: HEAD other 6.5, HEAD layer 1.6, PUT other 0.485, GET layer 0.406, PUT layer 0.404, GET other 0.173, GET log 0.142, DELETE bucket 0.141, PUT log 0.067, HEAD log 0.018, GET bucket 0.009, HEAD bucket 0.003.

### 40000 references a second: not held (95.9% served, pin p99 5014 ms, add p99 5014 ms, 55472 misses in 2378611 requests, reclaim p99 69 s, the backlog grew by 9.0 s of work)

38374 a second were served, with 55472 misses and 0 violations. The load was 177.2 ms late at the p99. Reclamation's p99 was 69.2 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 93.7 | 5013.5 | 33 | commits 1, trips to the store 0 |
| An add | 119.3 | 5013.5 | 33 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 2244.6 | 5111.8 | 139 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 2089.0 | 5079.0 | 139 | commits 2, trips to the store 2 |
| Its upload | 34.0 | 383.0 | 36 | commits 0, trips to the store 1 |
| Its last call | 1736.7 | 4292.6 | 70 | commits 1, trips to the store 1 |
| A fork | 1179.6 | 5144.6 | 70 | commits 1, trips to the store 1 |
| An open, until its place is promised | 280.6 | 5013.5 | 70 | commits 1, trips to the store 1 |
| A fork and its open | 1949.7 | 5177.3 | 70 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 40 × load | cores computing | 2.3 | 2.6 | 2.7, on 94 | 2344 |
| 40 × load | cores stolen | 0.392 | 1.7 | 2.4, on 120 | 736 |
| 40 × load | cores waiting for the disk | 0 | 0 | 0, on 122 | 0.011 |
| 40 × load | cores idle | 1.1 | 1.4 | 1.8, on 129 | 1085 |
| 40 × load | disk busy, % | 0 | 0.017 | 0.45, on 93 | 0 |
| 40 × load | packets sent a second | 13947 | 14090 | 14158, on 117 | 14.3 |
| 40 × load | kB sent a second | 6017 | 6080 | 6213, on 105 | 6.3 |
| 60 × node | cores computing | 3.7 | 4.2 | 4.5, on 2 | 5598 |
| 60 × node | cores in Tidemark | 2.3 | 2.7 | 3, on 2 | 3580 |
| 60 × node | threads waiting for a core | 1.8 | 2.5 | 3.2, on 7 | 2752 |
| 60 × node | cores stolen | 1.4 | 3.5 | 4.9, on 30 | 2550 |
| 60 × node | cores waiting for the disk | 0.065 | 0.085 | 0.11, on 53 | 106 |
| 60 × node | cores idle | 2.8 | 3.6 | 4.1, on 46 | 4245 |
| 60 × node | disk busy, % | 18.4 | 32.7 | 36.8, on 45 | 0 |
| 60 × node | packets sent a second | 20718 | 24260 | 26242, on 23 | 31.8 |
| 60 × node | kB sent a second | 13213 | 18865 | 26813, on 23 | 20.9 |
| 30 × store | cores computing | 1.8 | 2 | 2.3, on 60 | 1373 |
| 30 × store | cores in Tidemark | 0.693 | 0.794 | 0.935, on 62 | 557 |
| 30 × store | threads waiting for a core | 1.3 | 2.2 | 2.4, on 62 | 1134 |
| 30 × store | cores stolen | 0.542 | 1.4 | 2.4, on 71 | 577 |
| 30 × store | cores waiting for the disk | 0 | 0 | 0, on 84 | 0.022 |
| 30 × store | cores idle | 1.5 | 1.9 | 2.1, on 75 | 1171 |
| 30 × store | disk busy, % | 0 | 0.017 | 0.1, on 84 | 0 |
| 30 × store | packets sent a second | 9324 | 13629 | 18178, on 71 | 8 |
| 30 × store | kB sent a second | 7800 | 10080 | 13840, on 61 | 6.3 |

- An echo took 16.2 ms, and 252.9 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: GetTopology 4 (0.019 ms), Release 2.7 (187 ms), Pin 1.6 (117 ms), Publish 0.577 (1649 ms), AddLayers 0.557 (132 ms), Witness 0.377 (206 ms), ConfirmLosses 0.252 (37.6 ms), AnswerRollCall 0.223 (49.8 ms), DeleteSnapshot 0.186 (615 ms), Heartbeat 0.113 (50.2 ms), CloseSandbox 0.108 (285 ms), DeleteSandbox 0.036 (374 ms), GetSandbox 0.035 (51 ms), CreateSandbox 0.033 (1378 ms), LookUpSource 0.033 (669 ms), PlaceSandbox 0.033 (1273 ms), PinBase 0.028 (40.7 ms), LookUpHold 0.026 (79.2 ms), AddForwarded 0.017 (54.3 ms), GetHold 0.015 (72.2 ms), PinForLink 0.007 (192 ms), ListHosts 0.003 (58.9 ms), ReleaseLink 0.002 (541 ms), ReportUsage 0.002 (171 ms), CheckKept 0.001 (2924 ms), CompareLoads 0.001 (57.7 ms).
- Store requests for a reference: HEAD other 3, HEAD layer 1.9, GET layer 0.531, PUT layer 0.409, PUT other 0.405, DELETE bucket 0.227, GET other 0.092, GET log 0.036, PUT log 0.029, HEAD log 0.013, GET bucket 0.004, HEAD bucket 0.003.

### 80000 references a second: not held (55.0% served, pin p99 7373 ms, add p99 9306 ms, 964807 misses in 3540610 requests, reclaim p99 67 s, the backlog grew by 5.7 s of work)

44061 a second were served, with 964807 misses and 0 violations. The load was 8060.9 ms late at the p99. Reclamation's p99 was 66.6 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 1482.8 | 7372.8 | 98 | commits 1, trips to the store 0 |
| An add | 5013.5 | 9306.1 | 98 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 5013.5 | 6520.8 | 334 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 5013.5 | 6619.1 | 334 | commits 2, trips to the store 2 |
| Its upload | 118.8 | 1867.8 | 69 | commits 0, trips to the store 1 |
| Its last call | 2768.9 | 4489.2 | 167 | commits 1, trips to the store 1 |
| A fork | 5111.8 | 11796.5 | 167 | commits 1, trips to the store 1 |
| An open, until its place is promised | 5013.5 | 5013.5 | 167 | commits 1, trips to the store 1 |
| A fork and its open | 5111.8 | 11862.0 | 167 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 40 × load | cores computing | 3.2 | 3.3 | 3.4, on 126 | 2801 |
| 40 × load | cores stolen | 0.572 | 1.2 | 1.4, on 120 | 641 |
| 40 × load | cores waiting for the disk | 0 | 0 | 0, on 118 | 0 |
| 40 × load | cores idle | 0.166 | 0.327 | 0.581, on 129 | 185 |
| 40 × load | disk busy, % | 0 | 0.033 | 0.083, on 91 | 0 |
| 40 × load | packets sent a second | 20493 | 26836 | 28450, on 121 | 18.4 |
| 40 × load | kB sent a second | 10338 | 11439 | 11613, on 121 | 8.8 |
| 60 × node | cores computing | 5 | 5.4 | 5.8, on 6 | 6549 |
| 60 × node | cores in Tidemark | 3.5 | 3.8 | 4, on 6 | 4644 |
| 60 × node | threads waiting for a core | 2.5 | 3.2 | 3.7, on 28 | 3470 |
| 60 × node | cores stolen | 0.809 | 2.6 | 4.9, on 30 | 1637 |
| 60 × node | cores waiting for the disk | 0.021 | 0.031 | 0.05, on 52 | 29.9 |
| 60 × node | cores idle | 1.9 | 2.8 | 3.6, on 33 | 2660 |
| 60 × node | disk busy, % | 5.7 | 14.3 | 24.8, on 52 | 0 |
| 60 × node | packets sent a second | 35174 | 39717 | 41126, on 47 | 47 |
| 60 × node | kB sent a second | 24093 | 31395 | 35243, on 26 | 32.6 |
| 30 × store | cores computing | 2 | 2.3 | 2.5, on 60 | 1363 |
| 30 × store | cores in Tidemark | 0.827 | 1.1 | 1.1, on 77 | 584 |
| 30 × store | threads waiting for a core | 1.6 | 2.4 | 3.1, on 77 | 1158 |
| 30 × store | cores stolen | 0.41 | 0.947 | 2.4, on 71 | 408 |
| 30 × store | cores waiting for the disk | 0 | 0 | 0, on 67 | 0.019 |
| 30 × store | cores idle | 1.5 | 1.7 | 1.9, on 75 | 951 |
| 30 × store | disk busy, % | 0 | 0.033 | 0.267, on 67 | 0 |
| 30 × store | packets sent a second | 11662 | 19684 | 36260, on 77 | 9.3 |
| 30 × store | kB sent a second | 8024 | 9552 | 32792, on 77 | 6.3 |

- An echo took 48.6 ms, and 729.1 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Publish 5.9 (589 ms), AddLayers 3.8 (382 ms), Release 3.6 (889 ms), Pin 3.3 (358 ms), GetTopology 1.5 (0.05 ms), Witness 0.393 (517 ms), GetHold 0.371 (378 ms), DeleteSnapshot 0.258 (2098 ms), AnswerRollCall 0.175 (60.3 ms), ConfirmLosses 0.158 (215 ms), PlaceSandbox 0.142 (2224 ms), LookUpSource 0.141 (1913 ms), CreateSandbox 0.14 (2300 ms), Heartbeat 0.093 (61.5 ms), AddForwarded 0.025 (675 ms), CloseSandbox 0.02 (1871 ms), PinBase 0.006 (173 ms), PinForLink 0.006 (525 ms), DeleteSandbox 0.002 (3095 ms), ListHosts 0.002 (121 ms), CompareLoads 0.001 (131 ms), ListRevoked 0.001 (0.017 ms), LookUpHold 0.001 (253 ms), ReleaseLink 0.001 (3764 ms), ReportUsage 0.001 (763 ms).
- Store requests for a reference: HEAD layer 4, HEAD other 1.8, GET layer 0.511, PUT other 0.428, PUT layer 0.358, DELETE bucket 0.141, GET other 0.103, GET log 0.046, HEAD bucket 0.027, PUT log 0.012, GET bucket 0.004, HEAD log 0.003.
