# Push and restore

These figures were taken with version 1 of the layer format. [The journal](../layer-format-2.md#what-it-cost-push-and-restore) compares version 2 with it.

`make throughput` starts three nodes and the local store, and copies 2 GiB files of three kinds up and down five times in each way,
in turns. The target is 80% of the **faster** plain copy.

- A plain copy is minio-go inside the test, with no checksum, in one request or in 8 MiB parts, 16 at once. Its download ends with an fsync.
- Tidemark is the whole command: starting, registering, journalling, compressing, hashing, publishing or verifying, and the fsync.

## The latest runs

At `1f6303b`, on an otherwise idle machine with 32 AMD EPYC cores and a virtual disk, over loopback. Three runs of three rounds,
in turns with `10614aa`, which came before [the work on noise](../push-speed.md). Each figure is one run's median, in MiB/s of the file:

| Data | | Plain, parallel | Tidemark | Share | Share at `10614aa` |
|---|---|--:|--:|--:|--:|
| Noise | Push | 1,645, 1,460, 1,835 | 1,489, 1,265, 1,527 | 91, 87, 83% | 66, 73, 79% |
| | Restore | 1,276, 1,144, 1,447 | 1,459, 1,459, 1,758 | 114, 127, 122% | 76, 113, 97% |
| Half of it compresses | Push | 1,723, 1,666, 1,895 | 1,540, 1,551, 1,637 | 89, 93, 86% | 86, 92, 84% |
| | Restore | 1,326, 1,253, 1,464 | 1,664, 1,651, 1,845 | 125, 132, 126% | 128, 112, 124% |
| All compresses to a half | Push | 1,757, 1,614, 1,881 | 1,795, 1,538, 1,841 | 102, 95, 98% | 99, 98, 98% |
| | Restore | 1,324, 1,139, 1,468 | 1,766, 1,582, 1,891 | 133, 139, 129% | 136, 132, 115% |

One request made about 500 MiB/s up and 1,200 down. Restoring is the same code in both commits, which shows the noise; the
old commit's first run was also the machine's first, and everything in it was slow.

**The margin for pushing noise is thin.** Three more runs of five rounds, at `7dc3584` (which differs only in how it finds holes), had
81, 88 and **79.8%**, against 74, 77 and 78%. Of all 24 rounds, the median had 82%, the worst 73%, and four were under 80%.
Before, the median had 77%, and 18 were under.

Other pushes in the same runs, in seconds, least to most of three:

| | `10614aa` | `1f6303b` |
|---|--:|--:|
| 1 GiB onto a parent, with a change in every MiB | 0.19–0.22 | 0.19–0.22 |
| 1 GiB of `/usr`, whose layer grew by 0.009% | 0.77–0.83 | 0.76–0.80 |
| The same, on two cores | 3.93–4.07 | 3.89–4.08 |
| 1 GiB of noise, on two cores | 1.96–2.16 | 1.78–1.91 |
| 20 pushes of 4 KiB | 1.01–1.14 | 0.88–0.99 |
| 20 pushes of 8 MB of noise | 2.50–2.87 | 1.54–1.69 |

On two cores a push is bound by hashing and zstd, and has far less than 80% of a copy over loopback.

## With a scratch file for each core

At `44a3da4`, on a quiet machine with 32 Xeon cores and ext4 on a virtual disk, over loopback, three rounds.
The two kinds of data were run half an hour apart. MiB/s of the file, as median (least to most):

| Data | | Plain, one request | Plain, parallel | Tidemark | Of the faster |
|---|---|--:|--:|--:|--:|
| Noise | Push | 367 (326–385) | 1,150 (1,049–1,230) | 905 (808–981) | **79%: just missed** |
| | Restore | 661 (549–822) | 878 (667–901) | 1,122 (1,051–1,156) | 128% |
| Compresses to a half | Push | 472 (466–475) | 1,309 (1,257–1,319) | 1,462 (1,371–1,521) | 112% |
| | Restore | 981 (848–1,014) | 1,111 (1,099–1,121) | 1,624 (1,559–1,648) | 146% |

The commit before it (`a229b5c`) was not run on the quiet machine. These runs alternate between the two, **on
the same machine while it was busy with other work**. Restoring is the same code in both, which shows the noise.

| Of the faster plain copy | Load | Push, before | Push, after | Restore, before | Restore, after |
|---|--:|--:|--:|--:|--:|
| Compressible, on the disk | 66, 119 | 67% | 85% | 94% | 78% |
| Compressible, on the disk | 88, 60 | 89% | 95% | 64% | 75% |
| Compressible, on tmpfs | 45, 88 | 89% | 86% | 115% | 86% |
| Noise, on tmpfs | 54, 46 | 71% | 68% | 83% | 122% |

## With one scratch file

Commit `503ccc3`, 2027-01-04. One machine with 32 cores and ext4 on a virtual disk, over loopback, with the file and the
objects in the page cache. **The machine was shared with other work**, and its load average at the end of each half is
given. MiB/s of the file, as median (least to most):

| Data | Load | | Plain, one request | Plain, parallel | Tidemark | Of the faster |
|---|--:|---|--:|--:|--:|--:|
| Noise | 7 | Push | 380 (359–396) | 948 (836–1,243) | 1,002 (770–1,093) | 106% |
| | | Restore | 740 (563–854) | 901 (831–920) | 1,217 (1,143–1,350) | 135% |
| Compresses to a half | 29 | Push | 340 (326–420) | 994 (793–1,155) | 640 (398–897) | **64%: missed** |
| | | Restore | 791 (723–869) | 817 (691–949) | 1,189 (1,066–1,404) | 146% |

106% is within the noise: a push does all that the parallel copy does, and more. A restore is ahead probably because it
syncs while it downloads, which the plain copy does not.

A push must compress and hash everything before it may upload, so it needs idle cores: at that commit about 3 to 4 CPU-seconds a GiB for
noise, and about 8 for this compressible data. Earlier runs, with 1 GiB on a busier machine, show what happens without them:

| Commit | Load | Push, noise | Push, compressible | Restore, noise | Restore, compressible |
|---|--:|--:|--:|--:|--:|
| `4bd90f0` | 38–52 | 72% | 60% | 163% | 147% |
| `e53dcbe`, on tmpfs | 70–78 | 50% | 53% | 101% | 75% |
| `e53dcbe` | 103–201 | 57% | 35% | 29% | 46% |

Nothing was measured over a real network, or against Amazon's S3.

## A 6 GiB layer

`make large-layer` at `1f6303b`, on tmpfs, at a load average of about 20, once. Memory is the command's peak resident size, and the limit is 512 MiB.

| | Time | Memory | Memory at `44a3da4` |
|---|--:|--:|--:|
| Push 6 GiB of noise | 15.4 s | 106 MiB | 352 MiB |
| Push it again, with a change in every MiB | 0.6 s | 110 MiB | 120 MiB |
| Restore both layers | 3.3 s | 129 MiB | 147 MiB |
| Squash them | 9.3 s | 196 MiB | 307 MiB |
| Restore the squashed layer | 3.7 s | 130 MiB | 152 MiB |
