# A failed restore left its directory half new

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestFiles` in `test`
- **Cost:** One more link and unlink for each file that is replaced. Where no hard link can be made, the file's name is missing for an instant.
- **Found by:** A tester of the clients and connectors.

## How it showed

`DIR/memory` was a bind mount. `restore` replaced `disk`, failed to replace `memory`, and exited with code 1. The old disk was gone, and the new one lay beside the old memory.

## What caused it

The files were renamed one after another, and nothing was undone.

## How it was fixed

Each old file keeps a second name until all renames, and the sync of the directory, have succeeded. After a failure, the old files are put back and the added ones are removed.
If that fails too, the error says where the old file is. The scenario `AFileCannotBeReplaced` shows it.

## Limits

A kill between two renames still leaves a mixture, which is [an open bug](a-killed-restore-leaves-old-and-new-files.md).
