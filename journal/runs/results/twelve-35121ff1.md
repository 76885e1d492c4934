# Twelve 8-core nodes with 400 million layers: commit 35121ff1

[The entry](../../where-the-time-goes.md#a-fifth-of-the-full-size) has the method.

```
14:33:39  -30 s  15892 references/s, p99 ms: pin 120.3, add 106.0, publish 417.8, generator 6.1; reclaim p99 26.5 s; 0 misses; slowest pin 766 ms
14:33:49  -20 s  15943 references/s, p99 ms: pin 65.5, add 51.5, publish 1036.3, generator 3.7; reclaim p99 32.9 s; 0 misses; slowest pin 200 ms
14:33:59  -10 s  16098 references/s, p99 ms: pin 82.4, add 88.1, publish 364.5, generator 4.0; reclaim p99 27.1 s; 0 misses; slowest pin 643 ms
14:34:09    0 s  16009 references/s, p99 ms: pin 62.2, add 51.5, publish 471.0, generator 4.3; reclaim p99 21.5 s; 0 misses; slowest pin 164 ms
14:34:19   10 s  16003 references/s, p99 ms: pin 64.8, add 58.9, publish 374.8, generator 5.8; reclaim p99 16.9 s; 0 misses; slowest pin 225 ms
14:34:29   20 s  15889 references/s, p99 ms: pin 84.5, add 82.9, publish 370.7, generator 6.8; reclaim p99 14.2 s; 0 misses; slowest pin 223 ms
14:34:39   30 s  15982 references/s, p99 ms: pin 79.9, add 71.7, publish 436.2, generator 5.2; reclaim p99 16.2 s; 0 misses; slowest pin 844 ms
14:34:49   40 s  16036 references/s, p99 ms: pin 57.6, add 48.4, publish 1105.9, generator 3.5; reclaim p99 28.8 s; 0 misses; slowest pin 766 ms
14:34:59   50 s  15802 references/s, p99 ms: pin 67.6, add 62.7, publish 880.6, generator 4.2; reclaim p99 40.6 s; 0 misses; slowest pin 291 ms
```

### 16000 references a second: not held (pin p99 70 ms, add p99 63 ms)

15953 a second were served, with 0 misses and 0 violations. The load was 5.0 ms late at the p99. Reclamation's p99 was 24.8 s.

| Request | p50, ms | p99 | The limit | Which counts |
|---|--:|--:|--:|---|
| A pin, or an open's hold | 19.3 | 69.6 | 8 | commits 1, trips to the store 0 |
| An add | 18.8 | 63.5 | 8 | commits 1, trips to the store 0 |
| A publish, with its add and upload | 191.5 | 815.1 | 64 | commits 2, trips to the store 2 |
| A checkpoint, with those too | 191.5 | 815.1 | 64 | commits 2, trips to the store 2 |
| Its upload | 26.4 | 110.6 | 24 | commits 0, trips to the store 1 |
| Its last call | 139.3 | 741.4 | 32 | commits 1, trips to the store 1 |
| An open, until its hold is granted | 23.3 | 89.6 | 8 | commits 1, trips to the store 0 |
| An open, until its place is promised | 69.6 | 244.7 | 32 | commits 1, trips to the store 1 |
| A fork and its open | 84.5 | 292.9 | 32 | commits 1, trips to the store 1 |

| Who | Measure | Median | 90% | Most | For a reference (cores as µs) |
|---|---|--:|--:|--:|--:|
| 5 × load | cores computing | 3.4 | 3.6 | 3.6, on 21 | 1082 |
| 5 × load | cores stolen | 0.61 | 1.3 | 1.3, on 22 | 235 |
| 5 × load | cores waiting for the disk | 0 | 0 | 0, on 19 | 0.011 |
| 5 × load | cores idle | 3.9 | 4.2 | 4.2, on 20 | 1186 |
| 5 × load | disk busy, % | 0.014 | 0.02 | 0.02, on 19 | 0 |
| 5 × load | packets sent a second | 18094 | 18210 | 18210, on 18 | 5.7 |
| 5 × load | kB sent a second | 15980 | 16080 | 16080, on 21 | 5 |
| 12 × node | cores computing | 3.1 | 3.9 | 3.9, on 4 | 2367 |
| 12 × node | cores in Tidemark | 1.9 | 2.4 | 2.4, on 4 | 1425 |
| 12 × node | threads waiting for a core | 0.45 | 0.747 | 0.827, on 10 | 395 |
| 12 × node | cores stolen | 0.255 | 2.2 | 2.4, on 5 | 542 |
| 12 × node | cores waiting for the disk | 0.106 | 0.123 | 0.124, on 10 | 81.7 |
| 12 × node | cores idle | 3.8 | 4.6 | 4.6, on 1 | 2982 |
| 12 × node | disk busy, % | 23.9 | 28.5 | 29.5, on 6 | 0 |
| 12 × node | packets sent a second | 11776 | 15518 | 16944, on 9 | 9.2 |
| 12 × node | kB sent a second | 13143 | 16069 | 20418, on 4 | 9.8 |
| 6 × store | cores computing | 1.6 | 1.8 | 1.8, on 12 | 616 |
| 6 × store | cores in Tidemark | 0.692 | 0.801 | 0.801, on 13 | 276 |
| 6 × store | threads waiting for a core | 0.782 | 1.4 | 1.4, on 17 | 354 |
| 6 × store | cores stolen | 0.059 | 1 | 1, on 17 | 174 |
| 6 × store | cores waiting for the disk | 0 | 0 | 0, on 15 | 0.032 |
| 6 × store | cores idle | 1.6 | 2.3 | 2.3, on 14 | 688 |
| 6 × store | disk busy, % | 0.068 | 0.095 | 0.095, on 14 | 0 |
| 6 × store | packets sent a second | 8614 | 10040 | 10040, on 13 | 3.4 |
| 6 × store | kB sent a second | 13888 | 17382 | 17382, on 13 | 5.4 |

- An echo took 3.7 ms, and 54.0 ms at the p99.
- Calls that nodes answered for a reference, relayed ones twice, with their mean time there: Release 1.4 (14.3 ms), Pin 0.997 (13.5 ms), AddLayers 0.335 (12.5 ms), Publish 0.335 (162 ms), Witness 0.221 (76.7 ms), CloseSandbox 0.118 (57.2 ms), ConfirmSandbox 0.111 (38.6 ms), AnswerRollCall 0.054 (98.1 ms), DeleteSandbox 0.039 (57.2 ms), GetSandbox 0.039 (11.8 ms), LookUpSource 0.032 (10.4 ms), Heartbeat 0.027 (97.8 ms), ConfirmLosses 0.017 (11.2 ms), PinForLink 0.014 (11.5 ms), GetSnapshot 0.013 (30.7 ms), OpenNewSandbox 0.012 (41.8 ms), GetTopology 0.011 (0.029 ms), CheckKept 0.004 (362 ms), ReleaseLink 0.004 (56.3 ms), HearHosts 0.003 (0.207 ms), LookUpAge 0.003 (21.5 ms), ClearSnapshots 0.001 (54.6 ms), CompareLoads 0.001 (9.9 ms), DeleteDue 0.001 (132 ms), DeleteSnapshot 0.001 (56.9 ms), ListHosts 0.001 (9.8 ms), ReportUsage 0.001 (10.5 ms).
- Store requests for a reference: HEAD layer 1.2, GET layer 0.548, PUT layer 0.386, DELETE bucket 0.261, HEAD other 0.164, PUT log 0.066, HEAD log 0.063, PUT other 0.045, GET log 0.013, GET other 0.01, HEAD bucket 0.004, GET bucket 0.001.
