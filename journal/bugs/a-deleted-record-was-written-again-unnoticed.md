# A deleted record was written again unnoticed

- **Status:** fixed
- **Tests:** `TestDoctorFailsAStoreThatIgnoresIfMatchOnAMissingKey` in `test`, `TestADeletedObjectIsNotReplacedOnAStoreThatWouldAllowIt` in `internal/store/s3`
- **Cost:** One PUT at a node's start and each half hour. On such a store, one HEAD for each write of a record.
- **Found by:** A model that tested cb26539d.

## How it showed

On a store like MinIO 2025-01-20, a shard whose record had been deleted went on confirming, and `doctor` passed.

## What caused it

No probe tried `If-Match` on a missing key.

## How it was fixed

Nodes and `doctor` probe for it. Refusing the store would have stopped clusters that work. So the client makes up for it, as for ignored checksums: it sends a HEAD before each conditional PUT. A deletion between those two still goes unnoticed, which is why `doctor` fails the store.
