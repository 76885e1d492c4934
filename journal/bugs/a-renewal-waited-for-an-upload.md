# A renewal waited for an upload

**Found by** a model that tested cb26539d.

**How it showed.** A renewal came in good time before the deadline, and waited behind a slow checkpoint, which got `grant_lapsed`.

**Cause.** Both needed the lock `Volume.publishing`. And a publish went by the terms that its layer's hold got when the upload began.

**Fix.** A checkpoint lends that lock to renewals while it builds and uploads. Its publish then cites the renewal's hold too, and a node goes by that if the first hold's terms have lapsed. If they lapse before the layer is added, the layer is built again.
Uploading again after a refused publish was rejected: an upload that takes longer than a grant would never end. Citing the renewal first was rejected, because the journal takes the first hold for the draft's.

**Cost.** A node of the previous version still refuses such a publish, and the next checkpoint then works.

**Tests.** `TestARenewalDoesNotWaitForAnUpload` and `TestACheckpointOutlastsAGrantThatIsRenewedDuringItsUpload` in `internal/agent`.
