# Adding a master key replaced a symbolic link

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAMasterKeyIsAddedToTheFileBehindALink` in `internal/security/keyring`
- **Cost:** None.
- **Found by:** A tester of the clients suspected it, and another reproduced it.

## How it showed

The key's file was a link to the copy that is kept safe. `keys add` put a regular file in the link's place. After the rotation, the safe copy opened nothing, although its owner thought that it had the new key.

## What caused it

The file was read through the link, and then replaced by a rename.

## How it was fixed

The path is resolved first, and a link that leads nowhere is refused. The test and the tester's script failed without the fix, and pass with it.
