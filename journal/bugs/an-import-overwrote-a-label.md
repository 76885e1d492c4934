# An import overwrote a label

- **Status:** fixed
- **Tests:** `TestAnImportReplacesNoLabelInSilence` in `internal/salvage/format4`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

The old value was gone.

## What caused it

The import needs that name.

## How it was fixed

The value moves to `tidemark.old.imported-from`, and the import says so.
