# Failovers made a rebooted host's earlier life look alive

- **Bugs:** reboot-during-failovers
- **Status:** open
- **Tests:** `TestARebootDuringFailoversFencesTheEarlierLife` in `internal/agent`
- **Cost:** A leak. Nothing is lost.

## How it showed

In the promise check's configuration `secure`, with seed 37, a host rebooted during a rolling restart of the nodes. Its agent said that the state directory came from a machine that was still running,
and never fenced the earlier life. Ten holds stayed, and `status` showed a silent host.

## What caused it

`Detector.Unheard` counts from the start of the present leader if that has had no heartbeat. So for three intervals after each failover of shard 0, a dead holder looks as if it had just been heard from.
`resolve`, in `internal/agent/life/earlier.go`, takes twelve such looks as proof of life, and then forgets that life for good.

## What is left

All of it. No fix has been tried. A look should count only if the leader has really had a heartbeat. Until then, `tidemark fence` releases the holds.
