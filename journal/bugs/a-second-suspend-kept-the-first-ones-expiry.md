# A second suspend kept the first one's expiry

- **Status:** fixed
- **Tests:** `TestASuspensionGetsTheSnapshotThatItAsksFor` in `internal/agent`
- **Cost:** The repeat of a failed suspension with a lifetime makes another, empty snapshot.
- **Found by:** A model that tested cb26539d.

## How it showed

`suspend --ttl 20s` saved, and failed to close. A `suspend` with no lifetime then answered with that snapshot, and the only copy expired. Labels and the namespace were ignored too.

## What caused it

The note of a suspension did not have its request.

## How it was fixed

The receipt has the request, and is compared as a checkpoint's is. While the volume is open, a difference saves it again. So does any expiry, because the first try has used up part of the lifetime. After the close, a difference gets `token_mismatch`, which names the snapshot. [Receipts](../receipts.md) has the design.
