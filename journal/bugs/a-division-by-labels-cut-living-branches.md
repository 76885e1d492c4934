# A division by labels made living branches look abandoned

- **Status:** fixed
- **Tests:** `TestAWriterIsFollowedAcrossLabelsIfTheFamiliesDoNotFitInMemory` in `internal/tenancy/retention`
- **Cost:** If a writer in such a namespace changes its labels, or there are over a million writers, a pass lists it once more for each 45,000 snapshots. It takes up to 32 MiB more.
- **Found by:** A model that tested the fix of [large families](a-large-family-was-never-cleaned.md).

## How it showed

A namespace had keep-last 2 with `abandoned_after`, and kept 9,000 snapshots with 8 KiB of distinct labels. About 130,000 with small labels weigh as much. Twenty VMs had an old checkpoint each, and had just saved again under other labels. The rule deleted 14 of the 20 old checkpoints, although each was one of its VM's last two. Among 900 snapshots it deleted none.

Without `abandoned_after`, a plan or a prune missed snapshots that were due, and did not say `incomplete`.

The lead came from comparing little memory with unlimited memory on random histories with 30 sets of labels. In 165 of 400, little memory found more to be due. With equal dates, squashes, sandboxes, `per_label` or spared snapshots, it never did.

## What caused it

If the families do not fit in memory, a listing divides them into parts, and judges each alone. Under a rule that names no label, each set of labels is a family. But a writer's own line crosses labels, so a part lacked the later steps that showed its branches to be alive.

## How it was fixed

Each part's listing notes on which side each writer is. If one is on both, or they are too many to note, the part finds nothing abandoned, and the whole group is judged in windows of dates. In 400 such histories none then found more, and each of the 204 complete runs found the same.

| Design | Outcome |
|---|---|
| Find nothing abandoned in any part | Not built. `abandoned_after` would stop for good in a large namespace. |
| Divide only by groups, and always use windows within one | Not built. Windows give up beyond three million snapshots, or 30,000 lines that cross them. Parts judge many more, and rightly if no writer changes its labels. |
| Use windows only if a writer crosses | Chosen. |
