# A repeated copy vouched for a damaged one

**Found by** a model that tested cb26539d.

**How it showed.** The destination's store lost an object of a copy. `copy` again sent nothing, printed the same ID and exited with 0. The user deleted the original, and had nothing.

**Cause.** It trusted the destination's flag `missing`, which is set only once a scan has come by.

**Fix.** Every layer that a copy would share is read back and hashed, also under `--base` and for the copy of a child. The chain is sent from the first bad one.
All finished copies are tried, so that the next repeat finds the repaired one. A HEAD would have been cheaper, but finds only a missing object.

**Cost.** A copy downloads its shared layers from the destination, one stream at a time.

**Test.** `TestCopy/DamagedCopy` in `test`.
