# A fenced host's read of memory hung

**Found by** a model that tested cb26539d.

**How it showed.** A read of mapped memory still waited after 60 s, although the host was fenced and the layers were gone.

**Cause.** Every error of such a read was tried again.

**Fix.** It fails once the bytes cannot be fetched and a node has refused a new hold because of the fence. The process gets `SIGBUS`. All other errors are still waited out.

**Tests.** `TestAFencedHostsReadOfReclaimedMemoryEnds` in `internal/agent`. `TestAReadOfMemoryWaitsForAHoldThatWasTakenAway` shows that other errors are waited out.
