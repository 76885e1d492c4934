# An upgrade took an older agent's volume for damaged

- **Bugs:** too-old-volume
- **Status:** fixed
- **Tests:** `TestAnAgentDoesNotStartOnAVolumeThatIsTooOld` in `internal/agent`
- **Cost:** None.

## How it showed

By reading. A volume that an agent from before the last release had opened has no list of its files. The new agent would call it damaged, and its unsaved writes would be lost.

## The fix

The check before a start or a `SIGHUP` refuses while this boot has such a volume, so the earlier agent can save it. The test writes such a record by hand.
A server is not checked, since it must serve the other VMs. So if the program is replaced and the old server then crashes, the loss remains.
