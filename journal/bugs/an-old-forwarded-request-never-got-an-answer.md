# An old forwarded request never got a final answer

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAForwardedRequestThatIsTooOldForALinkExpires` and `TestAFreshRequestReplacesALinkThatIsTooOld` in `internal/recoverer`
- **Cost:** Such a request is refused even in the few cases in which a later link would have been accepted. Its token is older than the window.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

By reading, and then in the first test, which failed without the fix. Each retry made three more links, and was told that the link was pending. Nothing was lost.

## What caused it

The receiving shard's horizon was behind, because its clock was slow or it had been without a leader, so it still took the request. It dates a link close to its request, and the parent's shard found each such link too old.

## How it was fixed

If a link has expired and the request is no newer than that link, the request gets `token_expired`. That is recorded like any refusal. A newer request still gets a new link.
