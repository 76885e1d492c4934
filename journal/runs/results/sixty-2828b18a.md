# Sixty 8-core nodes in the production shape: commit 2828b18a

[The entry](../../where-the-time-goes.md#eighty-thousand-for-twenty-seconds) has the method.

```
12:24:54  -15 s  39410 references/s, p99 ms: pin 294.9, add 190.5, publish 716.8, generator 3.2; reclaim p99 20.8 s; 0 misses; slowest pin 1229 ms
12:25:04   -5 s  40187 references/s, p99 ms: pin 248.8, add 138.2, publish 495.6, generator 2.8; reclaim p99 34.6 s; 0 misses; slowest pin 639 ms
12:25:14    5 s  40089 references/s, p99 ms: pin 92.2, add 62.5, publish 2089.0, generator 2.7; reclaim p99 38.5 s; 0 misses; slowest pin 236 ms
12:25:24   15 s  40070 references/s, p99 ms: pin 85.0, add 61.7, publish 348.2, generator 2.1; reclaim p99 32.5 s; 0 misses; slowest pin 385 ms
12:25:34   25 s  40004 references/s, p99 ms: pin 92.7, add 92.2, publish 335.9, generator 1.9; reclaim p99 42.5 s; 4 misses; slowest pin 3097 ms
12:25:44   35 s  40084 references/s, p99 ms: pin 110.6, add 96.3, publish 354.3, generator 1.8; reclaim p99 46.7 s; 0 misses; slowest pin 3080 ms
12:25:54   45 s  49610 references/s, p99 ms: pin 176.1, add 115.7, publish 423.9, generator 2.2; reclaim p99 67.6 s; 0 misses; slowest pin 3047 ms
12:26:04   55 s  60030 references/s, p99 ms: pin 208.9, add 176.1, publish 704.5, generator 2.8; reclaim p99 66.1 s; 0 misses; slowest pin 2736 ms
12:26:14   65 s  59914 references/s, p99 ms: pin 238.6, add 223.2, publish 741.4, generator 4.0; reclaim p99 66.3 s; 0 misses; slowest pin 770 ms
12:26:24   75 s  69524 references/s, p99 ms: pin 214.0, add 145.4, publish 528.4, generator 3.4; reclaim p99 60.0 s; 0 misses; slowest pin 909 ms
12:26:34   85 s  80080 references/s, p99 ms: pin 216.1, add 158.7, publish 675.8, generator 3.7; reclaim p99 50.1 s; 0 misses; slowest pin 1016 ms
12:26:44   95 s  79593 references/s, p99 ms: pin 327.7, add 243.7, publish 1876.0, generator 3.9; reclaim p99 56.1 s; 9 misses; slowest pin 5046 ms
12:26:54  105 s  70534 references/s, p99 ms: pin 5046.3, add 1884.2, publish 5013.5, generator 5.6; reclaim p99 52.2 s; 59020 misses; slowest pin 5538 ms
```

### 40000 references a second: not held (pin p99 92 ms, add p99 60 ms)

40029 a second were served, with 0 misses and 0 violations. The load was 2.5 ms late at the p99. Reclamation's p99 was 36.4 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 22.3 | 92.2 | 7 | commits 1, trips to the store 0 |
| An add | 19.2 | 60.4 | 7 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 199.7 | 1654.8 | 59 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 199.7 | 1654.8 | 59 | commits 2, trips to the store 2 |
| Its upload | 24.1 | 94.7 | 23 | commits 0, trips to the store 1 |
| Its last call | 151.6 | 1581.1 | 29 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 24.8 | 120.8 | 7 | commits 1, trips to the store 0 |
| An open, until its place is promised | 72.7 | 313.3 | 29 | commits 1, trips to the store 1 |
| A fork and its open | 95.7 | 356.4 | 29 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 24 × load | cores computing | 2.9 | 2.9 | 3, on 97 | 1719 |
| 24 × load | cores stolen | 0.351 | 1.1 | 1.7, on 90 | 303 |
| 24 × load | cores waiting for the disk | 0 | 0 | 0, on 99 | 0 |
| 24 × load | cores idle | 4.7 | 5 | 5.2, on 89 | 2765 |
| 24 × load | disk busy, % | 0.021 | 0.021 | 0.021, on 96 | 0 |
| 24 × load | packets sent a second | 9184 | 9226 | 9248, on 103 | 5.5 |
| 24 × load | kB sent a second | 8315 | 8383 | 8457, on 96 | 5 |
| 60 × node | cores computing | 1.9 | 3.5 | 4.1, on 34 | 3582 |
| 60 × node | cores in Tidemark | 0.939 | 2 | 2.8, on 34 | 1923 |
| 60 × node | threads waiting for a core | 0.094 | 0.492 | 1.7, on 34 | 376 |
| 60 × node | cores stolen | 0.242 | 0.931 | 4.1, on 11 | 676 |
| 60 × node | cores waiting for the disk | 0.051 | 0.072 | 0.096, on 21 | 77 |
| 60 × node | cores idle | 5.4 | 6 | 6.2, on 40 | 7609 |
| 60 × node | disk busy, % | 10.7 | 16 | 19, on 21 | 0 |
| 60 × node | packets sent a second | 6194 | 12981 | 15682, on 34 | 12.9 |
| 60 × node | kB sent a second | 4629 | 20500 | 39955, on 34 | 15.3 |
| 20 × store | cores computing | 1.9 | 2.1 | 2.2, on 67 | 926 |
| 20 × store | cores in Tidemark | 0.742 | 0.781 | 0.88, on 67 | 348 |
| 20 × store | threads waiting for a core | 0.111 | 0.378 | 0.465, on 65 | 73.8 |
| 20 × store | cores stolen | 0.252 | 0.739 | 2.3, on 63 | 198 |
| 20 × store | cores waiting for the disk | 0 | 0 | 0.001, on 65 | 0.026 |
| 20 × store | cores idle | 5.7 | 6.3 | 6.5, on 77 | 2847 |
| 20 × store | disk busy, % | 0.021 | 0.021 | 0.568, on 65 | 0 |
| 20 × store | packets sent a second | 8076 | 9011 | 9377, on 67 | 3.5 |
| 20 × store | kB sent a second | 9648 | 13543 | 14864, on 64 | 4.7 |

- An echo took 2.8 ms, and 19.5 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.2 (28.2 ms), Pin 1.4 (19.7 ms), AddLayers 0.487 (13.6 ms), Publish 0.486 (263 ms), Witness 0.175 (68.7 ms), CloseSandbox 0.173 (62.5 ms), ConfirmSandbox 0.165 (40.8 ms), AnswerRollCall 0.109 (107 ms), LookUpSource 0.096 (18.2 ms), DeleteSandbox 0.057 (61.3 ms), GetSandbox 0.057 (13.6 ms), Heartbeat 0.055 (107 ms), OpenNewSandbox 0.031 (53.5 ms), GetSnapshot 0.028 (35.7 ms), ConfirmLosses 0.021 (13.3 ms), GetTopology 0.02 (0.05 ms), LookUpAge 0.014 (28.3 ms), PinForLink 0.01 (20.4 ms), HearHosts 0.007 (0.385 ms), ListHosts 0.003 (14 ms), ReleaseLink 0.002 (81.7 ms), CheckKept 0.001 (440 ms), CompareLoads 0.001 (13.7 ms), DeleteSnapshot 0.001 (60.7 ms), GetCollector 0.001 (16.2 ms), ReportUsage 0.001 (20 ms).
- Store requests for a reference: HEAD layer 1.3, HEAD other 0.464, GET layer 0.439, PUT layer 0.38, DELETE bucket 0.243, GET other 0.045, GET log 0.036, PUT log 0.036, PUT other 0.028, HEAD bucket 0.003, HEAD log 0.002, GET bucket 0.001.

### 40000 references a second: not held (pin p99 129 ms, add p99 111 ms)

39991 a second were served, with 4 misses and 0 violations. The load was 1.8 ms late at the p99. Reclamation's p99 was 52.4 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 21.6 | 129.0 | 6 | commits 1, trips to the store 0 |
| An add | 18.6 | 111.1 | 6 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 183.3 | 389.1 | 58 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 183.3 | 389.1 | 58 | commits 2, trips to the store 2 |
| Its upload | 23.6 | 34.6 | 23 | commits 0, trips to the store 1 |
| Its last call | 139.3 | 258.0 | 29 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 24.3 | 160.8 | 6 | commits 1, trips to the store 0 |
| An open, until its place is promised | 71.7 | 329.7 | 29 | commits 1, trips to the store 1 |
| A fork and its open | 95.2 | 514.0 | 29 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 24 × load | cores computing | 2.7 | 2.9 | 2.9, on 85 | 1638 |
| 24 × load | cores stolen | 0.195 | 0.858 | 1.3, on 94 | 190 |
| 24 × load | cores waiting for the disk | 0 | 0.001 | 0.001, on 92 | 0.066 |
| 24 × load | cores idle | 5 | 5.2 | 5.4, on 86 | 2964 |
| 24 × load | disk busy, % | 0.021 | 0.042 | 0.042, on 102 | 0 |
| 24 × load | packets sent a second | 9382 | 9462 | 9523, on 90 | 5.6 |
| 24 × load | kB sent a second | 8218 | 8361 | 8459, on 99 | 4.9 |
| 60 × node | cores computing | 1.9 | 3.5 | 4.4, on 0 | 3618 |
| 60 × node | cores in Tidemark | 0.941 | 2 | 3, on 0 | 1939 |
| 60 × node | threads waiting for a core | 0.091 | 0.59 | 2.2, on 0 | 402 |
| 60 × node | cores stolen | 0.122 | 0.989 | 2.1, on 9 | 516 |
| 60 × node | cores waiting for the disk | 0.046 | 0.076 | 0.114, on 17 | 73.6 |
| 60 × node | cores idle | 5.4 | 6.1 | 7, on 25 | 7736 |
| 60 × node | disk busy, % | 9.2 | 16.6 | 24.8, on 17 | 0 |
| 60 × node | packets sent a second | 6380 | 13644 | 16443, on 34 | 13.4 |
| 60 × node | kB sent a second | 4762 | 21249 | 40270, on 34 | 15.6 |
| 20 × store | cores computing | 2 | 2.1 | 2.1, on 67 | 930 |
| 20 × store | cores in Tidemark | 0.746 | 0.792 | 0.825, on 67 | 352 |
| 20 × store | threads waiting for a core | 0.1 | 0.303 | 0.424, on 65 | 65.9 |
| 20 × store | cores stolen | 0.123 | 0.509 | 1.5, on 70 | 136 |
| 20 × store | cores waiting for the disk | 0 | 0 | 0.001, on 77 | 0.039 |
| 20 × store | cores idle | 5.8 | 6.3 | 6.4, on 73 | 2909 |
| 20 × store | disk busy, % | 0.021 | 0.021 | 0.042, on 77 | 0 |
| 20 × store | packets sent a second | 8217 | 8630 | 8966, on 64 | 3.5 |
| 20 × store | kB sent a second | 10313 | 14458 | 15719, on 64 | 5 |

- An echo took 2.6 ms, and 17.7 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.4 (30.5 ms), Pin 1.5 (20.7 ms), AddLayers 0.504 (16.4 ms), Publish 0.503 (136 ms), CloseSandbox 0.177 (61.1 ms), Witness 0.174 (46.8 ms), ConfirmSandbox 0.171 (40.5 ms), AnswerRollCall 0.109 (117 ms), LookUpSource 0.093 (18.3 ms), DeleteSandbox 0.06 (61.5 ms), GetSandbox 0.06 (14.8 ms), Heartbeat 0.055 (118 ms), OpenNewSandbox 0.033 (53.7 ms), GetSnapshot 0.029 (38.3 ms), ConfirmLosses 0.022 (14.4 ms), GetTopology 0.02 (0.045 ms), LookUpAge 0.014 (30 ms), PinForLink 0.01 (19.7 ms), HearHosts 0.007 (0.923 ms), ListHosts 0.003 (39.6 ms), ReleaseLink 0.003 (77.2 ms), CheckKept 0.002 (417 ms), CompareLoads 0.001 (41.3 ms), ReportUsage 0.001 (79.6 ms).
- Store requests for a reference: HEAD layer 1.2, HEAD other 0.459, GET layer 0.458, PUT layer 0.376, DELETE bucket 0.32, GET other 0.048, PUT other 0.037, PUT log 0.036, GET log 0.03, GET bucket 0.006, HEAD bucket 0.003, HEAD log 0.002.

### 60000 references a second: not held (pin p99 210 ms, add p99 200 ms, reclaim p99 66 s)

60019 a second were served, with 0 misses and 0 violations. The load was 3.2 ms late at the p99. Reclamation's p99 was 65.8 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 30.3 | 209.9 | 7 | commits 1, trips to the store 0 |
| An add | 25.7 | 199.7 | 7 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 207.9 | 675.8 | 61 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 207.9 | 675.8 | 61 | commits 2, trips to the store 2 |
| Its upload | 24.4 | 62.5 | 23 | commits 0, trips to the store 1 |
| Its last call | 155.6 | 440.3 | 31 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 34.3 | 243.7 | 7 | commits 1, trips to the store 0 |
| An open, until its place is promised | 86.5 | 528.4 | 31 | commits 1, trips to the store 1 |
| A fork and its open | 122.4 | 643.1 | 31 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 24 × load | cores computing | 3.2 | 3.3 | 3.4, on 97 | 1286 |
| 24 × load | cores stolen | 0.147 | 0.771 | 2.7, on 88 | 154 |
| 24 × load | cores waiting for the disk | 0 | 0.001 | 0.002, on 87 | 0.053 |
| 24 × load | cores idle | 4.6 | 4.7 | 4.7, on 96 | 1753 |
| 24 × load | disk busy, % | 0.021 | 0.063 | 0.232, on 87 | 0 |
| 24 × load | packets sent a second | 12725 | 12797 | 13619, on 88 | 5.1 |
| 24 × load | kB sent a second | 12171 | 12312 | 13146, on 88 | 4.9 |
| 60 × node | cores computing | 2.2 | 4 | 4.6, on 34 | 2729 |
| 60 × node | cores in Tidemark | 1.1 | 2.4 | 3.3, on 34 | 1497 |
| 60 × node | threads waiting for a core | 0.11 | 1.1 | 2.4, on 0 | 409 |
| 60 × node | cores stolen | 0.14 | 0.654 | 2.1, on 0 | 299 |
| 60 × node | cores waiting for the disk | 0.04 | 0.058 | 0.071, on 21 | 40.7 |
| 60 × node | cores idle | 5.3 | 5.8 | 7.7, on 25 | 4891 |
| 60 × node | disk busy, % | 8 | 12.4 | 13.7, on 58 | 0 |
| 60 × node | packets sent a second | 8168 | 17655 | 20533, on 24 | 11.5 |
| 60 × node | kB sent a second | 6975 | 31674 | 54781, on 34 | 15.3 |
| 20 × store | cores computing | 2.3 | 2.4 | 2.5, on 68 | 728 |
| 20 × store | cores in Tidemark | 0.907 | 0.958 | 1, on 64 | 279 |
| 20 × store | threads waiting for a core | 0.15 | 0.413 | 0.52, on 65 | 67.6 |
| 20 × store | cores stolen | 0.171 | 0.825 | 1, on 60 | 107 |
| 20 × store | cores waiting for the disk | 0 | 0.001 | 0.001, on 65 | 0.035 |
| 20 × store | cores idle | 5.4 | 6.1 | 6.3, on 73 | 1812 |
| 20 × store | disk busy, % | 0.021 | 0.042 | 0.274, on 65 | 0 |
| 20 × store | packets sent a second | 11254 | 12273 | 13384, on 64 | 3.3 |
| 20 × store | kB sent a second | 13601 | 19728 | 22174, on 64 | 4.5 |

- An echo took 3.2 ms, and 31.4 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.1 (34.6 ms), Pin 1.4 (32.1 ms), Publish 0.489 (159 ms), AddLayers 0.488 (23.5 ms), CloseSandbox 0.173 (80 ms), ConfirmSandbox 0.168 (48.4 ms), Witness 0.126 (48.5 ms), LookUpSource 0.09 (29.7 ms), AnswerRollCall 0.072 (134 ms), DeleteSandbox 0.058 (80 ms), GetSandbox 0.058 (22.8 ms), Heartbeat 0.037 (135 ms), GetSnapshot 0.033 (59.1 ms), OpenNewSandbox 0.031 (78.5 ms), ConfirmLosses 0.019 (26.7 ms), GetTopology 0.017 (0.042 ms), LookUpAge 0.016 (47.6 ms), PinForLink 0.008 (31.7 ms), HearHosts 0.005 (1.8 ms), ListHosts 0.002 (89.3 ms), ReleaseLink 0.002 (105 ms), CheckKept 0.001 (529 ms), CompareLoads 0.001 (89.5 ms), ReportUsage 0.001 (219 ms).
- Store requests for a reference: HEAD layer 1.2, GET layer 0.422, PUT layer 0.376, HEAD other 0.353, DELETE bucket 0.308, GET other 0.03, PUT log 0.025, PUT other 0.021, GET log 0.02, HEAD bucket 0.008, GET bucket 0.006, HEAD log 0.002.

### 80000 references a second: not held (97.3% served, pin p99 5014 ms, add p99 401 ms, 19675 misses in 3764695 requests, the backlog grew by 4.8 s of work)

77827 a second were served, with 19675 misses and 0 violations. The load was 4.1 ms late at the p99. Reclamation's p99 was 49.3 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 48.1 | 5013.5 | 10 | commits 1, trips to the store 0 |
| An add | 39.7 | 401.4 | 10 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 374.8 | 2736.1 | 69 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 342.0 | 2277.4 | 69 | commits 2, trips to the store 2 |
| Its upload | 25.9 | 55.8 | 25 | commits 0, trips to the store 1 |
| Its last call | 264.2 | 2056.2 | 35 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 51.5 | 1261.6 | 10 | commits 1, trips to the store 0 |
| An open, until its place is promised | 116.2 | 2326.5 | 35 | commits 1, trips to the store 1 |
| A fork and its open | 183.3 | 4980.7 | 35 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 24 × load | cores computing | 3.7 | 3.8 | 3.9, on 100 | 1147 |
| 24 × load | cores stolen | 0.121 | 0.643 | 1.6, on 94 | 84.6 |
| 24 × load | cores waiting for the disk | 0 | 0 | 0.001, on 102 | 0.007 |
| 24 × load | cores idle | 4.1 | 4.3 | 4.3, on 102 | 1232 |
| 24 × load | disk busy, % | 0.021 | 0.021 | 0.042, on 86 | 0 |
| 24 × load | packets sent a second | 16629 | 16772 | 16892, on 94 | 5.1 |
| 24 × load | kB sent a second | 16282 | 16492 | 16697, on 87 | 5 |
| 60 × node | cores computing | 2.4 | 4.3 | 4.8, on 34 | 2267 |
| 60 × node | cores in Tidemark | 1.1 | 2.8 | 3.5, on 34 | 1269 |
| 60 × node | threads waiting for a core | 0.142 | 1.3 | 2.3, on 0 | 404 |
| 60 × node | cores stolen | 0.108 | 0.922 | 3.4, on 9 | 297 |
| 60 × node | cores waiting for the disk | 0.035 | 0.046 | 0.069, on 17 | 27 |
| 60 × node | cores idle | 4.9 | 5.6 | 7.8, on 25 | 3545 |
| 60 × node | disk busy, % | 7 | 10.1 | 18.3, on 14 | 0 |
| 60 × node | packets sent a second | 10324 | 21642 | 22870, on 33 | 10.9 |
| 60 × node | kB sent a second | 9065 | 40539 | 59243, on 34 | 15.1 |
| 20 × store | cores computing | 2.5 | 2.7 | 2.8, on 61 | 619 |
| 20 × store | cores in Tidemark | 0.951 | 1.1 | 1.2, on 61 | 246 |
| 20 × store | threads waiting for a core | 0.184 | 0.457 | 0.635, on 60 | 63.6 |
| 20 × store | cores stolen | 0.16 | 0.855 | 1.2, on 60 | 67.9 |
| 20 × store | cores waiting for the disk | 0 | 0 | 0.001, on 68 | 0.014 |
| 20 × store | cores idle | 5.3 | 6 | 6.1, on 79 | 1351 |
| 20 × store | disk busy, % | 0.021 | 0.021 | 0.042, on 70 | 0 |
| 20 × store | packets sent a second | 14495 | 16021 | 16666, on 60 | 3.2 |
| 20 × store | kB sent a second | 18436 | 26557 | 28970, on 64 | 4.7 |

- An echo took 4.5 ms, and 45.6 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 2.1 (48.9 ms), Pin 1.6 (65.9 ms), AddLayers 0.498 (35.4 ms), Publish 0.48 (406 ms), CloseSandbox 0.16 (120 ms), ConfirmSandbox 0.156 (74 ms), LookUpSource 0.091 (68.7 ms), Witness 0.089 (71 ms), AnswerRollCall 0.055 (127 ms), DeleteSandbox 0.054 (113 ms), GetSandbox 0.054 (31.6 ms), GetSnapshot 0.042 (106 ms), GetTopology 0.038 (0.037 ms), OpenNewSandbox 0.03 (169 ms), Heartbeat 0.028 (128 ms), ConfirmLosses 0.022 (57 ms), LookUpAge 0.021 (89 ms), DeleteSnapshot 0.019 (153 ms), LookUpHold 0.01 (48.7 ms), PinForLink 0.007 (136 ms), HearHosts 0.004 (1.6 ms), ReleaseLink 0.002 (488 ms), CompareLoads 0.001 (74.8 ms), ListHosts 0.001 (73.6 ms), ReportUsage 0.001 (119 ms).
- Store requests for a reference: HEAD layer 1.3, GET layer 0.483, PUT layer 0.386, HEAD other 0.235, DELETE bucket 0.228, GET other 0.024, PUT log 0.017, PUT other 0.017, GET log 0.012, GET bucket 0.003, HEAD log 0.002, HEAD bucket 0.001.
