# Correcting a salvage forgot writers and tickets

- **Bugs:** corrected-salvage-forgets-hosts
- **Status:** fixed
- **Tests:** `TestWritersKeepTheirPlacesWhenASalvageThatWentTooFarIsCorrected` in `internal/agent`, `TestTheDisksKeepTheTicketsAndWritersThatAnEarlierSalvageLost` in `internal/catalog/mend`
- **Cost:** One more replay for each salvage that is undone. A sandbox that was closed while it did not exist needs a takeover.

## How it showed

A salvage went back to before a sandbox was created, and a second one brought it back. The newest rows lacked it, so its running VM lost its place, and another host opened it without a takeover. After a rollback of the bucket, `--disk` likewise dropped the tickets that a first salvage had not seen.

## The fix

The last rows of every cluster since the chosen time count, and a later cluster's lack of a sandbox deposes nobody. A disk keeps the tickets of the holders that have no newer one. A checkpoint that succeeds ends a volume's standing as deposed.
