# A node did not mend its copy of the keyring

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARunningNodeMendsItsOwnCopy` in `internal/security/keyring`, `TestANodeMendsItsCopyWhateverTheBucketSays` in `internal/security/keyring`
- **Cost:** A node reads one small file every 2 s.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A running node's `keyring.json` was deleted or damaged, and stayed so. The node could then not restart while the bucket was down, and had no copy to put back if the bucket lost its own.

## What caused it

`Cache.save` compared the keys with what it remembered having written.

## How it was fixed

Each refresh first compares the file with the bytes that the node last wrote, and writes them again if it differs.

## Review

A second engineer removed the file while the bucket was down, had a damaged keyring, or had other root keys. The first fix mended it in none of those cases, because it ran only after a good comparison with the bucket, and in the last a restart then forgot the node's root key. The repair now comes first; the new test failed without that.
The guide's way out of a conflict still works, since it stops the node before it moves the file.

A third engineer read the repair beside the rotation of master keys and the guide's ways to recover, and found no fault. It writes only bytes that the node has already had on its disk.
