# One tenant filled the rows, and stopped everybody's saves

- **Status:** fixed
- **Tests:** `TestATenantThatFillsTheRowsIsStoppedAlone` in `test`, `TestFullMemoryRefusesOnlyLargeNamespaces` in `internal/catalog/policy`
- **Cost:** A large namespace gets no snapshot from 85% of the memory on, where it got no layer before. So a save that is under way then fails, and so does a sandbox's rollback. A balance is a few bytes longer.
- **Found by:** Two models that tested cb26539d.

## How it showed

With `rows_mib = 8`, about 880 snapshots with large labels, all of one tenant, had another tenant's first push refused.
And while saves were refused, 13,000 new sandboxes took the rows from 96% to 202% of their limit.

## What caused it

A shard knew that the memory was full, but not whose rows filled it. Only layers and snapshots asked, each with a check of its own.

## How it was fixed

Each balance has a weight, which estimates the bytes of the namespace's rows on that shard. It counts layers, snapshots, their labels, sandboxes and names.
`policy.AdmitRows` is the one rule, and every check of a namespace's quota goes through it. From 85% on it refuses a namespace that weighs more than an allowance, and from 95% on it refuses all.
The full node gossips the allowance, since the leader may have far more memory. A namespace that uses its allowance on every shard takes half of the last tenth.

A node measures its memory on a timer, and a shard hears of that a tick later. A leader now also counts each entry that it applies, so that a small node's last tenth is not gone by then.

## Other options

None of these was built.

- A default quota of snapshots. One snapshot takes between 300 bytes and 64 KiB, so any number either lets labels fill the memory, or takes most of the room from a cluster with one tenant.
- A share of the shard's rows. A small tenant may have all the rows of one shard, while another shard fills the node.
- Refusing rules like all else. A rule is how a full namespace makes room, and a namespace has only one.

## What is left

- Other large namespaces stop together with the one that has filled the memory. Only quotas can say which of them is to blame.
- Whoever may write to many namespaces has an allowance in each.
- Labels and sealed layers from before row format 12 have no weight, since counting them needs a pass over all rows.
- Holds, holders and tokens' records are never refused for lack of memory, since reading and deleting need them.
