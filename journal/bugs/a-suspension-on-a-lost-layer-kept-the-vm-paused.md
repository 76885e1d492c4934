# A suspension on a lost layer kept the VM paused

- **Status:** fixed
- **Tests:** `TestASuspensionOnALostLayerLetsTheVMRunOn` in `internal/agent`
- **Cost:** None. The VM is still paused for those 30 s.

## How it showed

A model that tested the clients found it. With a layer of the volume known to be lost, `volume suspend` did not end, and the VM stayed paused. It watched two runs, for 75 s each.

## The cause

A suspension keeps the VM paused until its publish ends, and that publish was [repeated for ever](a-push-waited-for-ever-on-a-lost-parent.md).

## The fix

The publish now fails after 30 s, so the suspension fails and the VM runs on. The volume keeps its writes, and the agent goes on repeating the publish in the background.
