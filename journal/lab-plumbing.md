# What the lab's tools share

## The problem

The benchmark, the torture test, the outside audit and the simulation each have a workload and a checker, and several tools inject faults.
From a distance that looks like the same code written four times.

## What we found

We searched for repeated runs of four or more lines, and then read the tools side by side. Apart from imports, the search found one such run
between two of the lab's own tools, in their store proxies. Reading found these, and each is now one package:

| Job | Copies | Now |
|---|---|---|
| A reverse proxy for a store | `slowstore`, `storetap`, and four in `test/` | `lab/storetap` |
| Starting calls at a fixed rate, and timing them from when they were due | The benchmark's scenarios and `flood`; the containerd baseline shared only the timing | `lab/latency` |
| Making, copying and repairing a disk image | The power-cut tests of the local store, volumes and the Raft engine | `lab/loopdisk` |
| Finding free ports | The tests with Ceph, SeaweedFS and Prometheus | `lab/freeport` |

All the tools that run real processes already started them with `internal/local`.

## What stays apart, and why

- **The workloads.** The benchmark goes through the SDK, and must be cheap for each call. The torture test has a client of its own, because the SDK hides retries
  and refuses unsafe orders. The simulation may start no goroutine and read no real clock. One workload for all three would be mostly switches.
  Their Poisson arrivals are one line each, and differ in where the random numbers come from and in how they stop.
- **The checkers and their records.** They know different things. A benchmark's worker knows the one right answer at once. The torture test has only
  intervals of real time, and asks whether any order explains them. The simulation knows the exact order. And checkers that share no code cannot share a mistake.
- **The bytes of layers.** The torture test computes checksums and reads the bucket without the product's code, on purpose. The benchmark relies on the SDK's own verification.
- **The fault injectors.** The torture test's proxy buffers whole requests, so that it can deliver them late or twice. `storetap` streams gigabytes.
  `lab/faults` works in the kernel, with cgroups and network namespaces, because a proxy would add to the latency that it measures.
  The simulation's faults are random draws inside its fakes.
- **The tests' loops that poll for a condition.** Each is six lines, with the interval and the timeout of its own package.
