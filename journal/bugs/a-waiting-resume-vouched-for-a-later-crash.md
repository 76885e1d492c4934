# A waiting resume vouched for a later crash

- **Status:** fixed
- **Tests:** `TestAWaitingResumeVouchesForNoLaterCrash` in `client`
- **Cost:** A resume that is run before a crashed shard has started must be run again. The state has one more number.
- **Found by:** A model that tested cb26539d.

## How it showed

`gc resume --unclean-stop` waited through an outage of the bucket. A pin was granted, and the nodes crashed again, onto old disks. The command vouched for that crash too, and the held layer was deleted.

## What caused it

The SDK first sent no `pause_version`, and looked it up only after the refusal. That could be long after the operator's order.

## How it was fixed

The version is read once, before the first try. That alone was not enough, since the read can wait across a crash too. So the shard stores when the version changed, and reports its age.
The SDK uses no version that is younger than the order, which for `--restored` is from before the question. It allows 3 s for a slow reply; a cold start takes longer.

Two other ways were dropped on paper. A time limit on the read refuses harmless resumes on a slow network. An age that is kept in memory starts again with each leader, and refuses them at each failover.
The stored time is a node's wall clock, so leaders whose clocks differ widen or narrow the 3 s by that much. A leader of cb26539d reports no age, and its version is taken as it is.
