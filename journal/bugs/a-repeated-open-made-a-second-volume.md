# After a close, a repeated open made a second volume

- **Status:** fixed
- **Tests:** `TestAnOpensTokenMakesOneVolume` in `internal/agent`
- **Cost:** A close syncs one more directory, and leaves a link, which takes an inode for a day.
- **Found by:** A model that tested cb26539d.

## How it showed

A scheduler repeated an open, a checkpoint and a close with their tokens. The open took the sandbox again, and the checkpoint made a second snapshot, without the work.

## What caused it

An open's request was forgotten at the close, and the new volume hid the old one's receipts.

## How it was fixed

The token is remembered for a day after the close, and its repeat gets `token_expired`. With `not_found`, a scheduler could take the sandbox for deleted. An open that the agent itself undoes, as for `does_not_fit`, leaves its token unspent.

## On a full disk

A close must work on a full disk, so it ignored a failure to write that link. The repeat then made a second volume after all, as `TestACloseOnAFullDiskStillSpendsTheOpensToken` showed on ext4.
The open now writes the link, and fails if it cannot. The close only renews its date, which takes no room.
Writing it again after the close had freed the volume's room passed a first test. It was dropped, because another writer can take that room.
