# Commands stayed fenced until a reboot

- **Status:** fixed
- **Tests:** `TestCommandsWorkAfterTheirHolderIsFenced` in `test`
- **Cost:** A command makes one more call for each fence that its directory has had in this boot.
- **Found by:** A model that tested cb26539d.

## How it showed

A killed push's holder was fenced, as the guide says. Every later command on that machine got `holder_fenced`.

## What caused it

Registering again gave the same holder, and did not say that it was fenced. Only the agent knew how to begin another life.

## How it was fixed

`RegisterHost` says so, and the command takes the next number of its `ids.Life`. A new state directory has [a new holder](containers-shared-the-holder-of-their-commands.md) anyway.
