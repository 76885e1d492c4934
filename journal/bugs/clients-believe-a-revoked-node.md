# Clients believe a revoked node that still has its address

- **Bugs:** K58
- **Status:** an assumption of the guarantees
- **Tests:** `TestAClientTellsARevokedNodeNoSecret` in `test`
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

## How it ended

No design can close it, for the reason above. Its test could never pass, and is gone.
