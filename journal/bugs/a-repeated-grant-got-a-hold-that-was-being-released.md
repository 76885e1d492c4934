# A repeated grant got a hold that was being released

**Found by** a model that tested the Go SDK at cb26539d.

**How it showed.** A `Pin` under a grant timed out at a paused node, on a Host with no journal. Its repeat succeeded. The SDK then released that hold by itself, and the layer left the bucket.

**Cause.** A grant counted as in use only until its call returned. The abandoned request was still being repeated in the background, under the same token, in order to release its hold.

**Fix.** `abandonment` is now the one way to give a request up, and keeps its grant used until the hold is released. The repeat gets `ErrGrantUsed`, as documented. That covers opens and `AddLayers` too.
The first fix made the script loop for ever, because `api.ReasonOf` took that error for a broken connection. It now states its reason.

**Cost.** None.

**Test.** `TestAGrantStaysUsedWhileItsAbandonedHoldIsReleased` in `client`.
