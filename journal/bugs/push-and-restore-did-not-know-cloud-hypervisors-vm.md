# `push` and `restore` did not know Cloud Hypervisor's VM

- **Bugs:** cloud-hypervisor-push
- **Status:** fixed
- **Tests:** `TestPushRefusesWhatItWouldHaveToGuess` in `test`
- **Cost:** None.

## How it showed

`push --parent` gave a snapshot with `memory-ranges` and `state.json` another disk, and `restore` put another snapshot's disk beside those files. Only the agent had learnt those names.

## The fix

Both commands know that pair too. Unlike the agent they look into no file, so they do not recognise a VM under names of the user's own, and the guide says so.
