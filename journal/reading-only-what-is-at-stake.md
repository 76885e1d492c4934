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
