# A request that allowed a large reply was never answered

- **Bugs:** A6
- **Status:** fixed
- **Tests:** `TestARequestWithALargeReplyIsAnswered` in `internal/agent`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A process that called `ioctl` or `listxattr` on a volume's file with a buffer of more than 496 bytes hung for good, outlived `SIGKILL`, and kept its hold.

## What caused it

go-fuse refuses a request whose reply might not fit the buffer that it is given. The server took that refusal for "no reply is needed".

## How it was fixed

The server answers such a request with `ENOSYS`, as it does the same request with a small buffer.

## Review

A second engineer read the fix and ran the first reproduction again, and found no gap. No new case was run.
