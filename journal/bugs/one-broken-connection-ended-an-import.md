# One broken connection ended an import

- **Status:** fixed
- **Tests:** `TestAnImportOutlastsOneBrokenConnection` and `TestARegistrysPassingFailureIsNoFinalError` in `internal/agent`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

The import failed with a final error that had no reason.

## What caused it

Nothing resumed a download, and network errors had no reason.

## How it was fixed

A download goes on at its offset, with a range if the registry takes one. It gives up after five breaks with no new byte. Errors of the network, 5xx and 429 are `unavailable`. A name that does not exist stays final.
