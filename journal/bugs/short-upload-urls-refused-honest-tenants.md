# Short upload URLs refused honest tenants

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAQuotaAsksNoHasteOfAnUpload` in `test`, `TestAProxysClockStopsNoUploadUnderAQuota` in `test`
- **Cost:** A minor bug of quotas, S6, is open again. No release had short URLs.
- **Found by:** The reviewer of an earlier fix.

## How it showed

A second engineer tried three honest uploads under a quota on bytes. All three failed, and all pass without the short URLs.

- An upload took 8 s to reach the store, so the Go SDK renewed its URL. The tenant later deleted that snapshot to make room, and still got `quota_exceeded` a minute later. By the code, that lasts five minutes.
- A program that uses the bare API got a 403 for the same upload. The guide's remedy, to repeat the call, gave another short URL.
- The store's replies got their date from a proxy that was six minutes slow, which a node tolerates. Then every upload under a quota failed, renewed or not.

## What caused it

To stop [deleted layers from being uploaded again](a-deleted-layer-can-be-uploaded-again.md), an upload's URL lasted 7 s under a quota, or five minutes once it was renewed. The layer kept its room until then.

## How it was fixed

The change was undone. No life suits both sides: a longer one keeps the room for longer, and a shorter one fails more uploads. Nor did it stop a hostile tenant, who could hold a PUT open instead.
[The refund after a theft](a-stolen-hosts-uploads-keep-the-quota-full.md), which was part of it, was built again without short URLs.
