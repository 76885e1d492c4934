# Only slow replies leave the store's time behind

- **Bugs:** only-slow-replies
- **Status:** fixed
- **Tests:** `TestASlowReplyDoesNotSetTheStoresTimeBack/IfItIsTheFirst` in `internal/store`
- **Cost:** Less than a loss: a leader whose own clock is slow too can date a snapshot early.
- **Found by:** The promise check, with seed 52.

## How it showed

It is what remains of [the bug of slow replies](a-slow-reply-set-the-stores-time-back.md). Only the test has shown the case of a first reply that is slow.

The tester of that fix found another, which the test does not cover. With a clock that was 5 s slow and replies that took 0.9 s, 9 of 232 snapshots were dated 1.1 to 2.1 s early. Such replies count as prompt.

## What caused it

A reply's date is from some moment between the request and the reply. If every reply is slow, nothing says which.

## What was tried, and what is left

Keeping the best reading helps only once there has been a prompt reply. Taking the start of the request instead would date snapshots in the future when the request is what is slow.
Not tried: the catalog could be told how uncertain the reading is, and believe a caller within that range.

## How it ended

The store's time is now an interval: the reading, and how long its reply took. A caller whose time lies within it is believed. `TestSlowRepliesDateNoSnapshotEarly` covers the dating.
