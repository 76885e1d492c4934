# The agent's receipts

## The problem

The agent had four records that said "this call is done": for opens, checkpoints, suspensions and imports. Each had its own files, its own lifetime and its own idea of a repeat.
A model that tested cb26539d found ten bugs in and around them. Three lost work, because a remembered snapshot was taken for one that exists and will last.

## The choice

There is one record, in `internal/agent/receipt`. It keeps the request. `Difference` compares that with a repeat, and `Confirm` asks the catalog about the snapshot.
A volume's receipts are in its directory, and one function keeps them when it ends, by a close or by a reboot.

The options that lost were rejected by reasoning, and not built.

| Option | Outcome |
|---|---|
| Add the request and a check to the note of a suspension | The note is a second file, which every checkpoint and every end of a volume must remember to remove. One of them had not. |
| **A suspension is a mark on the last checkpoint's receipt, in the volume's record** | Chosen. The write that records the next checkpoint ends the mark. |
| A repeated suspension always saves again | It needs no comparison. But a writer that has been deposed, or whose grant has lapsed, could never finish, although it is saved. |
| A close confirms the last checkpoint | It refuses a volume whose work is in a lasting snapshot, if an empty checkpoint for a fork has expired since. |
| **A close confirms the checkpoint that has the work** | Chosen. That is the last one with changes, or a later one with no lifetime. |
| Keep the whole receipt of a closed volume's open | It takes a directory and a file, 8 KiB, for each volume of the last day. A link takes no block. |

## Where it ends

- A snapshot can be deleted just after it has been confirmed. That is the same as a deletion just after the close.
- Where hosts need grants, a host with no hold can ask about a snapshot only by repeating its Publish. A sandbox that was suspended before it was started has none,
  so the repeat of that suspension gets the remembered head. The volume is closed by then, and had no work.
- A checkpoint's token compares the lifetime that was asked for. Its reply shows an expiry that somebody has set since.
