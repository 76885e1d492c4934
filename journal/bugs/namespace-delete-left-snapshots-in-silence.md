# `namespace delete` left snapshots in silence

**Found by** a model that tested cb26539d.

**How it showed.** It exited with 0 and listed nothing, in three ways. A checkpoint in `default` had the name `app:v1`. With `--now`, the 40th checkpoint had another namespace's name. The namespace was given as `team-*`.

**Cause.** It skipped every checkpoint, and at its end listed only the names that begin with the namespace. It took a pattern for an empty namespace.

**Fix.** It asks for the names of each checkpoint that goes with a deleted sandbox, and lists what they keep. A checkpoint that would outlive its sandbox is deleted like any snapshot.
A namespace that ends in `*` is refused unless something is in it, so one that really has such a name can still be deleted.

**Cost.** One listing of names for each checkpoint.

**Test.** `TestANamespacesDeletionLeavesNothingInSilence` in `test`.
