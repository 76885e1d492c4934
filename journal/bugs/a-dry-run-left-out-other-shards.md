# A dry run left out the ancestors on other shards

- **Bugs:** C8
- **Status:** fixed
- **Tests:** `TestADryRunCountsWhatGoesOnOtherShards` in `test`
- **Cost:** A shard is marked again whenever more links to it are found dead, so a dry run can take a few times longer.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

With deletion paused, a template was kept only by a dead fork on another shard. `gc dry-run` announced 2 layers, and `gc resume` deleted 22.

## What caused it

Each shard was marked alone, and took every link's hold for a live reference.

## How it was fixed

A shard also reports the links that only garbage keeps. The command passes them to the shards of their parents, which count those holds as released, until no more are found.

## Limits

With more than about 20,000 dead links to one shard, the request is too large. The command then fails for that shard, and gives no number for it.

## Review

A second engineer read the change, and checked that the rounds end, since each link is passed on only once. No fault was found, and no new test was tried.
