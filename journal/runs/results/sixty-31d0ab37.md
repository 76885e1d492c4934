# Sixty 8-core nodes with sixty shards: commit 31d0ab37

[The entry](../../where-the-time-goes.md#a-second-collapse) has the method. The load wrote no histograms, so these are the machines' counters alone.
A cell has the median machine, and then the highest with its number. Packets are in thousands a second, bytes in MB a second, and echoes in ms at the p50 and the p99.
Calls are those that all nodes answered in a second, with their mean time. The rare calls in the sixth column of the second table are probably totals from one node whose previous sample lacked them.

## Every 2 s, from 8 s before the load

```
load busy med/max               0.9/1.9@95    0.5/2.2@96    2.7/3.5@91    0.6/2.8@93    3.7/4.4@99    4.4/5.0@99    4.6/5.6@99    4.8/5.6@99    4.1/4.8@96    3.6/4.6@96
load echo                             2/98          2/58         7/506         2/651         8/110         12/58         14/67        14/251         14/90         12/91
load packets med/max            2.1/6.7@95    1.1/7.1@96 10.4/12.8@105    0.8/9.7@93 14.1/14.7@103  18.1/18.6@92  18.8/20.0@95  17.7/18.5@91 17.6/19.4@106 16.3/18.8@106
load stolen med/max            0.2/2.3@103   0.1/1.9@103    0.2/2.4@93   0.1/2.1@106    0.8/3.1@93    0.7/2.5@93   0.7/2.2@103   0.6/2.4@103   0.7/3.0@106   0.7/3.7@103
node busy med/max                1.3/2.0@0     1.0/1.7@0     2.9/4.6@8     1.0/1.5@8     3.3/4.6@8     3.4/4.5@8     3.3/4.6@8     3.4/4.3@8    3.4/4.4@29     3.4/4.5@2
node bytes med/max               6.3/8.9@2   5.6/10.0@20 75.0/114.3@59    3.7/9.8@47  19.3/32.1@12  21.1/36.9@51  21.4/40.4@59   21.6/44.0@6  22.3/43.3@49  20.9/45.2@59
node calls AddForwarded                                                                  0.5k 34ms
node calls AddLayers                                                                    37.5k 33ms    38.1k 39ms    38.4k 41ms    39.3k 36ms    39.0k 40ms    38.6k 45ms
node calls AnswerRollCall       4.5k 107ms    4.4k 104ms    4.2k 117ms    4.8k 106ms    3.6k 115ms    5.0k 115ms    3.9k 117ms    4.5k 118ms    4.4k 119ms    4.0k 123ms
node calls CloseSandbox                                                                 4.2k 128ms    8.0k 114ms    8.8k 135ms   12.1k 122ms   14.0k 127ms    8.7k 127ms
node calls ConfirmLosses                                                                 4.5k 22ms     4.4k 22ms     4.4k 26ms     5.2k 27ms     5.4k 34ms     5.2k 35ms
node calls ConfirmSandbox                                                               21.8k 65ms     6.5k 67ms     6.1k 68ms    11.3k 61ms    13.0k 65ms     9.6k 68ms
node calls DeleteSandbox                                                                0.9k 117ms    2.4k 115ms    2.1k 117ms    4.0k 121ms    4.6k 126ms    3.5k 123ms
node calls DeleteSnapshot                                                                             2.0k 115ms    4.1k 136ms    2.1k 157ms    1.0k 138ms    1.3k 135ms
node calls GetHold               25.5k 9ms    28.3k 12ms   296.8k 71ms    11.2k 37ms
node calls GetSandbox                                                                    1.0k 26ms     2.5k 29ms     2.3k 32ms     4.0k 37ms     4.6k 38ms     3.4k 40ms
node calls GetSnapshot                                                                   1.0k 55ms     1.0k 59ms     1.0k 61ms     1.0k 70ms     1.2k 76ms     1.1k 73ms
node calls GetTopology            7.0k 0ms      0.7k 0ms      1.8k 0ms      0.9k 0ms      1.7k 0ms      2.8k 0ms      3.6k 0ms      1.2k 0ms      1.0k 0ms      3.0k 0ms
node calls Heartbeat            2.7k 106ms    2.3k 106ms    1.6k 116ms    2.0k 105ms    2.5k 115ms    2.6k 114ms    1.8k 115ms    1.8k 117ms    2.3k 119ms    2.6k 123ms
node calls LookUpAge                                                                     0.5k 38ms     0.5k 42ms     0.5k 43ms     0.5k 47ms     0.6k 54ms     0.5k 53ms
node calls LookUpHold                                                                    0.5k 17ms     1.4k 21ms     1.5k 21ms     0.3k 29ms                   0.8k 30ms
node calls LookUpSource                                                                  1.1k 19ms     2.1k 20ms     2.0k 23ms     3.1k 24ms     3.3k 25ms     2.8k 30ms
node calls OpenNewSandbox                                                                0.5k 82ms     1.5k 99ms    1.3k 110ms    2.5k 103ms    2.8k 109ms    2.2k 121ms
node calls Pin                                                                         114.6k 31ms   116.3k 31ms   115.6k 34ms   116.2k 39ms   116.3k 42ms   115.4k 45ms
node calls PinForLink                                                                    0.3k 25ms     1.5k 23ms     1.8k 28ms     1.3k 26ms     1.3k 26ms     1.2k 28ms
node calls Publish                                                                     15.3k 470ms   35.5k 999ms  53.3k 1242ms   37.8k 586ms   42.2k 511ms   28.1k 445ms
node calls Release                                                                      11.2k 32ms    50.6k 33ms    94.1k 40ms   126.4k 42ms   148.6k 47ms   146.9k 47ms
node calls Witness                                                                     14.5k 164ms   19.4k 330ms   19.8k 438ms   16.3k 160ms   18.1k 163ms   17.2k 131ms
node echo                             2/23          2/21         8/173          2/24         11/97         13/68         14/79        15/163        16/103        15/151
node idle med/max               6.5/7.0@26    6.8/7.3@53    4.3/5.5@10     6.9/7.4@1     3.7/4.8@6    3.6/5.1@10    3.5/5.1@10    3.6/4.8@10    3.4/4.7@42    3.6/5.0@28
node packets med/max             3.2/4.2@0     2.7/3.8@0  13.3/17.2@59     2.0/3.3@0   16.5/23.8@5   17.3/26.2@5  18.3/24.8@55   18.3/23.3@2  18.8/24.3@47  18.3/24.4@55
node running med/max             0.6/1.2@0     0.5/1.1@0     1.7/3.0@8     0.5/0.9@0     1.8/2.9@8     1.8/3.0@8     1.8/3.0@8     1.9/2.8@0    1.9/3.2@29    1.9/2.9@20
node stolen med/max             0.2/4.5@11    0.2/4.5@11    0.4/4.7@11    0.2/4.3@11    0.8/4.9@11    1.0/4.7@11    0.8/4.7@11    0.8/4.7@11    0.8/5.2@11    0.7/5.7@11
store busy med/max              0.3/0.5@86    0.3/0.4@77    0.2/0.5@65    0.3/0.5@64    1.9/2.2@62    2.0/2.6@60    2.1/2.6@62    2.0/2.6@63    2.0/2.6@61    2.1/2.6@60
store bytes med/max             0.4/4.0@62    0.2/3.4@76    0.1/3.6@65    0.1/1.2@61    2.2/8.5@70  11.4/36.6@84  15.9/41.8@61  16.0/34.1@84  18.4/39.8@61  17.4/40.0@84
store echo                            2/38          2/29          5/95          2/30         8/250         9/154         10/71         10/88         11/92        10/240
store packets med/max           0.3/0.4@60    0.2/0.4@60    0.2/0.4@60    0.3/0.5@60   8.5/19.7@61   8.8/26.7@60   9.6/19.8@61   9.3/17.4@61   9.1/21.3@61  10.2/23.7@61
store stolen med/max            0.1/0.7@86    0.1/0.6@77    0.0/1.2@64    0.0/1.4@64    0.2/2.5@64    0.2/2.1@64    0.3/2.1@77    0.3/1.9@77    0.3/1.9@77    0.3/2.3@86
store store DELETE bucket                                                                     0.4k          1.5k          3.9k          5.1k          6.3k          6.1k
store store GET layer                                                                         1.4k         35.6k         50.1k         50.9k         59.0k         53.7k
store store GET log                   0.9k                                                   10.1k          6.1k          4.0k          4.4k          4.4k         14.4k
store store GET other                 3.3k          3.3k          3.2k          3.4k          4.0k          3.4k          3.1k          3.1k          3.1k          3.2k
store store HEAD layer                                                                       98.0k        104.1k        106.3k        103.6k         98.5k        102.5k
store store HEAD log                                                                          1.4k          1.5k          1.5k          1.4k          1.3k          1.6k
store store HEAD other                                                                       33.3k         37.0k         42.8k         34.1k         36.2k         39.1k
store store PUT layer                                                                        30.8k         34.3k         30.9k         31.1k         30.7k         29.7k
store store PUT log                                                                           2.4k          3.1k          2.5k          2.6k          2.5k          2.4k
store store PUT other                                                           0.7k          3.0k          1.9k          2.4k          1.7k          1.9k          2.3k
```

## Every 2 s, from its eighth second

```
load busy med/max               4.1/4.8@96    3.6/4.6@96    3.7/4.2@96    3.8/4.8@99    4.0/4.7@99   3.8/4.3@111    3.7/4.8@96    3.8/5.1@99    4.2/4.9@99    4.4/5.2@96
load echo                            14/90         12/91         14/86         15/80         15/87        15/100        19/179        28/590        30/214        41/274
load packets med/max         17.6/19.4@106 16.3/18.8@106 17.2/19.2@108  17.8/19.4@92  17.4/18.0@88  17.3/18.1@93 18.5/20.1@103 22.6/26.2@103  22.6/23.8@95  25.0/26.4@98
load stolen med/max            0.7/3.0@106   0.7/3.7@103   1.0/3.3@103   1.0/3.4@103   0.9/3.6@103   0.7/3.8@103   0.8/4.0@103   0.7/4.3@103   0.7/4.0@103   0.5/3.5@103
node busy med/max               3.4/4.4@29     3.4/4.5@2    3.3/4.3@15    3.3/4.0@13     3.3/4.2@8    3.3/4.4@59     3.4/4.5@6     3.7/5.3@8    4.0/5.7@12     4.1/5.8@2
node bytes med/max            22.3/43.3@49  20.9/45.2@59  20.8/43.6@15   21.0/34.4@0   20.6/39.4@0   20.9/39.1@0  21.5/31.8@59   23.0/40.8@6  22.6/32.6@12  23.7/32.6@49
node calls AddLayers            39.0k 40ms    38.6k 45ms    41.3k 75ms    38.8k 38ms    36.6k 47ms    45.1k 53ms   41.9k 112ms    57.4k 99ms    95.7k 97ms  109.6k 117ms
node calls AnswerRollCall       4.4k 119ms    4.0k 123ms    4.7k 125ms    3.8k 127ms    4.7k 133ms    4.3k 118ms    4.3k 135ms    4.3k 145ms    5.8k 144ms    4.5k 165ms
node calls CloseSandbox        14.0k 127ms    8.7k 127ms    7.3k 146ms    6.0k 132ms    3.4k 142ms    3.9k 170ms    1.9k 206ms    1.7k 341ms    2.1k 225ms    0.4k 571ms
node calls CompareLoads                                                                                5.7k 42ms
node calls ConfirmLosses         5.4k 34ms     5.2k 35ms     4.6k 34ms     4.7k 29ms     4.7k 43ms     5.9k 43ms     5.3k 65ms     6.3k 95ms     6.6k 98ms    6.6k 117ms
node calls ConfirmSandbox       13.0k 65ms     9.6k 68ms     7.1k 81ms     8.2k 69ms     7.4k 78ms    8.5k 102ms    5.3k 114ms    5.0k 170ms    7.2k 178ms    4.9k 303ms
node calls CountShards                                                                                1.1k 176ms
node calls DeleteSandbox        4.6k 126ms    3.5k 123ms    2.4k 150ms    2.4k 131ms    1.3k 146ms    1.5k 161ms    0.7k 194ms    0.6k 291ms    0.7k 256ms
node calls DeleteSnapshot       1.0k 138ms    1.3k 135ms    3.7k 152ms    4.6k 132ms    3.7k 145ms    4.7k 184ms    4.3k 234ms    4.7k 351ms    5.4k 478ms    3.9k 690ms
node calls GetHold                                                                                     6.4k 16ms                                9.0k 165ms
node calls GetSandbox            4.6k 38ms     3.4k 40ms     2.4k 42ms     2.3k 35ms     1.2k 41ms     1.4k 41ms     0.7k 68ms     0.6k 95ms     0.7k 66ms
node calls GetSnapshot           1.2k 76ms     1.1k 73ms     1.0k 87ms     0.9k 73ms     0.8k 82ms     8.3k 20ms    0.7k 143ms    0.7k 202ms     5.3k 43ms    0.7k 326ms
node calls GetTopology            1.0k 0ms      3.0k 0ms      5.1k 0ms      3.9k 0ms      4.0k 0ms      8.2k 0ms      9.8k 0ms     12.5k 0ms     10.7k 0ms      9.4k 0ms
node calls HearHosts                                                                                    8.4k 0ms
node calls Heartbeat            2.3k 119ms    2.6k 123ms    2.3k 124ms    1.7k 128ms    2.0k 132ms    12.6k 98ms    2.5k 135ms    1.9k 145ms    2.8k 152ms    2.2k 161ms
node calls ListHosts                                                                                  11.9k 36ms                                0.6k 233ms
node calls ListShardSnapshot                                                                           0.4k 40ms
node calls LookUpAge             0.6k 54ms     0.5k 53ms     0.5k 64ms     0.4k 50ms     0.4k 56ms     0.6k 60ms    0.4k 129ms    0.3k 143ms    0.5k 205ms    0.3k 248ms
node calls LookUpHold                          0.8k 30ms     1.8k 33ms     1.6k 25ms     1.8k 30ms     2.3k 34ms     2.8k 71ms     3.3k 80ms     5.9k 93ms    8.8k 100ms
node calls LookUpSource          3.3k 25ms     2.8k 30ms     2.7k 45ms     3.4k 23ms     3.8k 29ms     4.1k 31ms     4.1k 67ms     3.8k 66ms     4.7k 78ms    5.4k 137ms
node calls OpenNewSandbox       2.8k 109ms    2.2k 121ms    1.8k 166ms     2.6k 88ms    3.4k 103ms    3.9k 125ms    2.9k 192ms    2.8k 322ms    3.8k 328ms    3.7k 474ms
node calls Pin                 116.3k 42ms   115.4k 45ms   118.7k 49ms   116.1k 37ms   110.7k 46ms   141.2k 48ms   118.2k 84ms  119.7k 142ms  146.0k 120ms  131.8k 196ms
node calls PinForLink            1.3k 26ms     1.2k 28ms     1.5k 33ms     1.9k 25ms     1.9k 29ms     2.3k 44ms     1.5k 53ms     1.4k 82ms     1.6k 85ms    1.1k 157ms
node calls PlaceSandbox                                                                               0.3k 165ms
node calls Publish             42.2k 511ms   28.1k 445ms   33.2k 858ms   38.4k 782ms   39.5k 919ms  46.5k 1088ms  43.5k 1309ms   72.8k 951ms  135.5k 565ms  157.1k 450ms
node calls ReadRetention                                                                              0.5k 283ms
node calls RegisterHost                                                                              12.1k 964ms
node calls Release             148.6k 47ms   146.9k 47ms   144.6k 50ms   146.6k 46ms   129.7k 55ms   151.9k 61ms   117.2k 79ms  155.1k 161ms  134.2k 143ms  113.0k 235ms
node calls ReportUsage                                                                                 3.5k 40ms
node calls TakeTicket                                                                                10.0k 387ms
node calls Witness             18.1k 163ms   17.2k 131ms   20.9k 249ms   18.9k 183ms   25.9k 328ms   36.4k 415ms   35.9k 635ms   42.1k 840ms  54.7k 1074ms  58.6k 1284ms
node echo                           16/103        15/151        17/137         16/87        20/117        23/145        28/136        40/254        42/272        56/436
node idle med/max               3.4/4.7@42    3.6/5.0@28    3.7/5.1@42    3.7/5.1@10    3.4/5.0@25    3.5/5.0@10    3.6/4.9@35    3.4/5.0@35    3.3/4.7@53    3.0/4.3@53
node packets med/max          18.8/24.3@47  18.3/24.4@55   18.1/28.4@5   18.5/27.8@5  19.9/26.8@27   21.6/27.8@6   24.0/31.1@9  27.8/35.0@26  31.6/39.3@26  35.2/43.7@26
node running med/max            1.9/3.2@29    1.9/2.9@20    1.9/2.8@15     1.9/2.7@0     1.9/2.9@0     1.9/3.0@0     2.1/3.1@6     2.4/3.5@8    2.5/4.1@12     2.7/4.1@2
node stolen med/max             0.8/5.2@11    0.7/5.7@11    0.7/5.1@11    0.8/5.2@11    0.9/4.6@11    0.6/4.9@11    0.6/5.1@11    0.5/5.2@11    0.4/4.8@11    0.4/4.9@11
store busy med/max              2.0/2.6@61    2.1/2.6@60    2.1/2.8@61    2.2/2.8@61    2.2/3.0@61    2.2/3.3@61    2.3/3.4@61    2.4/3.3@69    2.6/3.6@77    2.6/3.6@65
store bytes med/max           18.4/39.8@61  17.4/40.0@84  14.6/30.8@84  16.7/35.6@61  14.2/34.2@84  11.3/28.9@84  11.0/29.9@84  10.4/51.3@84  10.6/43.2@84  11.8/50.1@84
store echo                           11/92        10/240        11/291         10/94        13/140        16/387        19/573        29/416        32/406        43/449
store packets med/max          9.1/21.3@61  10.2/23.7@61  10.0/27.8@61  10.2/28.5@61  11.2/29.4@61  12.4/33.9@61  11.8/38.0@61  13.2/41.0@81  20.9/52.4@77  24.4/51.7@65
store stolen med/max            0.3/1.9@77    0.3/2.3@86    0.2/1.7@77    0.3/1.8@86    0.2/1.5@86    0.2/1.5@77    0.2/1.4@77    0.1/1.2@80    0.2/1.2@84    0.2/1.2@84
store store DELETE bucket             6.3k          6.1k          6.8k          7.3k          7.0k          6.0k          7.3k          6.2k          5.5k          4.6k
store store GET bucket                                                                                      0.4k          0.4k          0.3k          0.4k
store store GET layer                59.0k         53.7k         46.5k         51.2k         41.0k         28.8k         30.3k         31.4k         28.9k         31.8k
store store GET log                   4.4k         14.4k          7.9k          6.6k          8.8k         11.0k          9.1k          9.3k          8.1k          8.3k
store store GET other                 3.1k          3.2k          3.2k          3.2k          3.4k          4.1k          5.4k          4.7k          3.6k          3.3k
store store HEAD bucket                                                                       0.3k          0.7k          0.7k          0.6k          0.7k          0.5k
store store HEAD layer               98.5k        102.5k        106.2k        115.9k        165.5k        226.1k        271.3k        366.5k        445.0k        468.0k
store store HEAD log                  1.3k          1.6k          1.5k          1.4k          1.3k          1.2k          1.2k          1.1k          1.0k          1.0k
store store HEAD other               36.2k         39.1k         49.5k         48.0k         44.4k         47.5k         37.9k         36.0k         35.7k         33.8k
store store PUT layer                30.7k         29.7k         32.0k         32.9k         30.5k         29.6k         29.3k         28.8k         23.1k         21.2k
store store PUT log                   2.5k          2.4k          2.8k          2.8k          2.6k          2.5k          2.2k          2.4k          1.8k          2.1k
store store PUT other                 1.9k          2.3k          2.8k          2.6k          2.9k          4.5k          5.5k          3.5k          3.5k          3.3k
```

## Every 15 s, from its tenth second

```
load busy med/max               3.8/4.5@99    4.4/5.3@99    4.5/5.8@99    5.0/5.9@99    5.3/6.2@99    5.3/6.4@99
load echo                           17/129        38/365        33/281        36/586        34/180        35/204
load packets med/max         18.4/19.3@103 24.0/24.2@102 22.0/22.5@107 22.5/22.9@100 22.7/23.3@110  23.0/23.4@88
load stolen med/max            1.0/3.7@103   0.5/3.6@103   0.3/3.8@103   0.3/3.6@103   0.2/1.8@103   0.2/2.2@106
node busy med/max               3.4/4.3@15    4.2/5.5@20    4.1/5.2@49    4.3/5.2@20    4.2/5.1@20     4.2/5.1@2
node bytes med/max            21.4/33.9@59  23.7/32.4@49  22.1/32.9@49  24.3/33.4@49  23.7/35.1@31   22.9/31.9@2
node calls AddLayers            43.0k 72ms  102.6k 123ms   86.3k 165ms  101.6k 262ms  116.0k 246ms   97.4k 206ms
node calls AnswerRollCall       4.1k 133ms    4.4k 165ms    4.4k 160ms    4.4k 168ms    4.1k 161ms    5.2k 162ms
node calls CloseSandbox         4.1k 157ms    0.7k 626ms    1.1k 979ms   3.8k 1722ms   3.3k 1351ms   1.4k 1386ms
node calls CompareLoads                                                    0.9k 46ms
node calls ConfirmLosses         5.1k 57ms    6.3k 109ms     4.0k 94ms    5.4k 126ms     5.1k 92ms    4.6k 109ms
node calls ConfirmSandbox        6.7k 95ms    5.9k 487ms   8.4k 1084ms   8.0k 1170ms    5.5k 811ms    5.7k 879ms
node calls DeleteSandbox        1.5k 152ms
node calls DeleteSnapshot       3.8k 213ms   4.8k 1048ms   9.1k 1685ms  12.9k 1644ms   10.7k 985ms   5.4k 1276ms
node calls GetHold                             1.4k 93ms    1.2k 380ms     1.2k 84ms     0.7k 69ms    3.3k 165ms
node calls GetSandbox            1.5k 46ms
node calls GetSnapshot          0.8k 111ms    1.3k 167ms    1.2k 230ms    1.9k 141ms    0.9k 226ms    0.8k 342ms
node calls GetTopology            6.3k 0ms      8.6k 0ms      8.8k 0ms      9.3k 0ms      6.6k 0ms     11.4k 0ms
node calls HearHosts                                                        2.1k 0ms
node calls Heartbeat            2.1k 132ms    2.3k 165ms    2.2k 162ms    3.6k 140ms    2.1k 160ms    2.6k 162ms
node calls ListHosts                                                       1.9k 41ms                   0.5k 12ms
node calls LookUpAge             0.4k 84ms    0.4k 198ms    0.4k 236ms    0.5k 182ms    0.4k 151ms    0.4k 313ms
node calls LookUpHold            2.2k 58ms    7.0k 102ms    3.8k 124ms    6.1k 102ms     8.3k 81ms    4.3k 205ms
node calls LookUpSource          3.5k 45ms    5.7k 111ms    9.1k 130ms   12.8k 172ms     8.8k 77ms    8.6k 189ms
node calls OpenNewSandbox       2.7k 173ms    4.2k 682ms    9.6k 840ms   12.1k 718ms    9.5k 348ms    8.2k 580ms
node calls Pin                 112.5k 70ms  123.9k 185ms  125.3k 215ms  142.0k 231ms  132.2k 141ms  137.8k 218ms
node calls PinForLink            1.5k 42ms    1.2k 354ms    1.8k 841ms    2.0k 370ms    1.7k 156ms    1.0k 370ms
node calls Publish             45.7k 881ms  130.6k 594ms   80.3k 948ms   93.2k 838ms  116.6k 698ms   87.3k 866ms
node calls RegisterHost                                                   1.6k 964ms
node calls Release             133.3k 77ms  131.3k 291ms  117.3k 378ms  128.8k 333ms  127.9k 350ms  146.8k 513ms
node calls ReportUsage                                                     0.7k 56ms
node calls TakeTicket                                                     1.3k 387ms
node calls Witness             28.1k 552ms  85.1k 1552ms 187.2k 1753ms 177.6k 2008ms  93.8k 3442ms 168.6k 1836ms
node echo                           23/161        53/451        50/387       54/1630        49/416        54/643
node idle med/max               3.6/4.9@10    2.9/4.3@10    3.2/4.6@10    3.2/4.2@10    3.3/6.9@33    3.2/7.7@33
node packets med/max           21.9/25.7@7  34.7/44.5@26  33.5/39.8@49   34.2/41.7@2  33.4/41.2@50   35.1/43.5@2
node running med/max            2.0/2.8@15     2.8/3.7@8    2.6/3.6@49    2.8/3.5@20    2.7/3.5@12     2.7/3.5@2
node stolen med/max             0.7/5.1@11    0.4/5.4@47    0.4/5.1@11    0.3/5.2@11    0.3/4.9@11    0.3/5.0@11
store busy med/max              2.2/3.0@61    2.8/3.4@65    2.7/3.6@62    2.6/3.6@62    2.5/3.6@62    2.6/3.6@62
store bytes med/max           13.9/35.9@84  13.6/48.0@84  14.3/34.1@84  12.4/36.1@84  12.8/34.3@84  12.8/30.6@84
store echo                          16/350        40/750       32/1081        34/795        34/473        34/815
store packets med/max         11.3/31.7@61  25.1/39.7@65  18.1/44.1@62  19.5/43.6@62  20.7/42.4@61  19.0/46.0@61
store stolen med/max            0.3/1.4@77    0.2/1.2@84    0.1/1.5@84    0.2/1.5@78    0.2/1.9@78    0.1/1.9@64
store store DELETE bucket             6.6k          4.5k          4.3k          6.2k          5.9k          5.3k
store store GET bucket                              0.6k          0.4k                        0.8k          1.3k
store store GET layer                39.6k         34.4k         33.9k         33.6k         33.4k         32.8k
store store GET log                   9.5k          8.6k          2.2k          7.4k         12.9k          6.4k
store store GET other                 3.9k          4.4k          8.5k          9.2k          7.0k          7.7k
store store HEAD bucket               0.4k          0.7k          1.4k          1.2k          1.8k          2.0k
store store HEAD layer              209.6k        473.4k        393.8k        401.0k        375.0k        413.9k
store store HEAD log                  1.3k          1.0k          0.5k          0.9k          1.2k          0.9k
store store HEAD other               42.9k         41.2k         25.8k         30.3k         49.8k         36.6k
store store PUT layer                30.0k         19.5k         12.9k         13.9k         14.5k         11.2k
store store PUT log                   2.5k          1.8k          0.4k          0.7k          1.6k          1.0k
store store PUT other                 3.5k          5.9k         11.4k         13.3k         11.5k         12.8k
```
