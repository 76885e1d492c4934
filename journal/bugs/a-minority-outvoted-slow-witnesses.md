# A minority with a copy outvoted witnesses that were slow

- **Status:** partly fixed; it remains where no denial comes in time
- **Tests:** `TestChairs/AMinorityDoesNotOutvoteOneDenialWhileTheRestAreLate` in `internal/store`
- **Cost:** After a denial, seals and records wait for peers that run but do not answer, where they could outvote the denier before.
- **Found by:** A model that tested 6c283084. It happened at e669cc45 too.

## How it showed

Five of eleven nodes were led to a copy of the bucket, on three starved cores. They confirmed 2 to 30 of 150 publishes into it, in each of five rounds.

## What caused it

A poll that has no majority after 3 s goes by the votes that it has, and passes unless the denials are more. A denial is slower than a find, since it needs a listing too.
A log of the polls showed nine that passed on a tie, such as three finds against three denials, with the other peers running and yet to answer.

## How it was fixed

Once there is a denial, each peer that is late and not silent counts as a possible one (`lateVoters` in `internal/store/poll.go`).

## What is left

If no peer with the original answers within 3 s, the nodes with the copy still go on, as a node does whose peers all hang. The known issue `redirected-bucket` says so.
With this fix the same rounds confirmed 0, 0, 14 and 0, and up to 76 with more load on those cores. That fits this cause, but no log has shown it to be the only one.

Counting every late peer that runs would close it. But half of the nodes would then stop all seals if their store hung, since a peer that is starved looks like one that cannot look.
The peer must say which it is: one whose store hangs should answer within its time that it cannot look, and silence from a running peer should then count against.
