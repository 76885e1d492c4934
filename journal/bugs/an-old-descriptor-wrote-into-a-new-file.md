# An old descriptor wrote into a new file

- **Bugs:** A21
- **Status:** fixed
- **Tests:** `TestALookupDuringARemovalRevivesNoDescriptor`, `TestAnOldDescriptorDoesNotReachANewFile` in `internal/agent`
- **Cost:** Each file that is made through the mount takes a symbolic link in the state directory, and removing a file waits for the writes to it that are under way.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A file was replaced with `mv` while a program had it open. That program's next write landed in the new file, and a checkpoint confirmed it.

## What caused it

A file's node ID was computed from its volume and its name alone.

## How it was fixed

The ID also covers a random value that is chosen, and recorded for later servers, before the file is made. A descriptor of an earlier file gets `ESTALE`. Files that came with the volume, or that an earlier release made, have no such value and keep their IDs.

## Review

A second engineer looked a name up while its file was being removed. That made a node with the first file's ID, which the next file then got, so the old descriptor wrote into it after all. A lookup now checks that the file exists under the lock that a removal holds.
