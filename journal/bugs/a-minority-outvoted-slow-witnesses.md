# A minority with a copy outvoted witnesses that were slow

- **Status:** fixed for peers that still answer heartbeats
- **Tests:** `TestChairs/AMinorityDoesNotOutvoteOneDenialWhileTheRestAreLate` and `TestWitnesses/PeersThatRunAndAreLateAreNotOutvoted` in `internal/store`
- **Cost:** Seals and records wait for peers that run but do not answer, if those are more than the peers that agree.
- **Found by:** A model that tested 6c283084. It happened at e669cc45 too.

## How it showed

Five of eleven nodes were led to a copy of the bucket, on three starved cores. They confirmed 2 to 30 of 150 publishes into it, in each of five rounds.

## What caused it

A poll that has no majority after 3 s goes by the votes that it has, and passes unless the denials are more. A denial is slower than a find, since it needs a listing too.
A log of the polls showed nine that passed on a tie, such as three finds against three denials, with the other peers running and yet to answer.

## How it was fixed

The first fix counted late peers as possible denials only once there had been a denial. The same rounds then confirmed 0, 0, 14 and 0, and up to 76 with more load on those cores: often no honest peer answered within 3 s at all.

Now every peer that is late and not silent counts as a possible denial (`lateVoters` in `internal/store/poll.go`), and the caller tries again.
The PostgreSQL engine had never said which peers are silent, so `Silent` is now part of every engine. The change only makes a poll refuse more, and was not modelled.

A first version also passed over a peer that had lately answered with an error. The reviewer (a model) showed that this outvoted a peer that had just restarted.

Three cases of `TestWitnesses` demanded that a node goes on although its peers run and do not answer, which is this loss. Two of their peers now stop their heartbeats too, as a stopped process does, and one check expects `ErrBusy`.
The reviewer found them as strict otherwise. No test shows that seals resume once peers with a hanging store have noticed it, nor what either engine's `Silent` returns.

## What is left

- A starved peer that misses one heartbeat counts as silent, and can still be outvoted. The known issue `redirected-bucket` says so.
- If the store hangs for half of the nodes, seals wait until those notice it. By the reviewer's reading that takes 9 to 11 s.
- If half of the nodes take 3 to 4 s to look while this node's store is quick, its seals wait for as long as that lasts. So do its log's writes, if their reads hang only for the log's keys.
  The fact that is lacking is why a peer is late. A witness should say within its time that it is still looking, or that its store is at fault.
