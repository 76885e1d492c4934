# Failed captures keep their room

- **Status:** open
- **Found by:** A model that tested the state disk's budget.
- **Tests:** `TestTwoVMsWhoseCapturesHaveFailedAreSavedInTurn` in `internal/agent`

## How it shows

Two VMs of 8 MiB share a disk of 12 MiB. One capture fails after 6 MiB, and the other then fails too. Each would fit alone, but no repeat works. Nor does `--no-vm`, which copies the unsaved memory.

## Cause

What a failed capture has written stays in its overlay, and the next capture writes over it.

## Why it is open

These were judged on paper, and none was built.

| Option | Why not |
|---|---|
| Punch out what a failed full capture wrote | A diff that the owner then saves by hand would lie on zeros, and be wrong. |
| Run captures in turn when room is short | One stuck VMM would hold up the others, and this case has no captures at once. |
| Give a capture a generation of its own, and drop that if it fails | The likely fix. Each tracker must then forget that it has copied those pages. |
