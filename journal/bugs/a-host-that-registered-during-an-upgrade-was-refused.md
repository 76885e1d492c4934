# A host that registered during an upgrade was refused by the old nodes

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAHostThatRegistersDuringAnUpgradeCanUseEveryShard` in `test`
- **Cost:** Shard 0 has one more row, and holders get no tags until every node has once answered.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A host registered with an upgraded node while an old one was down. When that one was back, its shard answered the host's pins with `not_found`. Registering again gives the same ID, so that lasted until the upgrade ended.

## What caused it

A holder got [a tag](ids-were-issued-again-after-a-rollback-of-everything.md) unless some node had said that it was of an earlier version. One that was silent for half a second counted as upgraded.

## How it was fixed

Every node must say that it accepts tags. Shard 0 then remembers that it has issued one, so a node that dies later holds nothing back.

## Review

A second engineer asked what happens if a node goes back to an older version after tags have been issued. Versions of format 9 that know no tags could then still lead, which [format 10 now prevents](an-older-node-ignored-newer-protections.md).
