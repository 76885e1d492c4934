# One lost reply stalls a shard's publishes for 5 s

- **Bugs:** lost-head-reply-stalls-publishes
- **Status:** fixed
- **Tests:** `TestOneLostReplyToAHeadHoldsUpNoPublish` in `test`
- **Cost:** One GET for each repeat that loses to its original.
- **Found by:** A model that compared the code with the stores' documents.

## How it showed

A head was stored, and the reply was withheld. A push took 5.5 s, although the first repeat was refused after 0.2 s.

## What caused it

A repeat's failed condition was ignored, since the original may be about to answer.

## How it was fixed

The repeat then reads the object. No two writes have the same bytes, so if it has these, the write has succeeded. Failing the write after a further second was proposed instead, but costs that second and a whole round.
