# Two restores mixed their files

**Found by** a model that tested the command line at cb26539d.

**How it showed.** Two restores into one directory both succeeded, and left files of both snapshots. With no pause that showed twice in about 930 rounds.

**Cause.** Nothing kept their renames apart.

**Fix.** A restore locks the directory, from its check for a saved VM to its last rename. The second waits and is not refused, since programs may restore different files at once.

**Cost.** Restores into one directory take turns.

**Test.** `TestFilesOfTwoMomentsAreNotMixed` in `test`.
