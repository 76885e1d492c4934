# A new shard served before it had the settings, and ignored a least time in the trash

- **Status:** fixed
- **Tests:** `TestANewShardKeepsTheLeastTimeInTheTrashFromItsStart` in `internal/tenancy/retention`
- **Cost:** A shard's join takes one more call for each 256 accounts that have settings.
- **Found by:** A model that tested cb26539d.

## How it showed

Shard 0's writes failed just after a new shard had joined. A sandbox that was deleted there was gone for good, although its namespace keeps its trash for 24 h.

## What caused it

A shard was ready once it had the fences. The settings came later, with the replies to its reports of usage.

## How it was fixed

`JoinShard` pages through the settings as well as the fences. The shard is listed before the first page, so a later `SetTrash` waits for it.

## Options, wrong guesses and limits

- Waiting for the first report would hang, since a shard that does not serve sends none. Refusing deletions until then needs a stored flag, and a check in each path that deletes.
- A leader of cb26539d sends no settings, so finish an upgrade before adding shards.
