# A publish was confirmed on a layer that was known to be lost

- **Bugs:** C6
- **Status:** fixed
- **Tests:** `TestNoPublishIsConfirmedOnALayerKnownToBeLost` and `TestNoPublishIsConfirmedOnALayerThatAnotherShardHasLost` in `test`
- **Cost:** Publishes on a chain wait while it has an alarm, even a false one, after `gc resume` so do its pins, and a shard with missing layers makes a new call to every other each second.

## How it showed

`fsck` had named a lost layer. A checkpoint on top of it was confirmed, was shown as whole, and could not be read.

## What caused it

`View.Whole` ignores alarms, so that a false one refuses no pin, and publishes used the same test. `gc resume` forgot the finding altogether.

## How it was fixed

`Tx.Publish` asks `View.FindingIn`, which counts alarms, and answers `unavailable`. The flag `missing` comes from the same test.
`gc resume` turns an alarm into an ordinary missing layer, which stays until its object is seen or given up.
A shard that has missing layers tells the other shards every second (`ReportLosses`), since descendants may be anywhere.

## What is left

Another shard hears of a loss about a second late, and so does its next leader. It forgets after 30 s without a report, and hears of at most 10,000 layers of each shard.

## Review

A second engineer tested whether a shard that is stopping withdraws its report, and it does not. The delay of a second was not attempted.
