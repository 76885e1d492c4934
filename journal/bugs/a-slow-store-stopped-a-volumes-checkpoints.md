# On a slow store, a volume got one checkpoint, and a restarted agent got none

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAVolumeIsSavedAgainThoughHoldsTakeSecondsToConfirm`, `TestHoldsAreRecoveredThoughEachAnswerTakesSeconds` and `TestRollCallsAndSchedulesEndThoughAnswersTakeLong` in `internal/agent/volume`; `TestATimeoutGrowsWhileTriesUseAllOfIt` in `internal/base/backoff`
- **Cost:** In an outage, a checkpoint after an unfinished one takes longer to fail, and a repeated close or scheduled check waits for up to 2 minutes, not 20 s. While one shard stays down, a restarted agent can take as long to use another that has come back.

## How it showed

Each request to the store took 3 s. The first checkpoint succeeded, and every later one got "the checkpoint before has no outcome yet". At 1.2 s, an agent never recovered its holds after a reboot.

## Cause

The proof of a checkpoint's hold had 5 s, a background try at finishing it 5 s, a round of recovery 2 s, and a close 20 s. Each began again from nothing.
A read waits for the ownership record, and the SDK tries it for 4 s, then 8 s, then 16 s, so those limits were never enough.

## Fix

A proof that nothing can go on without has a minute. The other three limits are a `backoff.Timeout`, which doubles whenever a try has used all of it, up to 2 minutes, and is short again after a quick try.
A checkpoint's own caller still waits only 5 s for the proof, because it can have its snapshot without that.

A first version gave the proof 25 s, and left the close alone. It forgot the SDK's own tries, and a suspension did not end in 150 s.

## The same mistake elsewhere

A `backoff.Timeout` now also limits the check of all holds for a roll call, a schedule's look at its last checkpoint, the confirmation of a volume after a reboot, and the rescue of a memory image. These were found by reading, and the last two have no test of their own.
So it does [a host's registration](an-agent-never-registered-on-a-slow-store.md). [A command's cleaning up](leftovers-stay-on-a-slow-store.md) is still open.

Opening the journal and recovering it have a limit each. With one for both, an agent that had reached no node for minutes would have spent minutes on its first round, before it read anything on a proof.

These limits stay fixed, because what runs out of time goes on in the background or can be done without: the agent's question at its start, the wait for releases, a heartbeat, and `claimWait`, which begins only after the answer.

The first tests delayed requests in the HTTP transport, but the frequent calls use a mux connection. The tests now refuse that connection.

## Results

These are from the real programs, on a loaded machine. At 3 s for each request, two checkpoints took 74 s and 133 s, and a suspension 174 s. So a caller that allows 150 s still gives that up.
After a reboot, a volume was saved in 75 s at 1.2 s for each request, and in 168 s at 3 s. Much of that time goes to tries that were too short.
