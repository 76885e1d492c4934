# The log stays under the first root key

- **Status:** open
- **Tests:** `TestTheLogIsWrittenUnderTheNewestRootKey` in `internal/shipper`, which is expected to fail
- **Found by:** A model that tested cb26539d.

## How it showed

After `keys rotate` and `keys add-root`, the old master key and keyring recovered names and labels that were made later.

## What causes it

The log is always written under root key 1, which every copy of the keyring has.

## What was tried

Writing under the newest key is one line. Two cases of `TestEncryption` then failed: once that key was lost, the shard could not read its log, and never served again, although its disks were whole. So the loss of a later key would cost the whole catalog, and not only its snapshots. It was undone. A fix must let a shard go on from its disks then.
