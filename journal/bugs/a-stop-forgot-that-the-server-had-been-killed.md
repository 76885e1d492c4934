# A stop forgot that the server had been killed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAStopAfterAKillRefusesCheckpoints` in `internal/agent`
- **Cost:** None beyond that of [the fix that it completes](a-killed-server-lost-mapped-stores-on-old-kernels.md).
- **Found by:** the tester of the fix for mapped stores on old kernels

## How it showed

With `--no-resend`, the server was killed while an exiting program's mapping was written back. The next server could not start, or had no inode for its note.
The agent was stopped with one `SIGTERM`, repaired and started. A checkpoint was then confirmed, and lacked up to 512 pages.

## What caused it

The supervisor recorded that nobody had been using the mount. For that reason the next server removed the notes of the mount's descriptors, and it never read the link that told of the kill.

## How it was fixed

A server first reads the link of the unused mount. If requests may have failed there, it removes the supervisor's record, and so treats that mount like any other that has ended.
It does so before it removes the link, so a crash in between changes nothing. The supervisor cannot decide this, because the server may still be answering requests when it unmounts.
