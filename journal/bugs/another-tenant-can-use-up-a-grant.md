# A tenant who learnt a grant's token could use it up

- **Bugs:** S8
- **Status:** fixed
- **Tests:** `TestAnotherTenantCannotUseUpAGrant` in `test`, `TestEachRecordOfASharedTokenLastsAsLongAsItsHold` in `internal/catalog`
- **Cost:** A token that several machines have sent has further rows, whose keys end in the holder. All other tokens are stored as before.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Another tenant sent a pin with the token of a grant, and the rightful host then got `token_mismatch`.

## What caused it

All of a shard's callers share one space of tokens. That is harmless for a token which its sender makes just before the call, but a grant's is known beforehand.

## How it was fixed

A token's first record stays where it was, so the records of earlier versions are found as before. If a request with a grant finds only records of other
machines, it gets a further record, under the token and its holder (`Tx.findRecord`). A record of its own machine still refuses it, so a grant makes one hold.
A retry finds the further record by its holder, and needs no grant. Each record expires with its own hold.

Keying all records by machine would have been simpler. But during an upgrade a leader of the previous version would not have found them, and would have run retries again.

## Limits

Two grants for the same host must not have the same token, even if different keys have signed them. The host takes the second for a repeat, as the guide says.

## Review

A second engineer looked, by reading, for a grant that runs twice: after a reboot of its host, after the first record has expired, and with a forwarded request on either side. None was found. The two mutants that were rewritten are still caught.
