# With PostgreSQL, a revoked node kept its shards and was believed

- **Bugs:** S12
- **Status:** fixed
- **Tests:** `TestARevokedNodeLosesItsShardsWithPostgreSQL` in `test`
- **Cost:** Each read and write on a multiplexed connection between nodes checks the certificate again.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Thirty seconds after its revocation a node still led its shard, and an honest node relayed a pin to it and passed its answer on.

## What caused it

A multiplexed connection was checked only when it was made, and the node's lease is in the database, which knows nothing of revocations.

## How it was fixed

`socket.Verifying` checks the other end before each write and after each read of an upgraded connection. A node whose own certificate is revoked reports that it is unfit, and so gives up its leases.

## Limits

A thief's program would not give them up, though no honest node believes it. It keeps them with PostgreSQL's password, which is another credential, and with which it could change any row.
Only the database can revoke that, so the guide's first steps are to change the password and to end the node's sessions.

## Review

A second engineer read the checks on plain and upgraded connections, and found no reply that skips them.
