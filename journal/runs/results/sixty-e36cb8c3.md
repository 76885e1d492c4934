# Sixty 8-core nodes with 2 billion layers, for ten minutes: commit e36cb8c3

[The entry](../../where-the-time-goes.md#ten-minutes-at-full-size) has the method. A leader's machine was cut off at 297 s.

```
15:56:19  -30 s  71398 references/s, p99 ms: pin 3620.9, add 5046.3, publish 5210.1, generator 1024.0; reclaim p99 35.6 s; 54574 misses; slowest pin 8454 ms
15:56:29  -20 s  74257 references/s, p99 ms: pin 1843.2, add 5013.5, publish 5013.5, generator 761.9; reclaim p99 33.3 s; 61977 misses; slowest pin 5177 ms
15:56:39  -10 s  77446 references/s, p99 ms: pin 383.0, add 5013.5, publish 5013.5, generator 28.7; reclaim p99 38.8 s; 32263 misses; slowest pin 5014 ms
15:56:49    0 s  79881 references/s, p99 ms: pin 248.8, add 770.0, publish 5013.5, generator 8.8; reclaim p99 34.9 s; 9607 misses; slowest pin 5014 ms
15:56:59   10 s  77681 references/s, p99 ms: pin 256.0, add 228.4, publish 5013.5, generator 9.1; reclaim p99 33.8 s; 4773 misses; slowest pin 1057 ms
15:57:09   20 s  82185 references/s, p99 ms: pin 243.7, add 251.9, publish 1876.0, generator 17.0; reclaim p99 32.9 s; 0 misses; slowest pin 1139 ms
15:57:19   30 s  78076 references/s, p99 ms: pin 206.8, add 469.0, publish 5013.5, generator 8.6; reclaim p99 38.3 s; 3674 misses; slowest pin 3916 ms
15:57:29   40 s  78176 references/s, p99 ms: pin 202.8, add 622.6, publish 5013.5, generator 8.8; reclaim p99 36.2 s; 4648 misses; slowest pin 3031 ms
15:57:39   50 s  82122 references/s, p99 ms: pin 224.3, add 327.7, publish 5013.5, generator 8.8; reclaim p99 46.7 s; 3080 misses; slowest pin 1827 ms
15:57:49   60 s  67354 references/s, p99 ms: pin 235.5, add 5013.5, publish 5013.5, generator 8.4; reclaim p99 39.1 s; 104449 misses; slowest pin 5177 ms
15:57:59   70 s  80084 references/s, p99 ms: pin 280.6, add 3735.6, publish 5013.5, generator 29.8; reclaim p99 35.4 s; 10786 misses; slowest pin 5079 ms
15:58:09   80 s  78513 references/s, p99 ms: pin 247.8, add 452.6, publish 5013.5, generator 14.7; reclaim p99 38.3 s; 25519 misses; slowest pin 5046 ms
15:58:19   90 s  71898 references/s, p99 ms: pin 1130.5, add 5013.5, publish 5013.5, generator 78.3; reclaim p99 35.6 s; 70359 misses; slowest pin 6193 ms
15:58:29  100 s  75968 references/s, p99 ms: pin 4325.4, add 5013.5, publish 5111.8, generator 370.7; reclaim p99 34.6 s; 44927 misses; slowest pin 7995 ms
15:58:39  110 s  80089 references/s, p99 ms: pin 3194.9, add 3031.0, publish 5374.0, generator 1056.8; reclaim p99 44.8 s; 11392 misses; slowest pin 8192 ms
15:58:49  120 s  79536 references/s, p99 ms: pin 2195.5, add 2129.9, publish 5111.8, generator 860.2; reclaim p99 43.5 s; 6574 misses; slowest pin 6226 ms
15:58:59  130 s  78556 references/s, p99 ms: pin 1097.7, add 1019.9, publish 5013.5, generator 216.1; reclaim p99 35.9 s; 2825 misses; slowest pin 5538 ms
15:59:09  140 s  80557 references/s, p99 ms: pin 1515.5, add 983.0, publish 5013.5, generator 200.7; reclaim p99 30.7 s; 2657 misses; slowest pin 5079 ms
15:59:19  150 s  80588 references/s, p99 ms: pin 839.7, add 745.5, publish 5013.5, generator 218.1; reclaim p99 35.4 s; 2633 misses; slowest pin 2507 ms
15:59:29  160 s  78983 references/s, p99 ms: pin 3555.3, add 2129.9, publish 5177.3, generator 647.2; reclaim p99 33.4 s; 8120 misses; slowest pin 9241 ms
15:59:39  170 s  77569 references/s, p99 ms: pin 1384.4, add 1245.2, publish 5013.5, generator 462.8; reclaim p99 36.7 s; 8963 misses; slowest pin 5341 ms
15:59:49  180 s  79342 references/s, p99 ms: pin 241.7, add 1933.3, publish 5013.5, generator 28.5; reclaim p99 34.1 s; 9839 misses; slowest pin 4014 ms
15:59:59  190 s  82094 references/s, p99 ms: pin 167.9, add 196.6, publish 3211.3, generator 15.9; reclaim p99 28.4 s; 2 misses; slowest pin 1901 ms
16:00:09  200 s  78544 references/s, p99 ms: pin 340.0, add 327.7, publish 4620.3, generator 33.8; reclaim p99 34.9 s; 1021 misses; slowest pin 5014 ms
16:00:19  210 s  81501 references/s, p99 ms: pin 335.9, add 346.1, publish 2736.1, generator 51.2; reclaim p99 33.4 s; 0 misses; slowest pin 2130 ms
16:00:29  220 s  79414 references/s, p99 ms: pin 193.5, add 181.2, publish 5013.5, generator 8.6; reclaim p99 33.8 s; 3337 misses; slowest pin 815 ms
16:00:39  230 s  77030 references/s, p99 ms: pin 170.0, add 167.9, publish 5013.5, generator 11.3; reclaim p99 38.3 s; 7204 misses; slowest pin 696 ms
16:00:49  240 s  74524 references/s, p99 ms: pin 929.8, add 5013.5, publish 5013.5, generator 66.0; reclaim p99 42.5 s; 43562 misses; slowest pin 4080 ms
16:00:59  250 s  77868 references/s, p99 ms: pin 380.9, add 5013.5, publish 5013.5, generator 63.7; reclaim p99 32.1 s; 49249 misses; slowest pin 5079 ms
16:01:09  260 s  70947 references/s, p99 ms: pin 368.6, add 5046.3, publish 5013.5, generator 49.4; reclaim p99 28.7 s; 75342 misses; slowest pin 6259 ms
16:01:19  270 s  74888 references/s, p99 ms: pin 634.9, add 5013.5, publish 5013.5, generator 121.3; reclaim p99 49.8 s; 73102 misses; slowest pin 5276 ms
16:01:29  280 s  70562 references/s, p99 ms: pin 843.8, add 5046.3, publish 5046.3, generator 117.2; reclaim p99 40.1 s; 95766 misses; slowest pin 6291 ms
16:01:39  290 s  74132 references/s, p99 ms: pin 3129.3, add 5013.5, publish 5275.6, generator 1122.3; reclaim p99 34.3 s; 57743 misses; slowest pin 6849 ms
16:01:49  300 s  73609 references/s, p99 ms: pin 2523.1, add 5013.5, publish 5111.8, generator 1097.7; reclaim p99 33.8 s; 71877 misses; slowest pin 6193 ms
16:01:59  310 s  68226 references/s, p99 ms: pin 1081.3, add 5079.0, publish 5046.3, generator 124.4; reclaim p99 27.7 s; 111832 misses; slowest pin 6160 ms
16:02:09  320 s  76404 references/s, p99 ms: pin 2474.0, add 5013.5, publish 5079.0, generator 655.4; reclaim p99 27.4 s; 36740 misses; slowest pin 6554 ms
16:02:19  330 s  82074 references/s, p99 ms: pin 446.5, add 374.8, publish 2801.7, generator 73.7; reclaim p99 35.1 s; 107 misses; slowest pin 2621 ms
16:02:29  340 s  78811 references/s, p99 ms: pin 212.0, add 201.7, publish 5013.5, generator 30.1; reclaim p99 39.1 s; 5364 misses; slowest pin 3293 ms
16:02:39  350 s  80709 references/s, p99 ms: pin 237.6, add 225.3, publish 4358.1, generator 18.4; reclaim p99 29.6 s; 480 misses; slowest pin 2359 ms
16:02:49  360 s  78177 references/s, p99 ms: pin 197.6, add 186.4, publish 5013.5, generator 11.9; reclaim p99 33.2 s; 2144 misses; slowest pin 1180 ms
16:02:59  370 s  81489 references/s, p99 ms: pin 180.2, add 172.0, publish 3719.2, generator 16.8; reclaim p99 37.0 s; 0 misses; slowest pin 1171 ms
16:03:09  380 s  79721 references/s, p99 ms: pin 240.6, add 219.1, publish 5013.5, generator 10.4; reclaim p99 34.3 s; 5600 misses; slowest pin 1589 ms
16:03:19  390 s  78833 references/s, p99 ms: pin 186.4, add 175.1, publish 5013.5, generator 17.8; reclaim p99 41.7 s; 9884 misses; slowest pin 5243 ms
16:03:29  400 s  73595 references/s, p99 ms: pin 317.4, add 5013.5, publish 5013.5, generator 19.3; reclaim p99 38.3 s; 53765 misses; slowest pin 5177 ms
16:03:39  410 s  78598 references/s, p99 ms: pin 193.5, add 5013.5, publish 5013.5, generator 33.5; reclaim p99 28.8 s; 17796 misses; slowest pin 5079 ms
16:03:49  420 s  80574 references/s, p99 ms: pin 209.9, add 198.7, publish 4718.6, generator 17.5; reclaim p99 30.9 s; 1470 misses; slowest pin 659 ms
16:03:59  430 s  79794 references/s, p99 ms: pin 174.1, add 161.8, publish 5013.5, generator 12.7; reclaim p99 37.0 s; 3164 misses; slowest pin 5014 ms
16:04:09  440 s  76495 references/s, p99 ms: pin 171.0, add 528.4, publish 5013.5, generator 11.9; reclaim p99 36.2 s; 30350 misses; slowest pin 5112 ms
16:04:19  450 s  80360 references/s, p99 ms: pin 242.7, add 2441.2, publish 5013.5, generator 28.8; reclaim p99 28.8 s; 3505 misses; slowest pin 5046 ms
16:04:29  460 s  80095 references/s, p99 ms: pin 150.5, add 147.5, publish 2195.5, generator 18.6; reclaim p99 29.8 s; 0 misses; slowest pin 827 ms
16:04:39  470 s  77405 references/s, p99 ms: pin 220.2, add 206.8, publish 5013.5, generator 12.0; reclaim p99 32.2 s; 4378 misses; slowest pin 5014 ms
16:04:49  480 s  79780 references/s, p99 ms: pin 216.1, add 210.9, publish 5013.5, generator 15.6; reclaim p99 31.3 s; 8443 misses; slowest pin 1237 ms
16:04:59  490 s  81570 references/s, p99 ms: pin 199.7, add 189.4, publish 2572.3, generator 23.6; reclaim p99 37.5 s; 0 misses; slowest pin 545 ms
16:05:09  500 s  78914 references/s, p99 ms: pin 194.6, add 172.0, publish 3604.5, generator 19.2; reclaim p99 34.6 s; 0 misses; slowest pin 2671 ms
16:05:19  510 s  76757 references/s, p99 ms: pin 196.6, add 217.1, publish 5013.5, generator 14.9; reclaim p99 36.2 s; 31921 misses; slowest pin 5046 ms
16:05:29  520 s  75450 references/s, p99 ms: pin 358.4, add 5013.5, publish 5013.5, generator 31.2; reclaim p99 28.6 s; 29446 misses; slowest pin 5112 ms
16:05:39  530 s  82917 references/s, p99 ms: pin 191.5, add 189.4, publish 2408.4, generator 22.1; reclaim p99 27.7 s; 0 misses; slowest pin 631 ms
16:05:49  540 s  78648 references/s, p99 ms: pin 133.1, add 121.3, publish 3375.1, generator 12.0; reclaim p99 31.1 s; 0 misses; slowest pin 434 ms
16:05:59  550 s  80418 references/s, p99 ms: pin 134.1, add 127.0, publish 2850.8, generator 10.1; reclaim p99 31.2 s; 0 misses; slowest pin 467 ms
16:06:09  560 s  79113 references/s, p99 ms: pin 152.6, add 143.4, publish 4685.8, generator 10.9; reclaim p99 34.9 s; 153 misses; slowest pin 1180 ms
16:06:19  570 s  81746 references/s, p99 ms: pin 134.1, add 131.1, publish 1359.9, generator 9.3; reclaim p99 32.9 s; 0 misses; slowest pin 446 ms
16:06:29  580 s  77794 references/s, p99 ms: pin 190.5, add 174.1, publish 5013.5, generator 7.5; reclaim p99 35.6 s; 16775 misses; slowest pin 496 ms
16:06:39  590 s  76324 references/s, p99 ms: pin 222.2, add 2293.8, publish 5013.5, generator 10.2; reclaim p99 30.7 s; 34969 misses; slowest pin 5014 ms
```

### 80000 references a second: not held (97.6% served, pin p99 475 ms, add p99 5014 ms, 1221316 misses in 114406871 requests)

78051 a second were served, with 1221316 misses and 0 violations. The load was 47.9 ms late at the p99. Reclamation's p99 was 36.4 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 43.3 | 475.1 | 17 | commits 1, trips to the store 0 |
| An add | 45.3 | 5013.5 | 17 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 426.0 | 5013.5 | 91 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 346.1 | 5013.5 | 91 | commits 2, trips to the store 2 |
| Its upload | 30.8 | 2244.6 | 28 | commits 0, trips to the store 1 |
| Its last call | 245.8 | 3997.7 | 45 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 50.2 | 346.1 | 17 | commits 1, trips to the store 0 |
| An open, until its place is promised | 128.0 | 2801.7 | 45 | commits 1, trips to the store 1 |
| A fork and its open | 147.5 | 4227.1 | 45 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 24 × load | cores computing | 4.1 | 4.3 | 5.3, on 80 | 1285 |
| 24 × load | cores stolen | 0.392 | 0.797 | 2, on 91 | 159 |
| 24 × load | cores waiting for the disk | 0 | 0 | 0, on 100 | 0.032 |
| 24 × load | cores idle | 3.4 | 3.6 | 3.7, on 83 | 1012 |
| 24 × load | disk busy, % | 0.039 | 0.053 | 0.097, on 100 | 0 |
| 24 × load | packets sent a second | 17792 | 17844 | 17872, on 102 | 5.5 |
| 24 × load | kB sent a second | 16660 | 16693 | 16720, on 102 | 5.1 |
| 60 × node | cores computing | 3.8 | 4 | 4.6, on 50 | 2652 |
| 60 × node | cores in Tidemark | 2.2 | 2.5 | 2.9, on 50 | 1518 |
| 60 × node | threads waiting for a core | 0.795 | 1.2 | 1.8, on 50 | 611 |
| 60 × node | cores stolen | 0.377 | 1 | 3.5, on 8 | 433 |
| 60 × node | cores waiting for the disk | 0.094 | 0.142 | 0.161, on 38 | 75.5 |
| 60 × node | cores idle | 3.7 | 4.6 | 5.8, on 52 | 2972 |
| 60 × node | disk busy, % | 21.8 | 31.4 | 37.2, on 8 | 0 |
| 60 × node | packets sent a second | 18732 | 20510 | 21451, on 6 | 13.6 |
| 60 × node | kB sent a second | 23849 | 27653 | 37471, on 56 | 15.8 |
| 20 × store | cores computing | 2.7 | 2.9 | 3, on 63 | 671 |
| 20 × store | cores in Tidemark | 1.2 | 1.4 | 1.4, on 63 | 291 |
| 20 × store | threads waiting for a core | 0.92 | 1.2 | 1.5, on 62 | 235 |
| 20 × store | cores stolen | 0.266 | 0.453 | 1.1, on 73 | 86.5 |
| 20 × store | cores waiting for the disk | 0.002 | 0.003 | 0.003, on 74 | 0.603 |
| 20 × store | cores idle | 3 | 3.3 | 3.5, on 72 | 774 |
| 20 × store | disk busy, % | 0.716 | 0.871 | 1, on 65 | 0 |
| 20 × store | packets sent a second | 17019 | 20400 | 20666, on 71 | 4.1 |
| 20 × store | kB sent a second | 33526 | 44017 | 47263, on 71 | 8.2 |

- An echo took 8.1 ms, and 108.5 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.3 (63.3 ms), Pin 1.5 (32.1 ms), AddLayers 0.599 (34.7 ms), Publish 0.502 (905 ms), Witness 0.195 (244 ms), ConfirmSandbox 0.135 (126 ms), DeleteSnapshot 0.132 (267 ms), CloseSandbox 0.121 (136 ms), GetHold 0.067 (29.5 ms), AnswerRollCall 0.055 (112 ms), ConfirmLosses 0.041 (21.6 ms), DeleteSandbox 0.04 (133 ms), GetSandbox 0.04 (27.6 ms), LookUpSource 0.035 (24.4 ms), GetTopology 0.034 (0.041 ms), Heartbeat 0.028 (112 ms), OpenNewSandbox 0.028 (65.5 ms), LookUpHold 0.017 (22.3 ms), GetSnapshot 0.007 (55.4 ms), HearHosts 0.004 (0.405 ms), LookUpAge 0.004 (40.2 ms), PinForLink 0.002 (58.2 ms), CompareLoads 0.001 (20.1 ms), ListHosts 0.001 (19.9 ms), ListUsedTemplates 0.001 (19.6 ms), ReportUsage 0.001 (22.3 ms).
- The most that one node answered in a second: Release 4423, Pin 3204, AddLayers 1130, Publish 860, Witness 613, ConfirmSandbox 231, DeleteSnapshot 418, CloseSandbox 206, GetHold 132, AnswerRollCall 82, ConfirmLosses 292, DeleteSandbox 127, GetSandbox 126, LookUpSource 350, GetTopology 52, Heartbeat 42, OpenNewSandbox 58, LookUpHold 105, GetSnapshot 24, HearHosts 292, LookUpAge 18, PinForLink 54, CompareLoads 55, ListHosts 110, ListUsedTemplates 4, ReportUsage 98.
- Store requests for a reference: HEAD layer 1.5, HEAD other 0.725, GET layer 0.522, PUT layer 0.387, DELETE bucket 0.108, PUT other 0.043, GET log 0.037, GET other 0.028, PUT log 0.021, HEAD log 0.014, GET bucket 0.002, HEAD bucket 0.002.
