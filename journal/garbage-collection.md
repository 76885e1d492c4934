# When a node collects its heap

## The problem

At 4,000 references a second, a node allocated about 340 MB a second, beside a live heap of about 350 MB. Go collected it every two seconds, and
each collection took 50 to 90 ms. That is 3% of the time, and so it is inside the p99. Go begins a collection as late as it dares, and then makes
whoever allocates do a share of the work. In those 50 ms the node allocated a fifth of what it usually does, so the grants had nearly stopped.

The heap also had a hard limit. Calls that wait are live memory, so an overload brings the live heap near that limit, and Go then collects without pause.
We saw the heap at its limit in an overload, but took no profile of that phase.

## Options

| Option | |
|---|---|
| A heap of 5 GiB | A collection every 15 s. The memory came out of the page cache, and the run [collapsed](cold-rows.md). |
| Allocate less | The profile is flat: the largest source was 12%, and that only while the bucket is compared with the rows. One small source was removed. |
| **Begin each collection ourselves, when Go's own goal is still twice as far away** | Built: `internal/base/heap`. |

With so much room left, Go asks little help of the goroutines that allocate. The limit is now soft: the heap may always grow by half of what is live.

| One collection at 24,000 references a second on six nodes, from Go's trace | Its length | Work done by callers |
|---|--:|--:|
| Begun by Go (the 5 GiB heap; six samples) | 48 to 91 ms | 132 to 319 ms |
| Begun by us, on the one node of three that was not overloaded (two samples) | 36 and 41 ms | 57 and 56 ms |
| The same, on the two overloaded nodes | 67 to 95 ms | 56 to 425 ms |

**Its effect on the p99 was not measured by itself,** and these few samples are from different runs. We keep it mainly because the limit can no longer turn an overload into a standstill.
The cost is that a node's memory is bounded by what admission lets in, and no longer by Go as well.
