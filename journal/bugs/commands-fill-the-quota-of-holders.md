# Commands that hand over a hold fill the quota of holders

**This bug is open.** A model found it while testing [the fix for containers' holders](containers-shared-the-holder-of-their-commands.md).

**How it showed.** With a quota of 10 holders, each `push --hold` ran with a new state directory, and its hold was released.
The tenth got `quota_exceeded`, and so did the registration of the agent's next boot. cb26539d passes. The default quota is 1,000.

**The cause.** Beyond half of the quota, a command takes a holder for one run, which `retireHolder` fences only if it holds nothing. Nobody looks at it again.

**No fix was tried.** `release` could fence a holder that it has emptied, but it cannot tell that the holder's command has ended, so it could end a later hold.
The catalog lacks the fact that a holder will take no more holds. Until then, fence such holders, raise the quota, or pass `--holder`.

**The test.** `TestCommandsThatHandOverAHoldLeaveRoomForTheAgent` in `test`.
