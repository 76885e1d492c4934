# A fork cited a lost extension

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAForkIsGrantedAfterItsOriginalsExtensionWasLost` in `internal/agent`

- **Cost:** A fork that is refused waits for the bucket first, if its original has just been extended.

A volume was extended just before the catalog's disks were lost. After `recover`, a fork of it got a final `not_granted` in 4 of 4 runs, and worked 6 s later.

A lost extension comes back under another ID. Checkpoints settled it before citing it, but forks and the rescue of a memory file did not. All now use `settledHoldsOf`.
A fork does so only after a refusal, since settling first would stop forks during an outage of the bucket.
