# Clients believe a revoked node that still has its address

- **Bugs:** K58
- **Status:** fixed for the keys of the SDKs and the command line; clients still believe the thief
- **Tests:** `TestAClientSendsNoKeyToARevokedNode` in `test`, `TestWhatAnSDKTellsAServerEndsWithThatServersCertificate` in `test/sdk`; `TestAClientBelievesNoRevokedNode` in `test` is expected to fail
- **Cost:** New clients with an API key need upgraded nodes. Each end of a plain request computes one more HMAC. TypeScript resumes no TLS session.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A client sent an API key to a server that showed a revoked node's certificate. The key had been made after the revocation.

## What caused it

Clients trust the authority, and do not know the revocations.

## How the key was saved

A client now sends its key's signature of the serial number in the server's certificate. Nodes refuse that if the certificate is revoked. So the client need not tell the thief from the node, and
whatever the thief was told, even before the revocation, ends with it. We had guessed that no design could help a client that reaches only the thief. For the key, that was wrong.

| Other design | Why not |
|---|---|
| Ask other nodes whether the certificate is revoked | A client may have one address, and a silent node would have to count as a yes or a no. |
| Sign a value of the TLS session | Python cannot export one under TLS 1.3, and a proxy that ends TLS would stop working. |
| Accept only a signature of the node's own certificate | That also breaks proxies. Until its revocation, a node is trusted with everything anyway. |
| Send the key itself to a node of the last release | The thief would claim to be one. |

## Why the rest is open

`curl`, generated clients and the console send the key itself. A thief sees the bodies of requests, and with the root keys can make API keys until those are replaced.

A client that reaches only that address cannot tell the thief from the same node before the theft. The thief has all that the node had, the root keys included, and the
authority's key is kept off line, so nothing can vouch that a certificate is still good.
The two cases send the client the same bytes, and it must believe one and not the other.

Only news from somewhere else could tell them apart. The client could ask other nodes first, but it may have been given one address, and a thief can hide the rest.
It could demand a fresh statement from the authority, but then that key would be on line, on a machine that can be stolen too, and its outage would stop all clients.
A node's certificate lasts ten years unless `certs issue --valid` says less, which bounds the time. Sending the revocations with the topology would protect only a client that happens to call an honest node first.
The guide's first step is therefore to take the address away, or to make a new authority.
