# An unreadable record ended a mapped image

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAnImageOutlivesItsRecord` in `volume`
- **Cost:** The witness has one more small file for each image. Where [there is no witness](../../docs/internals/volumes.md#damage), the disk is still trusted, and such a record [still ends its image](an-unreadable-record-ends-an-image-with-no-witness.md).
- **Found by:** a tester of the clients, by reading, and the reviewer of that tester's fixes

## How it showed

A process had a memory file open, whose volume was closed and whose snapshot was deleted. For the life of one server, the image's record could not be read, or its directory was away.
Reads failed with `ESTALE`, and the layer was collected. After the repair, reads waited for ever.

## What caused it

A hold is kept only while a record names its owner. A broken volume keeps its holds through the witness's copy of its record, but an image had no such copy.

## How it was fixed

The witness lists images too, and has a copy of each one's record. An image needs nothing else, so a Manager that cannot read the record serves the image from the copy, and its volumes are no longer broken by that.
An image of an earlier version gets its copy when it is first adopted.
