# `--abandoned-after` took a volume that saves with `--ttl` for dead

- **Status:** fixed
- **Tests:** `TestABranchThatSavesWithExpiriesIsNotAbandoned` in `internal/tenancy/retention`
- **Cost:** A pass may use a quarter more memory. If the writers of expiring snapshots do not fit in that, it deletes no abandoned branch.
- **Found by:** A model that tested cb26539d.

## How it showed

A volume had one lasting checkpoint, and then saved every 2 s with an expiry. The rule deleted the lasting one, and kept a short experiment that had come between.

## What caused it

A branch was dated by the snapshots that count as kept. One with an expiry, or with a lost layer, does not count.

## How it was fixed

Branches are dated in a step of their own, which sees those snapshots too (`retention/branches.go`). It remembers the last of each writer, and follows descent through them.

## Options, wrong guesses and limits

- Ranking them with the others would let thousands of expiring snapshots crowd the lasting ones out of memory.
- A snapshot that has already expired dates nothing. So a volume must save more often than its snapshots expire.
- A rule lists only the shards that have reported the namespace. A branch that resumes on another shard just as it becomes due can still be missed. That was only read.
