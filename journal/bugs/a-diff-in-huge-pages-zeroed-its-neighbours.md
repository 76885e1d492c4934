# A diff in huge pages zeroed its neighbours

**Found by** a model that tested the command line at cb26539d.

**How it showed.** A diff of 3 pages lay on a tmpfs with huge pages. In the snapshot, 1,533 other pages were zeros.

**Cause.** Push believed `SEEK_DATA` on any file system.

**Fix.** `holes.CheckExact` refuses blocks over 4 KiB. Except on ext4 and XFS, it also writes a trial file beside the diff, which must keep one block of zeros between two holes. We ran ext4 and tmpfs.
A diff that was copied still cannot be told from its original. That would take a list of pages from the VMM.

**Cost.** A diff is refused on a file system that fails the trial, or allows none.

**Test.** `TestFilesOfTwoMomentsAreNotMixed` in `test`.
