# A refusal advised an empty bucket

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestTheFilesOfAnUnreleasedVersionAreRefused` in `test`

A node that was started on a directory of 8dea747 exited with "use an empty directory and an empty bucket". An operator who emptied the bucket would have lost every snapshot,
although `salvage import` can copy them. The message was never updated for that command.

The refusals of such a directory and of such a bucket now share one text, `store.ImportAdvice`: keep both, take a backup with the old version, and import.
The refusals of a later bucket format and of unreleased row formats no longer speak of an empty bucket either. The fix has no cost.
