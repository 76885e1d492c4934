# On a slow store, a volume got one checkpoint, and a restarted agent got none

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAVolumeIsSavedAgainThoughHoldsTakeSecondsToConfirm`, `TestHoldsAreRecoveredThoughEachAnswerTakesSeconds` and `TestPatienceGrowsOnlyAfterATryThatHasUsedAllOfIt` in `internal/agent/volume`
- **Cost:** In an outage, a checkpoint after an unfinished one takes longer to fail, and a repeated close waits for up to 2 minutes, not 20 s. While one shard stays down, a restarted agent can take as long to use another that has come back.

## How it showed

Each request to the store took 3 s. The first checkpoint succeeded, and every later one got "the checkpoint before has no outcome yet". At 1.2 s, an agent never recovered its holds after a reboot.

## Cause

The proof of a checkpoint's hold had 5 s, a background try at finishing it 5 s, a round of recovery 2 s, and a close 20 s. Each began again from nothing.
A read waits for the ownership record, and the SDK tries it for 4 s, then 8 s, then 16 s, so those limits were never enough.

## Fix

A proof that nothing can go on without has a minute. The other three limits are a `patience`, which doubles whenever a try has used all of it.
A checkpoint's own caller still waits only 5 s for the proof, because it can have its snapshot without that.

A first version gave the proof 25 s, and left the close alone. It forgot the SDK's own tries, and a suspension did not end in 150 s.
