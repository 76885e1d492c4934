# Every node that knew forgets a revocation

- **Bugs:** revocation-lost-everywhere
- **Status:** fixed
- **Tests:** `TestNodesThatAllHaveOldDisksServeNoRevokedCredential` in `internal/server/auth`
- **Cost:** Less than a loss or a wrong answer: if half of the nodes or more get old disks at once while the store is down, a revoked credential is let in until it is back.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

Both of the nodes that knew of a revocation came back with older disks, while the store was down. All three nodes answered each other, and let the credential in.

## What caused it

This is what remains of [one node's old disk](a-node-with-an-old-disk-forgets-a-revocation.md). Nothing in reach has the revocation.

## Why it is open

The nodes cannot tell this from an ordinary restart during an outage of the store. There they must let an admin in, because a pause has to take effect even while the shards give no answers, and here that admin may be the thief.
With three nodes, two restarts at once are a cold start, so the shards give the thief no answer either until the store, and with it the revocation, is back.

## How it ended

An answer from all nodes no longer confirms a list. It admits only `gc pause`, with which a thief can destroy nothing. Renewals of URLs, status and revocations are served on an old list as before, since running VMs must go on reading.
