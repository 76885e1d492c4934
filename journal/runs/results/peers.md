# Against others

`make bench-peers` runs these comparisons. They ran on one otherwise idle virtual machine with 32 cores and one disk. [The journal](../peers.md) has every run.

## Capacity

This is commit `16b66de`, from before any call waited for the bucket, with 2 million layers and PostgreSQL 15.18. The systems took turns under the same load. Each kept three copies, and waited for two to sync.

| | First | Second | Third | Median | Cores busy |
|---|--:|--:|--:|--:|--:|
| Tidemark, Raft | 14,427/s | 16,604/s | 15,987/s | 15,987/s | 27 |
| Tidemark, PostgreSQL engine | 11,613/s | 13,444/s | 11,304/s | 11,613/s | 23 to 24 |
| Plain PostgreSQL | 6,981/s | 7,696/s | 7,696/s | 7,696/s | 20 to 22 |

**Raft held 2.1 times the plain design's rate, where the aim was five times.** [The plain design](../../../lab/baselines/plain) makes each reference in one transaction, and never scans its rows.
A long step was 20 s, and the catalog fitted in memory. So the figures rank the systems, and are no claim of a rate that lasts.

## containerd: holds during collection

containerd v2.4.2's metadata store ran in memory, with no replica, and took 200 holds a second. Times are in ms.

| Layers | Writers are kept out for | A hold's p99 meanwhile | Its p99 when idle |
|--:|---|--:|--:|
| 10,000 | 51, 55, 65 | 61 | 1.3 |
| 100,000 | 739, 704, 667 | 709 | 1.3 |
| 200,000 | 1,437, 1,442, 1,401 | 1,417 | 1.3 |

Its pause grows with the live layers, however little it frees. It is made for one host's images, and was never meant for this job.
