# A push filled a preallocated diff's hole

**Found by** a model that tested the command line at cb26539d.

**How it showed.** A diff was made with `posix_fallocate` on ext4. The snapshot had zeros in its last page, and not the parent's bytes.

**Cause.** Push read the last byte before it asked for the holes, and a cached page of an unwritten extent counts as data.

**Fix.** A diff with unwritten extents is refused. Asking for the holes first is not enough, since anybody may have read the file. Taking those extents for holes is not safe either, since ext4 may fill short ones with zeros.
Blocks that are being written back look unwritten too, so such a file is synced and asked again. If the file system had filled every gap before the push, nothing shows that.

**Cost.** A preallocated diff is refused. A diff's extents are listed three more times.

**Test.** `TestFilesOfTwoMomentsAreNotMixed` in `test`.
