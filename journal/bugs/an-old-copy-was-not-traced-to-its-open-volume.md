# An old copy was not traced to its open volume

- **Bugs:** old-copy-of-open-volume
- **Status:** fixed
- **Tests:** `TestACopyFromBeforeTheUpgradeIsKeptWhileItsVolumeIsOpen` and `TestASquashDuringTheUpgradeClosesNoVolume` in `internal/tenancy/retention`
- **Cost:** The first listing of a page with copies that an earlier version made over a week ago reads all holds twice; such a copy counts as open until every shard is upgraded, and has done that within 2 s.
- **Found by:** a second look at the argument that a stale host's reopening had no fix left to try

## How it showed

An earlier version squashed a volume's last checkpoint, and the volume stayed open without making another. A week later a stale host opened the sandbox again, and `--keep-last` deleted the copy.
If the squash ran during the upgrade, from a shard whose turn had not come to one whose turn had, it did not even take the week.

## What caused it

The copy names neither its original nor that one's holder, so it was thought that nothing led to the volume's hold. In the second case, the squash's release of its own upload was taken for the volume's close.

## How it was fixed

A copy has the date of its original, and the original's head keeps that date for as long as it is held. So once the week is over, all shards search all holds for one on a layer of that date whose snapshot is deleted (`mayHoldOriginal` in `internal/catalog/policy/search.go`).
Its writer becomes a successor of the copy, as in any other search. A close that comes [before the search](a-volume-can-close-before-it-is-searched-for.md) is remembered too. Within the week, a release of the copy closes nothing.
The new test also showed that an older snapshot of the same publisher could pass for the last of a writer of format 8, so that opening it counted as a resume. It no longer can.

`TestACopyFromBeforeTheUpgradeIsKeptForAWhile` left its volume open, and wanted the copy to go after the week, which was this bug. It now closes the volume first, and its assertions are the same.
A second engineer checked that change. The old test contradicted the guarantee for open volumes. The new one is as strict: the copy must stay within the week with nothing else to keep it, and must go afterwards.
The open volume is now the case `StaysOpen`, and `TestASquashDuringTheUpgradeClosesNoVolume` has it within the week.
`TestACopyFromBeforeTheUpgradeIsKeptWhileItsVolumeIsOpen` now releases the squash's hold, where it had fenced its holder. Another reader found it as strict, and its old text passes too.

## Limits

If the volume makes another checkpoint before the search, only that one is known to be its own.
