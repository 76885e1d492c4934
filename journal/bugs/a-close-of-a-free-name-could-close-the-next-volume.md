# A close of a free name could close the next volume

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestACloseOfAFreeNameClosesNoLaterVolume` in `client/agentclient`
- **Cost:** None.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

`volume close` named a volume that was not open. If the call was repeated, as after a kill of the server, it could close a volume that had been opened under that name since.

## What caused it

The Go SDK looks the volume's ID up so that a repeat reaches no other. If it found none, it sent none, which matches every volume.

## How it was fixed

It then sends an ID that no volume has.

## Review

A second engineer read the agent's side of the call. A close with that ID matches no volume and succeeds, as a close of a free name did before.
