# A snapshot with unnoticed damage displaces a good one

- **Bugs:** unnoticed-damage-displaces
- **Status:** open
- **Tests:** `TestADamagedSnapshotDisplacesNoGoodOne` in `test`
- **Cost:** Loss: under `--keep-last 1`, and only if the store damages or loses an object that it has confirmed.

## How it showed

The store changes some bytes in the middle of the newest snapshot's object, and the scrub has not come to it. `prune --keep-last 1` deletes the snapshot before it, which was the last that could be restored.
The same happens if the object is lost just after the check.

## What caused it

[The check before a deletion](a-snapshot-was-deleted-in-favour-of-one-that-was-not-there.md) reads only the end of each object.

## What is left

All of it. No check can end it: when the deletion is decided, an object that the store will damage a moment later looks just like one that it will keep.
Reading every byte of the successor's chain first would catch the damage that is there already. That was not built. It would send every sandbox's chain through a node for each checkpoint that is deleted.
Keeping more than one snapshot, or adding `--older-than`, gives the scrub time.
