# A push put a newer disk under a packed state

**Found by** a model that tested the command line at cb26539d.

**How it showed.** `push --parent` replaced the disk of a QEMU that was saved through gzip. The guest woke on another disk.

**Cause.** As [for a checkpoint](a-checkpoint-paired-a-packed-state-with-a-newer-disk.md), the check allowed every file that it did not know.

**Fix.** Checkpoints, pushes and restores share `vmstate.Find`, which now fails safe.

**Cost.** A binary file of no known format beside a guest's disk needs `--as-is`.

**Test.** `TestFilesOfTwoMomentsAreNotMixed` in `test`.
