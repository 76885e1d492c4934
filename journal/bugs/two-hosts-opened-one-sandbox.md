# Two hosts were both told that they had opened one sandbox

- **Status:** fixed
- **Tests:** `TestNoAnswerShowsAPlaceThatTheBucketLacks` and `TestAnAnsweredOpenStaysPromisedInADoubt` in `internal/shard`, `TestSandboxesOutlastAnOutageAndTheLossOfAllDisks` in `internal/agent`
- **Cost:** Every open, takeover and close waits for a write to the bucket, and fails while that is down, whatever `wait_for_store` says.

## How it showed

A model that tested cb26539d opened a sandbox while the bucket was cut off, destroyed all disks, and ran `recover`. A rival's open then succeeded too, so two copies of the VM could run. Under load, `GetSandbox` also showed the writer of an open that was then lost.

## The cause

Opens were early, like pins. A receipt can always restore a hold, since holds do not exclude each other. It cannot restore a place that a rival has taken. The model showed this all along: `resumeExclusive` accepts a stale writer, and `resumeDurable` does not.

## The fix

A change of the place is now an ordinary write, which stamps the sandbox's row. So the open, the close, their repeats and any read of the sandbox wait until the bucket has it.
An answered open is never provisional again, not even in a doubt. The simulation has lost its excuse for a place that goes to a rival.

## What was not built

- **An option to stay early.** One early open beside a durable one still gives two VMs.
- **Turning on the agent's `--durable`.** That was an early open and a wait for its promise, which after a crash waited for every dead host.
- **Deleting the restoration of places.** A leader of the last release still answers early during an upgrade, and agents' journals may have its receipts. `TestAnEarlyOpenOfTheLastReleaseIsRestored` keeps that code tested. It can go once that release is no longer served.
