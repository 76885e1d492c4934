# Storing a working set together

## The problem

[A working set is a list of pages](working-sets.md), and layers stored those pages in the order of their addresses. So the set lay in hundreds of chunks all over the chain,
and loading it took about 260 GETs. That costs one host little time. But S3 serves 5,500 GETs a second for a prefix, and 2,000 hosts may resume one template at once.

## The options

| | For | Against |
|---|---|---|
| A hidden file with a copy of the pages | No change of the format | The copy goes stale with the next checkpoint, and a stale or hostile copy would be wrong memory. Each page would need a check against the memory's sums. |
| **The memory's own extents name the gathered blocks** | There is one truth. Every reader, merge and later checkpoint is right without knowing of it. | The memory has an extent for each run of the set. |

The index only adds the number of *hot* chunks. With it the cache fetches whole megabytes, and a merge keeps the blocks together without reading the list.

Putting the changed pages first is free, so every checkpoint does it. Storing the unchanged ones again is not. I looked for a rule by which the agent could tell a template:

- *The chain has no hot chunks yet.* Then every fork of an older template would store its whole working set once, where a median checkpoint has 4 MiB.
- *The VM inherited no working set.* The same happens to every fork of a template that was checkpointed straight after its boot.

Only the caller knows that many hosts will resume a snapshot, so it says so, with `--template`.

## An exact set

At a fault, the kernel maps the page's neighbours too. It does not where a userfaultfd is registered, so the agent now registers its tracker's when a VM is resumed.
The VM pays a minor fault for each page, as it did anyway after its first checkpoint. That cost was lost in the noise of an emulated guest, and has not been measured under KVM.

## What each step gained

A QEMU guest of 1 GiB was booted, and then resumed to run one command, which made the template. Cold hosts resumed that with `--fill-rate 0`, and ran the same command or a new one. One run each:

| | The template's layer, MiB | The same command: GETs | MiB | A new command: GETs | MiB |
|---|--:|--:|--:|--:|--:|
| 1eaaa134 | 1.4 | 94 | 22 | 172 | 37 |
| [Pointers](layer-format-3.md), and changed pages first | 1.3 | 138 | 23 | 246 | 34 |
| That with an exact set | 1.3 | 104 | 21 | 254 | 35 |
| Or with `--template` | 14.7 | 41 | 20 | 178 | 36 |
| With both | 7.9 | 44 | 13 | 256 | 41 |
| Both, and whole megabytes around a fault | 7.9 | **54** | 29 | **103** | 64 |

With the default fill, the new command took 343 GETs and 152 MiB on 1eaaa134, and takes 112 and 66 MiB now. The first answer took 0.31 to 0.47 s throughout, with no clear gain.

**I had not foreseen that pointers make a resume worse.** The agent fetches the 2 MiB of memory around a fault. That was one request, and became a dozen small ones all over the base image.
I tried these for the new command, three runs each:

| | GETs | MiB | Done, s |
|---|--:|--:|--:|
| Only the chunks that the range needs | 269 | 49 | 4.5 |
| **Whole aligned megabytes** | 102 | 70 | 3.5 |
| The same, and for the fault's own read too | 83 | 70 | 3.6 |
| That, with no fetching of the range | 77 | 67 | 4.2 |

The third would add 8 ms to every miss of every reader, so I took the second, for faults only. A set that was not gathered still fetches just its chunks, or a crowd would fetch most of its chains.
