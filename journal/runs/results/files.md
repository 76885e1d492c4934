# Push and restore

`make throughput` copies 2 GiB files to and from the local store. It compares the whole command with a plain copy in 16 parallel parts, which checks nothing. The target is 80% of that copy.

This is commit `1f6303b`, with version 1 of the layer format, on 32 cores over loopback. The journal has [every run](../files.md), and [what version 2 cost](../../layer-format-2.md#what-it-cost-push-and-restore).
Each figure is the median of one run, in MiB/s.

| Data | | Plain copy | Tidemark | Share |
|---|---|--:|--:|--:|
| Noise | Push | 1,645, 1,460, 1,835 | 1,489, 1,265, 1,527 | 91, 87, 83% |
| | Restore | 1,276, 1,144, 1,447 | 1,459, 1,459, 1,758 | 114, 127, 122% |
| Compresses to a half | Push | 1,757, 1,614, 1,881 | 1,795, 1,538, 1,841 | 102, 95, 98% |
| | Restore | 1,324, 1,139, 1,468 | 1,766, 1,582, 1,891 | 133, 139, 129% |

The margin for pushing noise is thin: four rounds of 24 were under 80%. On two cores a push is bound by hashing and zstd, and is far below that. Nothing was measured over a real network.

In `make large-layer`, pushing, restoring and squashing 6 GiB each took under 200 MiB of memory.
