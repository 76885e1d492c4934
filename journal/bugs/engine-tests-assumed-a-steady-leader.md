# Tests of the engine assumed a steady leader

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestConformance` in `internal/engine/raft`
- **Cost:** None.
- **Found by:** The test itself, which failed now and then.

## How it showed
`TestConformance/3nodes/LargeBatch` failed in 2 of 8 runs with the race detector on one busy core. A node had stood still for 250 ms, and its followers had elected another leader.

## What caused it
The tests were wrong, and the system was right. A commit may fail with an unknown outcome when the leader changes, but a dozen tests took the leader once and treated any error as fatal.

## How it was fixed
The timeouts that depose a leader are now in `tuning`. The tests that are not about those timeouts call `steadyLeaders`, which raises them to seconds. Their checks are the same as before.
`TestFaultsUnderLoad` and the tests of the failure detector keep the real timeouts.

The three tests that slow the log by a chosen time keep their files on a tmpfs, because a busy disk doubled that time.

## Limits
With writes of over half a second, a handover just after an election can still fail, and cost another election. That is [the bound on a handover](handovers-gave-up-too-soon-on-slow-disks.md#limits).
