# Failovers made a rebooted host's earlier life look alive

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARebootDuringFailoversFencesTheEarlierLife` in `internal/agent`, `TestACloneFencesNobodyAfterAStallOfTheCatalog` in `internal/agent`
- **Cost:** `Holder` has the new field `not_yet_heard`. A rebooted host fences its earlier life up to three heartbeats later.
- **Found by:** The promise check.

## How it showed

In the promise check's configuration `secure`, with seed 37, a host rebooted during a rolling restart of the nodes. Its agent said that the state directory came from a machine that was still running,
and never fenced the earlier life. Ten holds stayed, and `status` showed a silent host.

## What caused it

`Detector.Unheard` counts from the start of the present leader if that has had no heartbeat. So for three intervals after each failover of shard 0, a dead holder looks as if it had just been heard from.
`resolve`, in `internal/agent/life/earlier.go`, takes twelve such looks as proof of life, and then forgets that life for good.

## How it was fixed

`ListHolders` now sets `not_yet_heard` if the present leader has had no heartbeat from a holder. Such a look counts neither as life nor as silence.

The same number misled in the other direction too. It includes time in which the catalog was stalled, so the first look after a stall could make a perfect clone fence an original that was running.
A holder that is not a suspect must now stay silent for three more looks in a row, each of which the catalog has answered.

## Limits

A node of an earlier version does not set the field. Until an upgraded node has first led shard 0, failovers can still make an agent leave its earlier life alone. That life then becomes a suspect, and `tidemark fence` releases its holds.

## Review

A second engineer read `resolve` against a failover or an error between any two looks, a holder that becomes watched again after a restore, and a fence that fails, and found no fault.
A dead holder can count as heard at three looks at most, of the twelve that are needed. He ran no new test.
