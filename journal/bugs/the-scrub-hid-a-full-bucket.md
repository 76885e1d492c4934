# The scrub hid a full bucket

- **Status:** fixed
- **Tests:** `TestTheScrubDoesNotHideAFullBucket` in `internal/store`
- **Cost:** None.
- **Found by:** A model that tested the operator's runbooks.

## How it showed

The store refused 70 pushes in a row, and `status` exited with 0. With the scrub off, it reported the full bucket after 6.

## What caused it

A node tries the quota itself when an upload is overdue. But it took any object of that size which it looked at for the upload, however old.

## How it was fixed

Only what a seal finds counts as an arrival. Awaiting the upload's own key would also work, but each slow upload among many would then cause a trial write.
