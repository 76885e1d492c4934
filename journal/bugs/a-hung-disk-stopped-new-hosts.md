# A node whose disk hangs serves no new host

- **Bugs:** hung-disk-stops-new-hosts
- **Status:** fixed
- **Tests:** `TestANewHostIsLearntWhileTheFileOfHostsHangs` in `internal/server/auth`
- **Cost:** None.
- **Found by:** A model that read the code.

## How it showed

With TLS, such a node failed the calls of every host that registered afterwards.

## What caused it

All callers share one request for the list of hosts, and that request also wrote the list to its file.

## How it was fixed

The file is written in the background, one write at a time. It was never synced, and a host that it lacks only waits for shard 0.
