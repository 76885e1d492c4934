# Merging the ancestors of many forks once

## The problem

A chain has at most 60 layers, so at 40 a volume merges even layers that other snapshots use. Each volume did that for itself.
After a search had forked 39 times, with 1 MiB each, sixteen forks that saved 4 KiB each added **627 MiB**, and each save waited for its merge.

## The options

| | Verdict |
|---|---|
| A higher threshold, or one that differs by chance | Siblings still reach it together, and all but one of their merges are thrown away. |
| The parent merges before it is forked | It does not know that it will be, and each of its own siblings would merge too. |
| A merged layer of pointers only | It would have to keep the ancestors that it points to, and so their depth. |
| Publish the merge as a snapshot with a label | Hosts could find it, but it would show in listings and retention, and a grant allows no such label. |
| **The host keeps a table of copies, by namespace and by the last layer that each stands for** | Built. It needs no change in the catalog, and a host trusts only what it has made itself. |
| That table in the catalog | Not built yet; see below. |

## How it works

A volume records how many of its layers it was opened on. If those are more than half of a chain of 40, it asks for a copy of just them. So a copy has only common ancestors.
Otherwise it merges its own layers, as before, and now leaves the inherited ones alone.

- A copy is an ordinary held, sealed layer with its own key. A fork's next checkpoint lies on it, and has whatever the fork has written since it was opened.
- A copy is built on the nearest earlier one, so the next generation adds one small layer. The first is divided at depth 32, so that cousins share the lower part.
- A sandbox's writer starts the copy when it is opened. A checkpoint waits up to a second if at most 8 MiB are lacking, and otherwise goes without.
  From depth 48 a volume that leaves waits for it, since a sandbox that moves at each step would get no other.
- A copy outlasts its last user by 20 s. After that, only the snapshots that lie on it keep it. The host remembers its ID and key, and pins it again for a later visit.

## The results

One node, one agent and a local store shared four cores of a busy machine. Each cell is one run.

| Sixteen forks | Before: added, the slowest save | After |
|---|--:|--:|
| Opened at depth 40, each saving 4 KiB once | 627 MiB | 39.3 MiB, 0.27 s |
| Opened at depth 37, each saving 4 KiB six times | 579 MiB, 3.1 s | 36.6 MiB, 0.21 s |

The one merge is 39 and 36 MiB. In the searches below, each fork writes 256 KiB and is suspended at once, and nothing is deleted. A generation's time is its slowest save.

| 200 generations | Stored over distinct bytes, before | After | The worst generation over the median, before | After |
|---|--:|--:|--:|--:|
| 8 forks of the best | 1.94 | **1.14** | 6.2 | **1.9** |
| 8 forks of the best 4 | 1.94 | **1.24** | 5.4, five times above 3 | 5.1, once above 3 |
| 1 fork | 1.93 | **2.10** | 3.0 | 2.1 |

The lone line got worse, and misses the aim of 2. The upper part of a divided copy is small, so the next merge takes it in again, and its first copy stays with the snapshots on it. That is the price of the cousins' sharing.

## What was wrong on paper

- **The catalog's count of shared layers cannot say where to cut.** It counts a head only once a sibling has published, so racing siblings got different answers.
- **A merge that only starts after a checkpoint is never used** by forks that save once. Each generation lacks the last one's layer. Hence the brief wait.
- **A checkpoint may not take the place of a shared copy's last layer.** That rule assumed that all other layers were the base's own, so the checkpoint would have read nearly the whole chain again.

## On four hosts

`rollout local -load search -hosts 4 -children 2 -generations 200 -memory 256 -disk 16 -working-set 2` forks across hosts, and deletes each sandbox once its children are saved. This is one run on a busy machine.

| | Aim | Measured |
|---|--:|--:|
| Stored over distinct live bytes, at the end | 2 | **1.3** (147 and 114 MiB) |
| Generations above three times the median of 1.43 s | None | The first 24, and none after those |

The first 24 came before any chain was deep enough for a merge, while others had saturated the machine's disk. Their creations and opens were as slow as their saves.
So the design below was not built: this search meets the aim without it. With deletion, the copies of lines that died out go too. A search that keeps every sandbox on many hosts was not measured, and would store up to a copy for each host.

## What is left: other hosts

Each host makes its own copy, so a search on H hosts still stores up to H. A host makes it again after a restart of its agent. Where hosts need grants, it also does so for a later visit, unless one of its volumes lies on the copy then.

The design is a row on the shard of the last common layer, from that layer and a namespace to the copy. The row is a hint, and no reference. The copy's key is derived from the original's, so that no key is stored,
and only a reader of the original can make or open it. A pin of the copy cites a hold on the original. Nodes cannot [check a copy](bugs/a-false-copy-replaced-its-original.md), so the host that finds one reads all its blocks, and
compares them with the original's sums. That costs it the merge's downloads, and saves the upload and the room. A copy that differs is ignored, and the host replaces the row.
