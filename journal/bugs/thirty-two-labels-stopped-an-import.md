# Thirty-two labels stopped an import

- **Status:** fixed
- **Tests:** `TestASnapshotWithTheMostLabelsIsImported` in `internal/salvage/format4`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

Every run stopped at the same snapshot.

## What caused it

The import adds a label, and a refusal ended the whole run.

## How it was fixed

The three labels that copies and imports add do not count towards the limit. A snapshot that is refused as invalid is left out and named.
