# The log stays under the first root key

- **Status:** fixed
- **Tests:** `TestTheLogIsWrittenUnderTheNewestRootKey`, `TestAChangeOfKeyIsFollowedByABase` and `TestARootKeyThatANodeHasYetToHearOfIsNotLost` in `internal/shipper`; `TestEncryption` in `test`
- **Cost:** One base for each shard after `keys add-root`. If every copy of the newest root key is lost, the log's past goes with it, and only the nodes' disks have the catalog.
- **Found by:** A model that tested cb26539d.

## How it showed

After `keys rotate` and `keys add-root`, the old master key and keyring recovered names and labels that were made later.

## What caused it

The log was always written under root key 1, which every copy of the keyring has.

## What was tried

Writing under the newest key is one line. Two cases of `TestEncryption` then failed: once that key was lost, the shard could not read its log, and never served again, although its disks were whole. So the loss of a later key would cost the whole catalog, and not only its snapshots. It was undone. A fix must let a shard go on from its disks then.

## How it was fixed

The log is written under the newest key. The first try failed only because the start of a shard waited for a head that it could not open. A leader already began the log anew in that case.
Such a head now counts like a damaged one: the shard starts from all its disks, and the ownership record, which needs no key, decides whether they may serve. A head under the first key that does not open still stops the start.

Three more rules keep the catalog safe.

- A node may hear of a new key two seconds after another has used it. A key therefore counts as lost only once the node has read the bucket's keyring since it first missed that key.
- While the bucket's keyring lacks the newest key, or conflicts with the node's, the log goes back to the first key. What is confirmed then can be recovered without the nodes' disks, and can also be read by a thief of that key.
- Each change of key causes a base, so that a recovery needs only one key.

## What is left

Tickets' stubs stay under the first key, because nothing would write them again. They have the names of hosts, and nothing of tenants'.

Keeping only the head's positions under the first key would spare the start from all disks. It was not built, because nodes of the earlier version could not read such a head.
