# A volume's zeros passed for "unchanged"

**Found by** a model that tested the upgrade at cb26539d.

**How it showed.** Only the agent was upgraded. The `push --diff` of 1eaaa134 then kept the parent's bytes in all 512 blocks that had been zeroed.

**Cause.** Volumes had begun to show zeros as holes to every reader.

**Fix.** A reader sees holes only if it asks, as push and the balloon's guard do, or if the agent has `--show-holes`.
It asks with `O_DSYNC`, which means nothing else on a read-only descriptor, so an older agent and other file systems ignore it. A special offset in `lseek` would have made an older agent answer "no data". The answer is a bit in the handle, so it outlasts the server.
The setting is the agent's and not a volume's, because the danger comes from the programs on the host.

**Cost.** By default, `cp` reads a volume's zeros.

**Test.** `TestZerosAreHolesOnlyForReadersThatAsk` in `internal/agent`.
