# The local store's replay lost confirmed objects

- **Bugs:** E4, E8, E5
- **Status:** fixed
- **Tests:** `TestAnObjectOutlastsAFailedSyncAndAPowerCut`, `TestAnInterruptedReplayIsRepeatedUnderTheFirstMount`, `TestDamageInTheLogCostsNoOtherObject`, `TestDamageToTheLastConfirmedFrameIsNoticed` and `TestDamageInTheLogCostsNothingAfterAKill` in `internal/store/localstore`
- **Cost:** Each commit of small objects takes two syncs and one more block, a start that replays the log also syncs its objects, every start reads each segment to its end, and a damaged log keeps the store from starting until an operator accepts the loss. The log's format is unchanged.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

- After a failed sync and a restart, the store vouched for an object that a power cut then tore.
- A start under another mount ended during its replay. Back under the first mount, all the logged objects were gone.
- One flipped bit in the log silently dropped the 50 intact objects behind it, and brought back a replaced ownership record.

## What caused it

The replay trusted three things that it had not checked. A record that it could read might be only in the page cache, where a second sync does not write it. The note of the last cache stayed valid while a replay removed files. And the first bad frame was taken for the log's torn end.

## How it was fixed

`restoreObjects` first removes the note. It then writes each segment's last frame again, which is the only one whose sync can have failed, replays the log, and syncs the objects before the store answers.

`findFrames` looks for an intact frame at every block after a bad one. If there is one, the bad frame cannot be torn, and the store refuses to start. Skipping it in silence would not do, since it may have had the newer version of a record. The error names a file that an operator can create to start with all the intact frames. A frame's checksum already covers its segment's random name, so no new format was needed.

Each commit ends with an empty frame, which is synced after the one with its records. So a confirmed frame always has an intact one behind it. The previous version reads it as a frame with no records.

## Review

A second engineer found that damage to a segment's last frame still brought back a replaced ownership record in silence, which the empty frame ends.
And after a mere kill, a damaged log was refused and then replayed over files that were right; now those files are synced, and the log is retired.
