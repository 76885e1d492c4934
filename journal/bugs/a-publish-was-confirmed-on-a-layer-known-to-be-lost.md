# A publish was confirmed on a layer that was known to be lost

- **Bugs:** C6
- **Status:** fixed
- **Tests:** `TestNoPublishIsConfirmedOnALayerKnownToBeLost`, `TestNoPublishIsConfirmedOnALayerThatAnotherShardHasLost` and `TestFsckTellsOtherShardsOfALossBeforeItAnswers` in `test`, `TestAShardRemembersAnotherShardsLoss` in `internal/tenancy/retention`
- **Cost:** Publishes on a chain wait while it has an alarm, even a false one, after `gc resume` so do its pins, and a shard with missing layers and every other make two new calls each second, while each keeps a row for each such layer in a new table.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

`fsck` had named a lost layer. A checkpoint on top of it was confirmed, was shown as whole, and could not be read.

## What caused it

`View.Whole` ignores alarms, so that a false one refuses no pin, and publishes used the same test. `gc resume` forgot the finding altogether.

## How it was fixed

`Tx.Publish` asks `View.FindingIn`, which counts alarms, and answers `unavailable`. The flag `missing` comes from the same test.
`gc resume` turns an alarm into an ordinary missing layer, which stays until its object is seen or given up.
A shard that has missing layers tells the other shards every second (`ReportLosses`), since descendants may be anywhere.

At first the others kept a report in memory, for 30 s and for at most 10,000 layers. They now commit it, so it outlasts a change of leader and an outage of the sender.
They forget a loss only when its own shard answers that it has ended (`ConfirmLosses`). `fsck` tells the other shards before it answers.

[The time before a report arrives](a-publish-is-confirmed-before-a-loss-is-reported.md) needed a fix of its own.

## Review

A second engineer tested whether a shard that is stopping withdraws its report, and it does not.
A third saw the test of committed reports fail without them, and the mutant `lossesStayOnTheirShard` caught. A report was cleared wrongly once its layer had been given up, and that is fixed.
