# An upgrade took an older agent's volume for damaged

- **Bugs:** too-old-volume
- **Status:** fixed
- **Tests:** `TestAnAgentDoesNotStartOnAVolumeThatIsTooOld` in `internal/agent`
- **Cost:** None.

## How it showed

By reading. A volume that an agent from before the last release had opened has no list of its files. The new agent would call it damaged, and its unsaved writes would be lost.

## The fix

The check before a start or a `SIGHUP` refuses while this boot has such a volume, so the earlier agent can save it. The test writes such a record by hand.
At first a server was not checked, so the loss remained if the program was replaced and the old server then crashed. [It now refuses too](../loose-ends.md).
