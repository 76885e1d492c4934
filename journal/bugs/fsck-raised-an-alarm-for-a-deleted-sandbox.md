# `fsck` raised an alarm for a lost sandbox that was in the trash

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestALostSandboxInTheTrashRaisesNoAlarm` in `test`
- **Cost:** None.

## How it showed

`gc accept-loss` gave up a sandbox's base, and the tester deleted the sandbox, as the guide says. Until it left the trash, each `fsck` exited with 5, paused the shard's deletion, and said to delete it. That was so in three of three runs.

## Cause

`status` names only live sandboxes that are lost, but `checkSandbox` in `internal/catalog/inspect` spared only those that are being purged.

## Fix

It also spares one in the trash whose row says that its loss was accepted. If it is undeleted, `status` and `fsck` name it again.

Sparing every sandbox in the trash would hide damage that nobody has accepted. So one that cb26539d gave up, whose row does not say so, is still reported until it leaves the trash.
