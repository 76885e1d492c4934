# Raw results of `make bench-vm`

[vm-benchmark.md](../vm.md) explains them. All but the uploads at the end are from commit c9eb123, on 2027-01-05, on a virtual machine with 32 AMD EPYC cores and Linux 6.18 that ran nothing else.
Each line has a measure, its median, its range, and the value of each round. A bar separates one run from the next. No round was left out.

There were six runs, with the seeds 1000 to 6000. In each, several copies of `bin/benchvm` ran side by side. Each copy had its own cores for the host (`-first-core`), and `taskset` gave it others for its cluster and store.

| Runs | Scenarios | Rounds in a run | Cores for the cluster and store | Encryption |
|---|---|--:|---|---|
| 1 to 5 | `resume`, twice | 5 | 2 each | On in one copy and off in the other, swapping cores after each run |
| 1 to 5 | `crowd` | 4 | 4 | On in runs 1, 3 and 5 |
| 1 to 5 | `disk evict pause` | 6 | 2, shared with the next row | On in runs 1, 3 and 5 |
| 1 to 5 | `others requests` | 3 | | On |
| 6 | `forks`, twice | 5 | 2 each | On |
| 6 | `-checkpoints 1000 age` | 10 | 4 | On |

The physical machine had other tenants. The cores waited for it for 340, 74, 1, 2, 9 and 5 s in all, so the first two runs are the noisiest.

## With encryption, which is the default

```
first answer, floor s: 0.156 (0.118 to 0.232): 0.232 0.209 0.178 0.156 0.142 | 0.156 0.152 0.138 0.144 0.151 | 0.118 0.189 0.139 0.123 0.171 | 0.142 0.191 0.16 0.173 0.147 | 0.181 0.139 0.195 0.175 0.187
first answer, cold s: 0.344 (0.241 to 1.34): 0.331 0.447 0.62 0.34 0.341 | 0.308 0.333 1.34 0.525 0.457 | 0.241 0.286 0.298 0.346 0.294 | 0.3 0.333 0.557 0.399 0.253 | 0.519 0.454 0.512 0.344 0.356
first answer, above the floor s: 0.184 (0.097 to 1.2): 0.099 0.238 0.442 0.184 0.199 | 0.152 0.181 1.2 0.381 0.306 | 0.123 0.097 0.159 0.223 0.123 | 0.158 0.142 0.397 0.226 0.106 | 0.338 0.315 0.317 0.169 0.169
seen command, floor s: 1.81 (1.3 to 3.19): 3.19 2.34 2.14 1.35 1.4 | 1.97 2.54 1.37 2.1 1.82 | 1.49 2.09 2.08 1.3 1.5 | 1.67 2.07 1.7 2.14 1.57 | 1.7 1.81 1.86 1.58 1.48
seen command, cold s: 2.06 (1.54 to 3.08): 2.11 2.83 3.08 1.54 1.73 | 2.2 2.55 3.03 2.68 1.88 | 1.99 1.86 1.81 1.67 1.65 | 1.93 2.1 2.25 2.06 1.76 | 2.51 2.03 2.44 1.82 2.27
seen command, above the floor s: 0.24 (-1.08 to 1.66): -1.08 0.49 0.94 0.19 0.33 | 0.23 0.01 1.66 0.58 0.06 | 0.5 -0.23 -0.27 0.37 0.15 | 0.26 0.03 0.55 -0.08 0.19 | 0.81 0.22 0.58 0.24 0.79
new command, floor s: 2 (1.57 to 2.95): 2.46 2.76 2.64 2.95 2 | 2 2.34 1.84 2.81 1.6 | 1.71 1.83 1.63 1.73 1.77 | 2.44 2.06 2.11 1.98 1.57 | 2.31 1.97 2.08 2.21 1.88
new command, cold s: 2.68 (2.16 to 4.09): 3.52 3.67 4.09 3.58 3.06 | 2.64 3.27 3.1 3.2 2.61 | 2.41 2.74 2.5 2.46 2.16 | 2.61 2.77 2.68 2.43 2.53 | 2.76 2.53 2.45 2.38 2.77
new command, above the floor s: 0.71 (0.17 to 1.45): 1.06 0.91 1.45 0.63 1.06 | 0.64 0.93 1.26 0.39 1.01 | 0.7 0.91 0.87 0.73 0.39 | 0.17 0.71 0.57 0.45 0.96 | 0.45 0.56 0.37 0.17 0.89
disk command, floor s: 7.04 (5.68 to 14.5): 10 10.9 10.3 8.51 7.94 | 7.56 6.67 14.5 7.47 6.48 | 6.36 6.23 9.97 6.46 6.89 | 7.45 6.53 7.36 6.15 6.87 | 7.04 6.52 10.6 5.68 6.15
disk command, cold s: 9.1 (8.16 to 12.9): 12.9 11.5 12.8 11.9 10.4 | 12.1 9.4 11.3 10.3 8.38 | 9.13 9.03 8.16 9.03 8.16 | 8.37 8.62 8.56 8.47 8.99 | 9.15 8.78 9.6 8.7 9.1
disk command, above the floor s: 2.32 (-3.2 to 4.54): 2.9 0.6 2.5 3.39 2.46 | 4.54 2.73 -3.2 2.83 1.9 | 2.77 2.8 -1.81 2.57 1.27 | 0.92 2.09 1.2 2.32 2.12 | 2.11 2.26 -1 3.02 2.95
crowd's first answer, floor s: 0.474 (0.365 to 0.759): 0.759 0.537 0.572 0.508 | 0.654 0.42 0.44 0.365 | 0.597 0.408 0.412 0.407
crowd's first answer, cold s: 1.64 (1.43 to 1.87): 1.65 1.87 1.43 1.68 | 1.56 1.57 1.76 1.52 | 1.63 1.77 1.53 1.65
crowd's first answer, above the floor s: 1.15 (0.858 to 1.36): 0.891 1.33 0.858 1.17 | 0.906 1.15 1.32 1.16 | 1.03 1.36 1.12 1.24
crowd's new command, floor s: 8.4 (7.16 to 13.1): 12.2 12.9 13.1 7.73 | 8.76 8.24 8.49 7.16 | 8.4 8.4 8.25 7.68
crowd's new command, ratio: 1.58 (1.03 to 1.98): 1.51 1.3 1.03 1.98 | 1.36 1.56 1.6 1.74 | 1.79 1.55 1.65 1.78
crowd's agent, processor s: 19 (16.4 to 28.6): 28.6 22.2 18.1 20.6 | 16.4 16.8 18.6 17.4 | 22.1 19.4 19.3 18.4
crowd's checkpoints, longest pause ms: 123 (121 to 146): 146 | 123 | 121
agent's peak, anonymous MiB: 639 (633 to 644): 633 | 644 | 639
agent's peak, with mapped files MiB: 825 (825 to 835): 825 | 835 | 825
usual command s: 1.21 (0.963 to 1.96): 1.7 1.78 1.96 1.67 1.27 1.52 | 1.18 1.16 1.23 1.4 0.986 0.963 | 1.1 1 1.07 1.07 0.985 1.28
after eviction, ratio: 1.17 (0.873 to 1.37): 1.37 1.2 1.16 1.19 1.02 1.03 | 1.33 1.19 1.13 0.873 1.12 1.13 | 1.14 1.25 1.27 1.35 1.34 1.06
disk read 1024 KiB, floor MiB/s: 1338 (785 to 1562): 785 1192 1169 1136 1257 1393 | 907 1308 1404 1331 1562 1463 | 1068 1344 1486 1346 1400 1490
disk read 1024 KiB, percent: 104 (83.3 to 151): 151 103 105 115 119 88.7 | 111 112 83.3 108 86.5 92.9 | 120 104 93.7 96.1 97.1 88.3
disk read 4 KiB, floor MiB/s: 13 (11.3 to 16.8): 13 12.3 11.8 13.3 12.3 11.3 | 16.4 15.5 13.9 16.8 14.8 13 | 13.7 13.1 12.6 12.8 12.2 12.4
disk read 4 KiB, percent: 94.3 (79.4 to 132): 93.5 99.2 101 93.5 104 132 | 89 84.6 105 91.7 100 95.1 | 88.7 93.4 91.8 79.4 96.4 107
disk write 1024 KiB, floor MiB/s: 1614 (185 to 2082): 185 1347 1549 1290 1481 691 | 1021 1902 2082 1955 1845 1649 | 1008 1578 1991 1660 1915 1777
disk write 1024 KiB, percent: 54.5 (28.3 to 109): 109 53.2 57 50.3 39.4 104 | 60.5 28.3 51.6 55.4 61.2 52.9 | 53.6 64.7 46.9 56.8 49.5 59.6
disk write 4 KiB, floor MiB/s: 10.8 (7.6 to 12.5): 8.81 8.67 7.71 10.3 11.9 7.6 | 11.5 10.2 10.7 12.2 8.68 11.5 | 12.5 12 12 11.8 11 10.5
disk write 4 KiB, percent: 73 (58.3 to 97.8): 77.3 58.3 97.8 79.9 64.4 88.6 | 70.5 81.3 72.6 61.7 91.9 69.2 | 68 60.4 68.7 73.5 74.9 74.9
10 MiB, pause ms: 6.32 (4.42 to 13.9): 5.94 13.9 6.5 6.58 8.87 6.59 | 4.71 6.7 4.42 6.14 4.56 7.03 | 4.85 6.89 6.79 4.75 5.94 4.92
10 MiB, until durable s: 0.334 (0.235 to 1.58): 0.362 0.506 0.484 0.249 0.305 0.363 | 0.333 1.58 0.421 0.264 0.424 0.237 | 0.235 0.608 0.289 0.24 0.334 0.239
10 MiB, stop and push ms: 1016 (639 to 6527): 763 6527 1446 1160 1036 1211 | 639 2386 996 709 760 805 | 2018 1154 743 2568 981 761
100 MiB, pause ms: 24.8 (16.5 to 40.1): 25.8 24.5 25.7 24.9 18.2 18.4 | 17.9 19.2 16.5 21.2 21.3 27.1 | 40.1 30.9 24.6 24.9 28.4 26.1
100 MiB, until durable s: 1.14 (0.91 to 2.13): 1.53 1.86 1.33 1.15 2.13 0.962 | 1.44 0.939 0.91 1.1 0.928 1.13 | 1.54 1.07 1.88 1.34 1.08 1.05
100 MiB, stop and push ms: 1662 (1264 to 4297): 2785 2545 1859 1805 1535 1390 | 1820 3276 1789 1282 1348 1331 | 2272 4297 1331 1326 1264 1340
mean requests, with merges: 2.36 (2.23 to 2.41): 2.41 | 2.23 | 2.4 | 2.24 | 2.36
one fork, fetched MiB: 306 (306 to 307): 306 306 306 306 306 307 307 307 307 307
50 forks, ratio: 1 (1 to 1): 1 1 1 1 1 1 1 1 1 1
agent, pause ms: 7.83 (6.66 to 13.5): 8.77 8.33 8.94 | 7.83 13.5 7.49 | 7.43 11.1 7.28 | 7.53 6.81 6.66 | 10.7 7.15 10.3
push, save s: 0.757 (0.653 to 1.27): 0.691 0.847 1.27 | 0.757 0.799 0.907 | 0.707 0.822 0.653 | 0.755 0.656 0.656 | 0.811 0.98 0.745
push, first answer s: 1.69 (1.34 to 3.09): 2.18 1.63 2.18 | 1.76 1.34 2.18 | 1.58 1.41 1.69 | 1.51 1.34 3.09 | 1.49 1.71 2.79
push, seen command s: 3.21 (2.7 to 4.89): 4.37 3.15 3.59 | 3.64 3.25 4.22 | 3 3 2.97 | 3.09 2.7 4.89 | 2.93 3.21 4.35
restic, save s: 3.28 (2.75 to 5.62): 5.62 5.31 3.65 | 3.28 2.75 3.41 | 3.22 3.08 3.01 | 3.37 3.41 3 | 3.28 3.46 3.17
restic, first answer s: 4.11 (3.55 to 5.49): 4.74 4.96 4.07 | 3.92 3.55 3.99 | 3.92 3.77 3.7 | 4.16 4.11 5.12 | 4.59 5.49 5.41
restic, seen command s: 5.86 (4.95 to 7.13): 7.02 6.65 5.82 | 5.88 4.95 5.82 | 5.84 5.26 5.08 | 5.86 5.53 6.95 | 6.09 7.13 7.01
zstd, save s: 7.9 (7.36 to 10.4): 8.76 10.4 8.86 | 8.14 8.29 7.68 | 7.81 9.32 7.84 | 7.62 8.84 7.62 | 7.36 7.9 7.89
zstd, first answer s: 6.7 (4.82 to 11.3): 11.3 10.2 7.45 | 5.52 7.15 6.97 | 4.88 7.48 5.44 | 5.08 6.7 5.39 | 4.82 8.41 5.31
zstd, seen command s: 8.1 (6.16 to 13.6): 13.6 12.1 9.05 | 7.26 9.21 8.97 | 6.42 8.82 6.54 | 6.52 8.1 7.3 | 6.16 9.78 6.99
aged, depth: 21 (9 to 24): 20 23 23 9 19 9 24 23 10 22
aged, own layers MiB: 190 (86.8 to 244): 86.8 178 195 164 235 176 242 210 186 244
aged, own layers stored over readable: 1.27 (1.03 to 1.42): 1.23 1.42 1.3 1.04 1.36 1.03 1.39 1.18 1.04 1.34
aged, working set KiB: 29.5 (26.4 to 36.7): 27 29.8 31.6 35 36.7 29.1 27.8 30.7 26.4 26.8
aged, uploaded MiB for a checkpoint: 3.09 (3.09 to 3.09): 3.09
aged, first answer s: 0.32 (0.24 to 0.388): 0.388 0.33 0.24 0.356 0.314 0.325 0.342 0.282 0.298 0.246
aged, first answer over the first's: 1.08 (0.858 to 1.57): 1.37 1.06 0.987 1.57 1.05 1.1 1.38 1.12 1 0.858
aged, new command over the first's: 1.1 (1.05 to 1.22): 1.22 1.1 1.22 1.09 1.05 1.2 1.09 1.19 1.08 1.08
requests of host and nodes, for 350 checkpoints: 2 (310 times), 3 (13), 4 (18), 5 (4), and 6, 8, 9, 11 and 18 once each
```

## With `TIDEMARK_NO_ENCRYPTION=true`

```
first answer, floor s: 0.158 (0.124 to 0.332): 0.257 0.235 0.332 0.17 0.154 | 0.175 0.157 0.131 0.147 0.142 | 0.125 0.157 0.135 0.168 0.124 | 0.147 0.165 0.173 0.183 0.147 | 0.175 0.176 0.174 0.151 0.158
first answer, cold s: 0.383 (0.256 to 0.627): 0.33 0.627 0.609 0.372 0.344 | 0.46 0.58 0.445 0.419 0.383 | 0.326 0.342 0.256 0.441 0.297 | 0.307 0.393 0.447 0.352 0.292 | 0.418 0.334 0.436 0.384 0.294
first answer, above the floor s: 0.228 (0.073 to 0.423): 0.073 0.392 0.277 0.202 0.19 | 0.285 0.423 0.314 0.272 0.241 | 0.201 0.185 0.121 0.273 0.173 | 0.16 0.228 0.274 0.169 0.145 | 0.243 0.158 0.262 0.233 0.136
seen command, floor s: 1.86 (1.16 to 3.16): 3.16 2.23 2.33 1.59 1.39 | 2.15 1.92 1.54 1.98 2.1 | 1.41 1.86 1.49 1.25 1.16 | 2 2.21 1.79 2.53 1.7 | 2.3 1.67 1.89 1.52 1.29
seen command, cold s: 2.08 (1.48 to 3.18): 2.27 3.18 2.87 1.58 1.94 | 2.26 2.49 2.43 2.57 2.46 | 1.72 2.04 1.92 1.59 1.48 | 2.04 2.1 1.91 1.85 1.9 | 2.38 2.08 2.54 2.44 1.71
seen command, above the floor s: 0.34 (-0.89 to 0.95): -0.89 0.95 0.54 -0.01 0.55 | 0.11 0.57 0.89 0.59 0.36 | 0.31 0.18 0.43 0.34 0.32 | 0.04 -0.11 0.12 -0.68 0.2 | 0.08 0.41 0.65 0.92 0.42
new command, floor s: 2.02 (1.49 to 3.11): 2.41 3.11 3.05 2.79 2.02 | 1.99 2.42 1.73 1.88 2.11 | 1.49 2.29 1.56 2.08 1.83 | 2.41 2.19 1.6 1.7 1.78 | 1.92 1.57 2 2.21 2.4
new command, cold s: 2.66 (2.15 to 4.11): 3.52 4.11 4.05 3.37 2.79 | 2.4 3.16 3.35 2.88 2.87 | 2.5 2.6 2.21 2.47 2.76 | 2.7 2.56 2.15 2.91 2.33 | 2.56 2.66 2.63 2.34 2.65
new command, above the floor s: 0.65 (0.13 to 1.62): 1.11 1 1 0.58 0.77 | 0.41 0.74 1.62 1 0.76 | 1.01 0.31 0.65 0.39 0.93 | 0.29 0.37 0.55 1.21 0.55 | 0.64 1.09 0.63 0.13 0.25
disk command, floor s: 6.76 (5.61 to 13.9): 9.56 10.6 9.92 7.53 7.35 | 7.81 5.68 13.9 6.67 6.12 | 5.9 6.52 9.04 5.61 6.42 | 6.76 8.69 7.35 5.88 6.63 | 6.36 6.73 9.03 6.85 6.37
disk command, cold s: 8.98 (7.76 to 12.7): 12.7 11.9 12 12.2 10.9 | 12 9.94 11.5 10.9 8.7 | 9.5 8.64 8.15 8.98 8.81 | 8.98 9.16 8.42 8.88 8.46 | 8.45 8.11 9.19 8.32 7.76
disk command, above the floor s: 2.12 (-2.4 to 4.67): 3.14 1.3 2.08 4.67 3.55 | 4.19 4.26 -2.4 4.23 2.58 | 3.6 2.12 -0.89 3.37 2.39 | 2.22 0.47 1.07 3 1.83 | 2.09 1.38 0.16 1.47 1.39
crowd's first answer, floor s: 0.494 (0.383 to 0.743): 0.743 0.472 0.52 0.454 | 0.676 0.516 0.442 0.383
crowd's first answer, cold s: 1.57 (1.47 to 1.73): 1.52 1.72 1.68 1.73 | 1.47 1.63 1.51 1.5
crowd's first answer, above the floor s: 1.12 (0.777 to 1.28): 0.777 1.25 1.16 1.28 | 0.794 1.11 1.07 1.12
crowd's new command, floor s: 9.37 (7.13 to 13.6): 13.6 10.4 9.44 10.2 | 7.91 9.3 8.05 7.13
crowd's new command, ratio: 1.56 (0.928 to 1.75): 0.928 1.61 1.71 1.3 | 1.63 1.47 1.51 1.75
crowd's agent, processor s: 18.4 (16.6 to 23.1): 19.9 23.1 21.7 19.1 | 17 17.6 16.7 16.6
crowd's checkpoints, longest pause ms: 134 (124 to 143): 124 | 143
agent's peak, anonymous MiB: 645 (644 to 646): 646 | 644
agent's peak, with mapped files MiB: 833 (823 to 843): 823 | 843
usual command s: 1.22 (0.907 to 1.61): 1.56 1.45 1.43 1.61 0.907 0.98 | 1.25 1.37 1.16 1.19 0.944 1.04
after eviction, ratio: 1.16 (0.707 to 1.54): 1.03 1.15 1.07 0.707 1.37 1.54 | 1.23 0.995 1.17 0.913 1.19 1.28
disk read 1024 KiB, floor MiB/s: 1449 (991 to 1863): 991 1568 1863 1375 1398 1550 | 1118 1338 1613 1500 1527 1307
disk read 1024 KiB, percent: 94.1 (78.3 to 126): 126 112 78.3 120 101 83.9 | 99.7 88.4 78.4 86.4 80.9 106
disk read 4 KiB, floor MiB/s: 12.6 (7.83 to 15.7): 10.1 12.7 7.83 14.1 15.4 11.8 | 12.1 14.2 15.7 10.9 14 12.5
disk read 4 KiB, percent: 104 (71.2 to 136): 114 97.5 136 71.2 96.9 104 | 110 106 85.6 127 94.3 105
disk write 1024 KiB, floor MiB/s: 1469 (849 to 1655): 900 1385 1513 1655 1619 1390 | 849 1559 1336 1570 1559 1425
disk write 1024 KiB, percent: 49.9 (35.7 to 60.9): 44.5 54.4 35.7 49.2 47.6 48 | 60.9 55.7 50.8 48.6 50.5 52.3
disk write 4 KiB, floor MiB/s: 10.8 (6.89 to 12.4): 9.3 11.9 10.8 7.75 6.89 9.69 | 9.54 11.3 12.4 11.7 10.7 11.5
disk write 4 KiB, percent: 75.4 (54.5 to 88.1): 79.6 71.6 66.9 88.1 78.3 54.5 | 74.6 72.9 73.4 82.2 76.2 78.7
10 MiB, pause ms: 6.16 (4.73 to 10.7): 6.32 4.73 7.08 6 6.65 4.81 | 5.5 10.7 6.53 5.74 6.55 5.88
10 MiB, until durable s: 0.35 (0.251 to 4.03): 0.681 4.03 0.291 0.251 0.553 0.315 | 0.506 0.55 0.282 0.284 0.385 0.251
10 MiB, stop and push ms: 964 (696 to 4325): 1430 4325 990 696 1261 858 | 2321 1674 866 793 938 696
100 MiB, pause ms: 25 (14.8 to 33.2): 14.8 31.5 30.2 17.3 19.2 22.6 | 23.4 31.3 25.2 24.9 33.2 26
100 MiB, until durable s: 1.17 (0.928 to 3.16): 1.9 1.13 1.03 1.17 0.979 1.28 | 2.8 3.16 0.928 1.16 1.22 1.16
100 MiB, stop and push ms: 1561 (1303 to 6808): 6808 3994 1661 1353 1461 1416 | 3591 1993 3327 1303 1343 1414
```

## Uploads

These are from `-seed 3000 others` at commit 2bf23ba, on a shared machine. The runs above counted the growth of the bucket's ballast as an upload.

```
agent, uploaded MiB: 4.04 (2.17 to 10.3): 3.41 7.26 7.63 4.53 4.27 2.17 3.54 3.81 10.3 3.29
push, uploaded MiB: 4.03 (2.15 to 10.3): 3.4 7.25 7.62 4.52 4.26 2.15 3.54 3.81 10.3 3.27
restic, uploaded MiB: 29.8 (25.2 to 43): 26.6 29.3 26.3 33.1 30.9 27.6 30.3 25.2 43 35.7
zstd, uploaded MiB: 382 (375 to 386): 375 379 381 381 382 382 382 382 386 386
```
