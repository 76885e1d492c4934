# A pause used up the 30 minutes in which a new rule deletes into the trash

- **Status:** fixed
- **Tests:** `TestAPauseDoesNotUseUpANewRulesTrial`, `TestAMistakenPruneOrANewRuleCanBeUndone` in `internal/tenancy/retention`
- **Cost:** One more row for each rule on each shard where it has deleted. A rule that seldom deletes uses the trash for its first 15 passes that do. Rules from before the upgrade get one more trial.
- **Found by:** A model that tested cb26539d.

## How it showed

A rule was set during `gc pause`, which ended 30 minutes later. Its very first deletions were for good.

## What caused it

Shard 0 fixed the end of the trial when the rule was set. An outage, damage, or a rule with nothing due yet used it up in the same way.

## How it was fixed

Shard 0 says only whether the rule has a trial. Each shard counts the time between the rule's deletions, in the decision that deletes, and at most two minutes of each gap (`expiry/trial.go`).

## Options, wrong guesses and limits

- Moving the end on shard 0 at `gc resume` misses outages, and pauses of other shards.
- The first attempt began the trial again if the version of the shard's pauses had changed. That was a wrong guess: a resume sets the version back to 0. Counting gaps needs no knowledge of why the rule stood still.
