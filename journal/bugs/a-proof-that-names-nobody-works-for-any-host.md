# A proof that names nobody works for any host

- **Bugs:** nameless-proof
- **Status:** fixed
- **Tests:** `TestAProofThatNamesNobodyIsOfNoUseToAnotherHost` in `internal/server/auth`
- **Cost:** A host that has stolen a hold's ID and its proof can read that chain. Nothing is lost.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

An earlier version signs a proof, and it leaks. Within the hour, another host shows it to a node that cannot look the holder up, and gets new URLs. That breaks promise 74.
[The fix for newer proofs](a-proof-worked-for-any-host.md#limits) says how long that access can last.

## What caused it

Such a proof does not say whose it is, and the node has nothing else to go by.

## Why it is not fixed

The node cannot tell the thief from the owner, so it can only refuse both. In an outage that would stop honest VMs, which breaks promise 29. After a restore it would keep their volumes from pinning their chains again, which breaks promise 71 and can lose data.
No fix keeps all three. We keep the data, since whoever has stolen the reply with the proof also has its URLs for that hour.

## How it ended

The versions that signed such proofs for hosts are no longer served, so a proof now counts as evidence only if it names its bearer.
