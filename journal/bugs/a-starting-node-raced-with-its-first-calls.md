# A starting node raced with its first calls

**Found by** the race detector, once, in `TestStoredDataOpens`.

**Cause.** A node was already calling its peers when it set the function that vets their certificates.

**Fix.** That function is now stored atomically. A connection that is made before it is set is still not vetted.

**Test.** Only that run has shown it.
