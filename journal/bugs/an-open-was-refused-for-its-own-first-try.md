# An open was refused because of its own first try

**Found by** a model that tested cb26539d.

**How it showed.** The agent was reloaded during opens of sandboxes. Of 12 repeats, 8 got `sandbox_taken`, although nobody else wanted those sandboxes.

**Cause.** The new server freed the first try's place in the background, and sent the repeat before that was done.

**Fix.** An open waits for the host's own unsettled opens and closes of that sandbox, and of no other. That also covers an open just after a close, and one after a try that was given up.
Claiming the first try's hold, as a grant does, would have covered neither.

**Cost.** A rival can get the place between the first try and the repeat.

**Tests.** `TestAnOpenThatARestartCutsShortDoesNotRefuseItsRepeat` in `internal/agent`. It depends on a race, and failed in one of two runs without the fix. Its first version froze the node during the restart, and passed without the fix.
