# A push mixed the files of two restores

**Found by** a model that tested the command line at cb26539d.

**How it showed.** A restore came between two of a push's opens. The snapshot had one VM's memory and another's disk.

**Cause.** Push watched its descriptors, and a file that is replaced does not change.

**Fix.** Once all inputs are open, each path must still name its file. A later replacement is harmless, so it is not refused.

**Cost.** None.

**Test.** `TestInputsAreOpenedAsOfOneMoment` in `files`.
