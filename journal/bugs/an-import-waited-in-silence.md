# An import waited in silence

- **Status:** fixed
- **Tests:** `TestAnImportSaysThatItWaitsForItsRegistry` in `internal/agent`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

Nothing was printed for two minutes.

## What caused it

The reads were not registered as waits.

## How it was fixed

They are now, like those of the store.
