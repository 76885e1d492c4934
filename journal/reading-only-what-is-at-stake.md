# Retention reads only what is at stake

## The problem

Before a deletion, a node read the kept snapshots back: every byte that they add to the doomed one, and the ends of all their other layers. Each object took a HEAD and a GET.
For forks of a template of 20 layers under keep-last-3, that was 87 requests for a deletion. It took a quarter of the nodes' CPU, and a store with the limits of a new S3 bucket allowed no deletion at all.

## The options

| Option | Verdict |
|---|---|
| Remember readings | It [lost a good snapshot](bugs/a-rule-trusted-an-old-reading.md) before. |
| Read only the next checkpoint, as an expiry does | It keeps the newest whole checkpoint, but keep-last-3 could then leave one good snapshot in place of three. |
| Skip what any doomed snapshot shares | [A sibling may not need the damaged block.](bugs/old-readings-and-siblings-hid-damage-in-a-successor.md) |
| **Skip what a doomed ancestor shares** | Chosen. If such a layer is lost, so is the ancestor, and keeping that saves nothing. The scrub and readers find the loss, and retention was never meant to. |
| **No HEAD before the GET** | Chosen. The declared size and hash prove an object intact. A HEAD follows only a denial or a mismatch, or comes before a reading is taken up again. |
| **One batch for a snapshot's successors** | Chosen. Batches went by ID, so a sandbox's three successors were usually in three of them, and read six layers in place of three. |

A deletion under keep-last-N now takes one GET for each object of N checkpoints. Several deletions in one sandbox and one pass share those.

## What it gained

A thousand forks took 200 checkpoints a second under keep-last-3, and one pass then made about 9,000 deletions. The store counted 13.7 requests for each before, and 1.35 after.
That pass had nine deletions in each sandbox, so it flatters both. A lone deletion takes three GETs, or six if a checkpoint has two layers.

`tidemark-lab bench life retention-throttled --steps 8` has 3,000 forks on a store with the limits of a new S3 bucket, where nothing was deleted before. In one run on a busy machine, two passes
made about 16,500 deletions with 43,000 GETs, or 2.6 each. The p99 of pins stayed under 20 ms, and checkpoints were no slower during a pass.

## The bytes

A fleet that makes three million snapshots a day, each of two layers of 20 MB, stores 120 TB a day, or 1.4 GB a second.
Its sandboxes are checkpointed every 19 minutes, so a pass seldom finds two due in one, and keep-last-3 reads every byte three times.

Twelve sandboxes with such layers had 22 deletions in one pass. It made 90 GETs, of 1.8 GB, and cost the nodes about 2 s of CPU beyond their idling. That is one run on a busy machine, and without TLS to the store.
The rest is calculated, with 0.35 s added for each GB of TLS.

| | GB a second | Cores | Each of 3 nodes | Each of 15 |
|---|--:|--:|---|---|
| Expiry, a rule by age, or keep-last-1 | 1.4 | 2 | 4 Gbit/s | 0.7 Gbit/s |
| Keep-last-3 | 4.2 | 6 | **11 Gbit/s** | 2.2 Gbit/s |

So fifteen nodes can do it, and three cannot. One namespace's long checks also took turns across all shards, which would have held it to one node's speed. Eight shards now read at once; that has not been run at this size.

**A merge costs more.** A merged checkpoint does not descend from the one before, so its whole chain is read, with its template, for up to N deletions. Checks share that only within a batch.

### Moving the reading off the nodes

None of this is built.

| Option | For | Against |
|---|---|---|
| A rule waits until N are due in a sandbox | Five readings for three deletions, in place of nine | It stores up to twice as many checkpoints, and changes when a rule acts. |
| The store hashes a server-side copy | No byte reaches a node. | Each check writes the layer again, and not every store hashes what it copies. |
| **The sandbox's host reads, and answers a challenge** | 2,000 hosts need 17 Mbit/s each, and a host that lies harms only a sandbox that it writes. | It has the bytes in its cache, so only its honesty makes it ask the store. A closed sandbox still needs a node. |
| A merge names the checkpoint that it continues | The template need not be read, since the doomed one needs every block of it that the merge does. | That rests on the host's word too. |

### If the nodes fall behind

The factor of three holds only while a pass finds one checkpoint due in each sandbox. With *m* due, keep-last-*N* reads *m* + *N* − 1 checkpoints for them. That predicts 92 GETs for the run above, which made 90.
So nodes that fall behind read less for each deletion, and retention settles at a delay. This is calculated for the same fleet under keep-last-3.

| Each of three nodes can read | Due in a sandbox | A deletion is late by |
|--:|--:|--:|
| 11 Gbit/s | 1 | Nothing |
| 7.5 | 2 | 19 minutes |
| 5.6 | 4 | An hour |
| 3.7 or less | Ever more | It never catches up |

A late deletion costs no bytes unless a merge has come since, because the doomed checkpoints are ancestors of the kept ones. That is why the hosts' reading was left unbuilt.
The reading is limited in objects at once and not in bytes, so on a full link it may delay the replicas' traffic. That has not been measured.
