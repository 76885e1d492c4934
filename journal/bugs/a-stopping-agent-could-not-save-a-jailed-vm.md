# A stopping agent could not save a jailed VM

- **Bugs:** A18
- **Status:** fixed
- **Tests:** `TestAStoppingAgentStillSavesAJailedVM` in `internal/agent`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

After `SIGTERM`, the agent waited for a QEMU in another mount namespace, and refused every checkpoint of it with "is not mounted".

## What caused it

The supervisor unmounts at once if only a copy of the mount is in use. Each capture looked up the mount's device number in the table of mounts.

## How it was fixed

The first server of a mount records the number in the state directory, and later servers read it there.

## Review

A second engineer read the fix and ran the first reproduction again, and found no gap. No new case was run.
