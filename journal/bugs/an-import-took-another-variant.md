# An import took another variant

**Found by** a model that tested the command line at cb26539d.

**How it showed.** `--platform linux/amd64` gave the image for `amd64/v3`, because the index listed that first.

**Cause.** The first platform that matched as a prefix won.

**Fix.** The exact variant comes first, with the baseline for none, and then the nearest lower one, as in containerd. Unlike there, a higher variant is the last resort where either side names none, since a configuration often leaves its variant out. We did not take containerd's library, which also gives `386` for `amd64`, and `arm` for `arm64`.

**Cost.** None.

**Test.** `TestTheNearestVariantIsChosenInAnyOrder` in `internal/image`.
