# When to merge, and what

## The problem

Many sandboxes keep only their newest checkpoint, for thousands of generations. Deleting the older ones frees nothing, because
their layers are still ancestors: one sandbox stored 2.9 times what it could read. Merging frees those bytes and keeps the chain
short, but uploads the living ones again. We wanted at most twice the readable bytes stored (1.5 if we could), at most five times
the dirty bytes uploaded (three if we could), and few layers, since each costs every resume a request.

## The simulation

`go test ./layer -run ComparePolicies -policies -v` follows 65,536 blocks on a shared template through 2,500 checkpoints. It
counts blocks, so it knows nothing of compression, indexes or working sets, and its merges take no time. While a real merge
replaces layers, the store has both for a moment, which is not counted either.

Each cell has the uploads over the dirty blocks; the sandbox's stored over its visible blocks, as mean (worst); and the depth, as mean (worst).

| Policy | 1% at random | 0.1% at random | 90% of writes to 2% | Power law | Bursts | A growing log |
|---|---|---|---|---|---|---|
| upper half at 60 | 4.3, 1.44 (1.6), 46 (60) | 22.7, 1.04 (1.1), 46 (60) | 3.6, 1.64 (4.3), 46 (60) | 5.1, 1.35 (1.7), 46 (60) | 7.7, 1.14 (1.5), 46 (60) | 23.5, 1.05 (1.4), 46 (60) |
| tiers of 4, waste 1.5 | 5.1, 1.28 (1.5), 6 (9) | 6.5, 1.18 (1.5), 7 (12) | 2.6, 1.27 (1.5), 7 (9) | 4.3, 1.27 (1.5), 6 (9) | 4.3, 1.25 (1.5), 7 (12) | 4.9, 1.02 (1.1), 8 (12) |
| tiers of 8, waste 1.5 | 4.0, 1.26 (1.5), 8 (13) | 4.8, 1.22 (1.5), 10 (17) | 1.9, 1.33 (1.5), 9 (15) | 3.4, 1.29 (1.5), 9 (14) | 3.6, 1.26 (1.5), 9 (17) | 3.3, 1.03 (1.2), 11 (19) |
| tiers of 12, waste 1.5 | 3.7, 1.26 (1.5), 10 (17) | 4.3, 1.24 (1.5), 13 (23) | 1.8, 1.36 (1.5), 11 (21) | 3.2, 1.27 (1.5), 10 (17) | 3.4, 1.27 (1.5), 11 (20) | 3.0, 1.03 (1.2), 15 (27) |
| waste 1.5, depth 8, dwarfs 0.5 | 4.3, 1.27 (1.5), 8 (10) | 7.7, 1.23 (1.5), 9 (10) | 2.3, 1.32 (1.5), 8 (10) | 3.6, 1.27 (1.5), 8 (10) | 4.2, 1.25 (1.5), 9 (10) | 11.4, 1.03 (1.2), 9 (10) |
| waste 1.5, depth 16, dwarfs 0.5 | 3.6, 1.26 (1.5), 11 (18) | 3.9, 1.23 (1.5), 14 (18) | 1.8, 1.36 (1.5), 11 (18) | 3.0, 1.30 (1.5), 12 (18) | 3.5, 1.27 (1.6), 14 (18) | 2.7, 1.04 (1.3), 14 (18) |
| waste 1.5, depth 16, dwarfs 0.34 | 3.6, 1.26 (1.5), 11 (18) | 4.0, 1.23 (1.5), 14 (18) | 1.8, 1.37 (1.5), 12 (18) | 3.0, 1.30 (1.5), 12 (18) | 3.9, 1.28 (1.6), 14 (18) | 5.0, 1.04 (1.3), 15 (18) |
| waste 1.5, depth 16, dwarfs 1 | 3.7, 1.26 (1.5), 11 (18) | 3.9, 1.22 (1.5), 14 (18) | 1.8, 1.33 (1.5), 11 (18) | 3.2, 1.27 (1.5), 11 (18) | 3.3, 1.26 (1.6), 13 (18) | 2.9, 1.03 (1.2), 13 (18) |
| waste 1.5, depth 16, dwarfs 2 | 4.0, 1.21 (1.4), 11 (18) | 5.5, 1.13 (1.3), 11 (18) | 1.9, 1.28 (1.5), 11 (18) | 3.3, 1.25 (1.5), 11 (18) | 3.6, 1.22 (1.6), 12 (18) | 4.0, 1.02 (1.2), 11 (18) |
| waste 1.5, depth 20, dwarfs 0.5 | 3.4, 1.26 (1.5), 13 (22) | 3.7, 1.23 (1.5), 16 (22) | 1.8, 1.37 (1.5), 12 (22) | 2.9, 1.30 (1.5), 13 (22) | 3.5, 1.26 (1.5), 16 (22) | 2.6, 1.05 (1.3), 17 (22) |
| waste 1.8, depth 16, dwarfs 0.5 | 3.0, 1.41 (1.8), 12 (18) | 3.7, 1.30 (1.7), 14 (18) | 1.6, 1.51 (1.8), 13 (18) | 2.6, 1.47 (1.8), 13 (18) | 3.4, 1.44 (1.9), 14 (18) | 2.7, 1.04 (1.3), 14 (18) |

- "Upper half at 60" is what `push` does. It uploads one ever larger layer again and again.
- All the others merge the most wasteful top layers once the waste passes a bound. That rule alone sets the stored bytes.
- "Tiers of N" merge whenever N layers of about one size have gathered.
- The rest merge for depth only when there are too many layers, from the top down to the first layer that dwarfs those above it.

We chose waste 1.5, depth 16, dwarfs 0.5. Merging no sooner than depth demands lets the rule for waste do most of the work, so it
uploads less than tiers of 8 on every pattern, at about the same worst depth and three or four layers more on average. Tiers
of 8 came close to the limit of five. Nothing here meets both aims for random writes: to keep the waste under w, a merge must upload
1/(w-1) bytes for each that it frees, which at 1.5 is three in all before any merge for depth. Storage is paid for every month and an
upload once, so we met the aim for storage.

A mistake: for a crowded chain we first took the larger of "the top tier" and "the top eight". The tier stopped above the last
merged layer, the eight took it in, and so it was uploaded every time and never joined those below: 55 times the dirty bytes. Now the
search for a tier begins below the eight. The simulation of a sandbox that keeps everything caught it.

## Which layers are shared

Merging a layer that another snapshot uses frees nothing. Only the catalog knows, so `GetHold` says on request how many layers
are shared; a pin costs what it did. Three simpler answers were wrong on paper:

- **Any layer with a second child.** Each merge leaves the old branch behind as a second child, until it is collected, or for as
  long as a VM maps its memory. So the catalog searches side branches for a snapshot, and gives up after 512 rows with "shared".
- **Holds count.** A sandbox that moves to a new host each time holds its own head as its mapped memory, and would never merge.
- **Any published head.** The previous checkpoint still exists when the merge is planned. So the heads of the last two layers do
  not count. For the same reason a merge takes at least three layers: by then the branch that the last one left has no snapshot.

We found no way to tell a sandbox's own third-newest checkpoint from somebody's template. One that keeps three or more is merged only at
depth 40.

## Keeping several checkpoints

That last limit hit the guide's own example. A sandbox that rewrote 10 MiB each time, and kept three checkpoints, stored 411 MiB.

| Its own checkpoints are not shared | Result |
|---|---|
| Ever | Not built. A sandbox that keeps them all would merge again and again, and each merge would only add bytes. |
| If its namespace has a rule | Not built. Many schedulers delete old checkpoints themselves. |
| **Once the one before them has been deleted** | That shows that they will go too. It also makes each merge wait until the layers of the last have gone. |

Measuring that found a second bug. The agent first checked whether a merge could be worthwhile if nothing were shared, and took that for the most
favourable case. But a large template then hid the waste, so a sandbox on one merged only for depth.

These are from `lab/generations -keep N`, with one run each on a busy machine. A cell has the bytes in the kept checkpoints' chains over
those that they can read, as mean (worst), and then the uploads over the changed bytes.

| Guest | Keeps | Before | Own checkpoints | And the template |
|---|--:|---|---|---|
| Mixed, 250 checkpoints | 1 | 1.27 (1.52), 2.43 | 1.27 (1.51), 2.49 | 1.25 (1.50), 2.51 |
| | 3 | 1.37 (2.39), 2.06 | 1.30 (2.48), 2.64 | 1.30 (2.46), 2.65 |
| | 10 | 1.39 (2.31), 2.06 | 1.36 (2.37), 2.28 | 1.36 (2.38), 2.28 |
| Rewrites 1 MiB, 100 checkpoints | 1 | 8.72 (16.99), 1.19 | 8.72 (16.99), 1.19 | 2.74 (4.00), 1.57 |
| | 3 | 6.78 (14.34), 1.15 | 3.63 (6.67), 1.19 | 1.85 (2.67), 1.54 |
| | 10 | 2.63 (5.00), 1.15 | 1.77 (2.70), 1.19 | 1.50 (2.50), 1.50 |

The mixed guest gains little room for its extra uploads, but its median depth falls from 28 to 16.

**We wanted at most 2 at every moment, and missed that.** After a merge, the older checkpoints keep the old layers beside the new one, which is
1.5 + 1 times the readable bytes until they go. And a guest that rewrites everything and keeps one checkpoint misses it on average too, because a merged layer
and the next checkpoint are already twice what it reads. Its checkpoint would have to replace the layers that it hides. That needs to know which
blocks have really changed, and a mapped memory file reports all that its VM has ever written.

## A checkpoint that takes a layer's place

| How to find that a checkpoint hides the last layer | Verdict |
|---|---|
| By the ranges that were written | Not built. Mapped memory would be uploaded whole each time. |
| Build the layer, measure, and build again lower down | Not built. It doubles the work of just these guests. |
| **Compare 64 blocks of that layer, drawn by their stored size, with their sums** | Chosen. A wrong answer costs only bytes. |

If at most 8 are unchanged, the checkpoint lies on the layers below, as a merge does. Only the last layer is replaced, so the branch that is left behind has one layer, and the catalog
can tell it from a merge's. It had to: such branches made all lower layers look shared, and a guest that always has some would never have been merged again. For the same reason two layers
are now merged if more than half of their bytes are dead. Layers under 256 KiB are left alone.

These are single runs with the same commands as above, and the same cells.

| Guest | Keeps | Before | With it | Checkpoints above 2 |
|---|--:|---|---|--:|
| Mixed | 1 | 1.25 (1.50), 2.51 | 1.27 (1.55), 2.49 | 0% |
| | 3 | 1.30 (2.46), 2.65 | 1.30 (2.38), 2.42 | 2% |
| | 10 | 1.36 (2.38), 2.28 | 1.36 (2.31), 2.17 | 7% |
| Rewrites 1 MiB | 1 | 2.74 (4.00), 1.57 | 1.00 (1.00), 1.12 | 0% |
| | 3 | 1.85 (2.67), 1.54 | 1.00 (1.00), 1.12 | 0% |
| | 10 | 1.50 (2.50), 1.50 | 1.00 (1.00), 1.12 | 0% |

The mixed guest's differences are probably only the timing of its merges. The time that the sample adds to a checkpoint was not measured.

**The mixed guest's peak still misses 2, and no choice of merges can mend that.** Dead bytes in the lowest layer go only if all the living ones are written again, and the kept checkpoints keep
the old chain until they are deleted. For that long, the store has the living bytes twice, and the dead ones too. A lower bound on waste only brings the peak nearer to 2: at 1.25 it would be 2.25,
and random writes would be uploaded five times in place of three. Only moving the kept checkpoints onto the new layer would shorten the peak, and a snapshot's layers never change.

An open volume's own hold is on its newest checkpoint, and so adds nothing. Two other holds do, and are not in these ratios: a merged layer until the next checkpoint, and the chain from which a running VM's memory is mapped.

## The builder

Streaming each old layer's living chunks into the new one would read and compress the least. We did not build it: after many merges,
neighbours in a file would lie in as many chunks as they had checkpoints, and reading 1 MiB could decode 16. A merge is instead an ordinary
build in the order of the files, which takes its sums from the old layers and so fetches only the blocks that it will store.
