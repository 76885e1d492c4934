# A checkpoint just after a restore is refused

- **Bugs:** checkpoint-before-registering
- **Status:** open
- **Tests:** `TestACheckpointJustAfterARestoreIsNotRefused` in `internal/agent`
- **Cost:** A wrong answer: a final refusal for a state that passes by itself. Nothing is lost, and a later checkpoint saves every write.

## How it showed

In the promise check's configuration `pgdisasters`, with seed 39, an agent was frozen while the restored cluster started. When it woke, three checkpoints of one volume got `not_found`, and were told to call `RegisterHost`.
The agent registered again by itself 1.5 s later, and the next checkpoint succeeded. The guide to the agent mentions this refusal, but `not_found` also means that the volume is not open, so a caller cannot tell that it should try again.

## What caused it

A restore ends every holder. Only `KeepAlive`, in `internal/agent/life/heartbeat.go`, notices that, at its next heartbeat. Until then `CheckpointVolume` passes the catalog's refusal on.

## Why it is open

It was found too late for a fix to be built and tested. A call that gets `not_found` could ask for a heartbeat at once, and be repeated if the holder has changed since it began.
Opens should be treated alike, and an agent that is pointed at another repository must keep its refusal.
