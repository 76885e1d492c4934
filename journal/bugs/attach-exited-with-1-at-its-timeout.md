# `attach` exited with 1 at its timeout

**Found by** a model that tested cb26539d.

**How it showed.** The store gave 503, and `attach --timeout 3s` exited with 1. `restore` exited with 7.

**Cause.** The error was the context's own, which had no exit code.

**Fix.** The table of exit codes gives every command's deadline 7.

**Tests.** `TestAnAttachThatTimesOutExitsLikeOtherCommands` in `test`.
