# A node did not mend its copy of the keyring

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARunningNodeMendsItsOwnCopy` in `internal/security/keyring`
- **Cost:** A node reads one small file every 2 s.

## How it showed

A running node's `keyring.json` was deleted or damaged, and stayed so. The node could then not restart while the bucket was down, and had no copy to put back if the bucket lost its own.

## What caused it

`Cache.save` compared the keys with what it remembered having written.

## How it was fixed

It also compares the file with the bytes that it wrote.
