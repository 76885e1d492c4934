# A leaked proof worked for another tenant's host

- **Bugs:** S21
- **Status:** fixed
- **Tests:** `TestAProofIsOfNoUseToAnotherHost` in `test`
- **Cost:** A proof is up to 10 bytes longer. The previous version still accepts it.

## How it showed

Another tenant's host, which had learnt a hold's ID and proof, got URLs for its chain from a node that had started while shard 0 was down.

## What caused it

A node that cannot look a holder up takes the proof as evidence of ownership, and the proof named nobody.

## How it was fixed

The proof has a hash of the holder's machine under its MAC, and such a node compares that with the caller's.

## What is left

A proof names no machine if the previous version signed it, or a leader that had not yet heard of the holder. It works for anybody until it is a week old.

## Review

A second engineer read the change, and checked that the signer and the checker name a machine alike, for certificates and for API keys. No fault was found, and no new test was tried.
