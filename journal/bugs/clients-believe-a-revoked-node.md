# Clients believe a revoked node that still has its address

- **Bugs:** K58
- **Status:** open
- **Tests:** `TestAClientSendsNoKeyToARevokedNode` in `test`, which is expected to fail
- **Cost:** Less than a loss or a wrong answer of Tidemark's: a thief who keeps a node's address is told API keys, and can answer as it likes.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A client sent an API key to a server that showed a revoked node's certificate. The key had been made after the revocation.

## What caused it

Clients trust the authority, and do not know the revocations.

## Why it is open

No fix was built. A client that reaches only that address cannot tell the thief from the same node before the theft. The thief has all that the node had, the root keys included, and the
authority's key is kept off line, so nothing can vouch that a certificate is still good.
The two cases send the client the same bytes, and it must give its key in one and not in the other.

Only news from somewhere else could tell them apart. The client could ask other nodes first, but it may have been given one address, and a thief can hide the rest.
It could demand a fresh statement from the authority, but then that key would be on line, on a machine that can be stolen too, and its outage would stop all clients.
A node's certificate lasts ten years unless `certs issue --valid` says less, which bounds the time. Sending the revocations with the topology would protect only a client that happens to call an honest node first.
The guide's first step is therefore to take the address away, or to make a new authority.

## What could still be built

No design protects a client that reaches only the thief. The test shows a narrower case, in which the client also has an honest node's address. Neither fix for that has been tried.

- The client could ask its other nodes whether a certificate is revoked, before it sends its key there. That needs a call that takes no key, and a look at the peer's certificate in each of the three SDKs.
  A silent node would have to count as a yes, which stops the client, or as a no, which a thief with a flood can bring about.
- The client could prove its key without sending it, by signing a value of its TLS session. The thief would then learn no key, though it could still answer as it likes. That is a new way to authenticate, and `curl` and browsers would need the old one.
