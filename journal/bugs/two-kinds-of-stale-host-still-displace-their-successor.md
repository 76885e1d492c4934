# Two kinds of stale host still displace their successor

- **Bugs:** stale-old-agent, fast-late-publish
- **Status:** open
- **Tests:** `TestAStaleAgentOfThePreviousVersionDisplacesNothing` and `TestALatePublishFromAFastClockDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** None.

## How it showed

A sandbox moves, and its new host confirms a checkpoint. `--keep-last` deletes that in favour of the old host's data in two cases that [the fix for late publishes](a-late-publish-outranked-confirmed-checkpoints.md) leaves:

- The old host runs an agent of the previous version, and goes on checkpointing.
- The old host's clock is fast, it opened the sandbox less than that lead before the new host's checkpoint, and its publish is late by about as much or more.

## What caused it

The previous agent names no writer, so each of its checkpoints counts as a new writer. And a writer's beginning is by its host's clock, whose lead a node sees only in a publish that is prompt.

## What is left

Neither has been fixed. These designs were thought through, and none was built:

- A node cannot refuse the previous agent without refusing every caller of the plain API, since their requests look alike.
- If such checkpoints displaced nothing for a week, they would fill quotas, and would then count by their dates all the same.
- If all of a holder's publishes counted as one writer, overlapping pushes of one host would lose data with right clocks.
- For the fast clock, a volume could take its beginning from the node's reply to its pin. `Create` and `push` have no such reply, so it needs a change of protocol.

Until then, upgrade the agents, and fence a host before its sandboxes run elsewhere.
