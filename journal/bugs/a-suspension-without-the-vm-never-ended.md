# A suspension without the VM never ended

**Found by** a model that tested cb26539d.

**How it showed.** Once `memory.diff` had been written, each `suspend --no-vm` published a snapshot and failed with `unsaved_writes`.

**Cause.** The volume keeps the changes of a file that a checkpoint leaves out, and the close counted them.

**Fix.** The volume's record names that file. Only the close of a suspension in that very snapshot passes over it.

**Tests.** `TestASuspensionWithoutTheVMDropsWrittenMemory` in `internal/agent`.
