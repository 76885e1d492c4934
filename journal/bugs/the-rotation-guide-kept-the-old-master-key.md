# The rotation guide kept the old master key

**Found by** a model that tested cb26539d.

**How it showed.** After the guide's last step, the old master key still opened each node's keyring.

**Cause.** The guide said that the old key is the file's first line. That line is a comment.

**Fix.** The guide names the first line that begins with `tidemark-master-key:`. Dropping the comment from new files would not have helped those who have a file already.
It costs nothing, but whoever followed the old step should check their files.

**Test.** `TestTheRotationGuideNamesTheLineOfTheOldKey` in `test`.
