# A restore by name mixed two VMs

**Found by** a model that tested the command line at cb26539d.

**How it showed.** `restore SNAPSHOT DIR disk` left another snapshot's memory and state beside the new disk. The reverse, `memory state` beside another disk, passed too.

**Cause.** The check was skipped on purpose when files were named.

**Fix.** If the directory will have a saved VM, its state must be the snapshot's, and so must each file that stays under one of the snapshot's names. Their bytes are compared, so a restore in two steps works.
Comparing only the state would miss a disk that a VM has since written. A mark on the restored files would miss stores through a mapping.

**Cost.** The second step of a restore downloads the first step's files again, unless it has `--as-is`.

**Test.** `TestFilesOfTwoMomentsAreNotMixed` in `test`.
