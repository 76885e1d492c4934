# A repeated open freed the place of a running writer

- **Bugs:** repeated-open-closes
- **Status:** fixed
- **Tests:** `TestARepeatedOpenThatIsRefusedItsBaseFreesNoPlaceInUse` in `internal/shard`
- **Cost:** None.

## How it showed

The shard of an encrypted base lost an open's hold. The writer saved a checkpoint, which dropped the base's key, and its agent restarted and repeated the open. That was refused its hold, so the node closed the sandbox, and a rival could be promised the place too.

## The fix

A refused open frees its place only if nothing has been saved since.
