# A volume with no readable record lost its holds

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAVolumeWithNoReadableRecordKeepsItsHolds` in `volume`
- **Cost:** Until such a volume is repaired or closed, its host keeps all the images that it had at the start, and all the holds that no record names. Other volumes that are closed meanwhile may count as open.
- **Found by:** the tester of the last fixes, from a lead of an earlier tester

## How it showed

On a host with no witness, a volume's snapshot was deleted, and its record could not be read for the life of one server. The volume was listed as damaged, but its layers were collected.
After the repair, its checkpoints failed with `layer_condemned`, so all of its data was lost.

## What caused it

A new server releases each hold that no record names, and each image that nobody uses. A damaged volume kept its own only through the witness's copy of its record.

## How it was fixed

A volume with neither a record nor a copy may need any of them, so it keeps them all until it is closed. The test and the tester's script failed without the fix, and pass with it.
