# A late page of a namespace's deletion took a later name

**Found by** a model that tested cb26539d.

**How it showed.** A deletion of a namespace was interrupted, and a snapshot was then named to keep it. The late page deleted both, for good with `skip_trash`.

**Cause.** A page had the IDs that were found, but listed their names only when it deleted them.

**Fix.** The page now has a checksum of each snapshot's names, from when it was found. A snapshot with other names is left as changed. The names themselves could make a token of megabytes.
A token of the last release has no checksums, so it leaves named snapshots to another run.

**Cost.** One listing of names for each snapshot that is found.

**Test.** `TestALatePageOfANamespacesDeletionTakesNoLaterName` in `test`.
