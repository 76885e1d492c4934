# The test of a slow network assumed quick peers

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestANodeWithASlowNetworkHandsOverItsShards` in `test`
- **Cost:** None.
- **Found by:** The test itself, which failed now and then.

## How it showed
The test failed on a very busy machine, and in every run on one core beside 14 busy loops. The delayed node never counted as slow.

## What caused it
The test was wrong, and the system was right. The sound nodes were themselves 30 to 50 ms late, and the delayed one 200 to 250 ms. If the typical delay is over 10 ms, a node is slow only at ten times that,
because [moving shards would make an overload worse](../slow-machines.md).

## How it was fixed
While either sound node is within 10 ms, the test is the same as before. Otherwise it raises the lag to ten times their delay, and requires the same outcome in the same time.

## Review
A second engineer found that the replacement was not as strict. It took the sound nodes' delay from their own verdicts, in which the delayed node has a say. With a planted bug that believes the delayed node, the lag raised itself to 4 s, and the test passed.
It now takes only what the sound nodes measure of each other. It then fails with that bug, and passed five runs of five on one core beside 14 busy loops.
A third engineer found that it was still not as strict. A jump of the lag is a silence, in which an election takes the node's shards: with a jump to 1 s it passed although handing over was switched off.
The lag now rises by 10 ms at a time. With handing over switched off, the test then fails at 500 ms and at 1 s, as it does at 100 ms.
A fourth engineer read that change, and found it no less strict: the first lag, the outcome and the limit are the same, and the lag is never higher than before. It passed his one run, on a busy machine.
