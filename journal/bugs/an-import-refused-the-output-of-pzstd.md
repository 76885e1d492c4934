# An import refused the output of pzstd

**Found by** a model that tested cb26539d.

**How it showed.** `import` called a layer or an archive bad if `pzstd` had compressed it.

**Cause.** `isZstd` knew only the first bytes of a data frame. `pzstd` begins with a skippable frame.

**Fix.** It also accepts the sixteen kinds of skippable frame, which the decoder skips. Nothing else was tried.
The cost is that a plain tar file whose first name begins with those four bytes, one of them a control character, is now refused.

**Test.** `TestZstdMayBeginWithASkippableFrame` in `internal/image`.
