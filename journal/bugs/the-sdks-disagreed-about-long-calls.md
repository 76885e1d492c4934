# The SDKs disagreed about long calls

- **Bugs:** DL8
- **Status:** fixed
- **Tests:** `TestCallsThatWaitForEveryShardAreNotGivenUp` and `TestTheSDKsAgreeOnWhichCallsAreLong` in `test/sdk`
- **Cost:** With no cluster, these calls now give up after 90 s by default, and not after 30.
- **Found by:** A model, by reading.

## How it showed

A proxy held back each reply for 17 s. In Python and TypeScript, `SetRetention`, `SetQuota`, `SetTrash` and a fresh `GetNamespace` all ended with `unavailable`, although the changes had been made.

## The cause

These calls wait for every shard. Go knew that, and waited for as long as the node answered probes. The other SDKs had shorter lists of such calls, and gave up each try after 2, 4, 8 and 16 s.

## The fix

Their lists have the four calls, and a test compares the three lists. Marking the calls in the proto and generating the lists would be better, but `GetNamespace` is long only with `fresh`.
