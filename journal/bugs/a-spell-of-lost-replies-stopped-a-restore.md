# A spell of lost replies stopped a restore

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARestoreOutlastsASpellOfLostReplies` in `test`
- **Cost:** A command that works on the bucket takes 15 s to report a store that does not answer.
- **Found by:** The promise check.

## How it showed

`backup restore` still exited with 1, and named one lost reply. That fault of the check loses a quarter of the replies for a few seconds. Nothing was changed, and it could be run again.

## What caused it

[The earlier fix](a-false-404-stopped-a-restore.md) made three tries, within half a second. The check of the bucket takes four writes and starts again if any fails, so at that rate all three tries fail about one time in three.
The failed run's record was not kept, so this cause comes from the code and the test.

## How it was fixed

`store.Patiently` still believes a refusal after three tries. While the store gives no answer, or reports a fault of its own, it goes on for 15 s.
