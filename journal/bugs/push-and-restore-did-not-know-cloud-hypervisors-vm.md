# `push` and `restore` did not know Cloud Hypervisor's VM

- **Bugs:** cloud-hypervisor-push
- **Status:** fixed
- **Tests:** `TestPushRefusesWhatItWouldHaveToGuess` in `test`
- **Cost:** None.

## How it showed

`push --parent` gave a snapshot with `memory-ranges` and `state.json` another disk, and `restore` put another snapshot's disk beside those files. Only the agent had learnt those names.

## The fix

Both commands know that pair too. Unlike the agent they look into no file, so they do not recognise a VM under names of the user's own, and the guide says so.

## Names of the user's own
That left the same corruption for any other name. The agent, `push` and `restore` now share `internal/base/vmstate`, which looks for each VMM's mark. Writing its test showed five more gaps in the agent:
a QEMU stream that includes its memory, memory of an odd size, a renamed `state.json`, a state behind 64 other files, and a capture of a running VM that left the old state beside the new memory.

Files of whole MiB are not looked into. Those are the guest's memory and disks, so a guest could otherwise have its own checkpoints refused, and each first checkpoint would fetch a chunk of each.
Refusing every push that replaces some files and keeps others would need no marks, but it is what `--parent` is for. A VM whose state shows no mark has the same bytes as a set of disks, so that is an assumption of the guarantees.
