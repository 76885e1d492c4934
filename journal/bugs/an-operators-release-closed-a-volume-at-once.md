# An operator's release closed a volume at once

- **Bugs:** operators-release-closes
- **Status:** fixed
- **Tests:** `TestAVolumeStaysOpenUntilItsAgentCanReplaceAHoldThatWasTakenAway` and `TestAScriptsOwnReleaseIsAClose` in `internal/tenancy/retention`
- **Cost:** A field in `Release`; if a sandbox is rolled back on another host within ten minutes after `tidemark release` of its volume's hold, the volume's last checkpoints stay until the next opening.
- **Found by:** the author of the fix for a replaced hold, who noted it as a limit

## How it showed

An operator releases an open volume's hold. The agent notices within four minutes, and takes another. If a stale host opened the sandbox meanwhile, `--keep-last` deleted the volume's checkpoint.

## What caused it

The operator's request was the same as that with which an agent closes a volume.

## How it was fixed

`tidemark release` sets `by_operator`, and the volume then counts as open for ten more minutes. The agent's new hold opens it again, as before.

That is only for a writer that has named itself. A script of `add`, `publish` and `release` names none, and the push that follows it must still displace its snapshot.
[Some cases are left.](a-release-by-somebody-else-can-close-a-volume.md)
