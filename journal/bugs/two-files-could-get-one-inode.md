# Two files could get one inode

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestFilesWhoseHashesCollideGetDifferentInodes` in `internal/agent`
- **Cost:** The IDs of volumes and images are no longer consecutive.
- **Found by:** The reviewer of an earlier fix.

## How it showed

A reviewer found it by reading. With a collision forced, a read of one file returned the bytes of another.

## What caused it

An inode's number is 62 bits of a hash of the volume's ID and the file's name, and a new node replaced whichever had its number.
A tenant chooses the names in a snapshot, and could find one that hits another tenant's file in about 2^52 tries.

## How it was fixed

A file whose number is taken gets a new incarnation, which the next server finds in the notes. An image cannot change its number, so a tenant must not be able to take it beforehand.
Each new ID is therefore a random distance above the last.

## Review

A second engineer read the choice of numbers, also across a restart of the server, and found no fault.
