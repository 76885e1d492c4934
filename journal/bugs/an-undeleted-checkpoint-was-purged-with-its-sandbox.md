# An undeleted checkpoint was purged with its sandbox

- **Bugs:** undeleted-checkpoint-purged
- **Status:** fixed
- **Tests:** `TestSandboxes` in `test`
- **Cost:** It does not rejoin the sandbox's log if that is undeleted later.

## How it showed

A checkpoint was deleted, then its sandbox, and then the checkpoint was undeleted. It went for good when the sandbox left the trash. If that had already happened, it belonged to a sandbox that did not exist.

## The fix

Unless its sandbox is live, it comes back as a plain snapshot.
