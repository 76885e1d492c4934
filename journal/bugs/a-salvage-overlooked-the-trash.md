# A salvage did not report trashed snapshots that are not whole, and `undelete` confirmed them

- **Status:** fixed
- **Tests:** `TestASnapshotThatLacksALayerIsNotUndeleted` in `internal/tenancy/retention`, `TestASalvageReportsATrashedSnapshotThatIsNotWhole` in `internal/catalog/mend`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A snapshot was in the trash at the time that a salvage went back to, and its layer had been deleted since. `undelete` confirmed it and gave it its name, and `restore` failed.

## What caused it

`followLoss` did not follow the trash's references, and `Undelete` did not look at the chain.

## How it was fixed

The salvage reports it. `Undelete` makes the same check as a pin, and answers `unavailable`, since the object may be put back.

## Options, wrong guesses and limits

- A mere alarm refuses no undeletion. It may be false, and the time in the trash would run out meanwhile.
- A sandbox whose head is lost can still be undeleted. That is the only way to roll it back to a checkpoint that is whole.
