# `gc dry-run` hid the trash and the sandboxes that a resume deletes

- **Status:** fixed
- **Tests:** `TestADryRunNamesTheTrashAndTheSandboxesThatAreDue` in `test`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A snapshot and a sandbox were undeleted, and another sandbox's expiry was extended. A salvage went back to before that. The guide's check showed nothing, and `gc resume --restored` deleted all three for good, in 2 of 2 runs.

## The cause

The dry run counted garbage, rules and snapshots' expiries. It did not read the two other indexes by which a shard deletes: those of the trash, and of sandboxes that are due.

## The fix

Each shard reads both, and the command names what it finds. It looks an hour ahead, so it also shows what falls due before the operator resumes.

## Other options, and limits

- Listing each namespace from the command line would read every sandbox, and needs a list of the namespaces that have only sandboxes.
- A fresh stay for all the trash when a pause ends was not built. It would rewrite every row, and help neither an expiry nor an operator who is not told.
- A shard names 1,000 of each kind, and says if there are more.
