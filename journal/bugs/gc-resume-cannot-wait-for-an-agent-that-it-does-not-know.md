# gc resume cannot wait for an agent that it does not know

- **Bugs:** unknown-silent-agent
- **Status:** fixed
- **Tests:** `TestDeletionWaitsForASilentAgentThatIsYoungerThanTheBackup` in `internal/agent`
- **Cost:** A loss of the volumes on a host that the recovered catalog does not know as an agent's, if that agent is silent until an operator has resumed deletion.
- **Found by:** the engineer who made `gc resume` wait for silent agents

## How it showed

A host was added after the backup, opened a volume, and was frozen through a whole restore. `gc resume --restored` did not wait for it.

## What caused it

The only record of that host was in the commits that were lost. A forced start of shard 0 can lose it too. An agent of an earlier version never says that it is one, so it has no such record at all.

## What was tried, and what is left

[The roll call](gc-resume-did-not-wait-for-a-silent-agent.md) covers every agent that the backup or the surviving log knows. A host that has rebooted since is named too, until its earlier life is fenced.
For the rest, nothing in the catalog or the bucket differs from a cluster that never had that host, so no change to `gc resume` alone can help.

Not tried: a list of agents in the bucket, written before an agent may open a volume. That is a new format, would make registering depend on the store, and needs a way to fence a host that has no holder.
Until then, the runbook has the operator compare `tidemark holders` with their own list of hosts.

## How it was fixed

The log is that list. A ticket is shipped before it is issued, and `salvage` takes the tickets and holders from shard 0's newest rows, however far it goes back otherwise.
