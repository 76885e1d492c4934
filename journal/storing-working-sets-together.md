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
