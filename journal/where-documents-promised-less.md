# Where the documents promised less

A model that had not written them listed 36 places where a document of cb26539d promised less than the brief, or than another document. Where two disagree, the one that promises more about data stands.
Each was compared with today's documents, and with the code where that was in doubt. This was reading; no new run settled any. The numbers are rows of [the promises](../docs/evidence/promises.md).

| No. | Subject | Outcome |
|--:|---|---|
| 1 | `salvage` and `gc accept-loss` give up work | Stays. That is their purpose, and both ask. `gc accept-loss` was not examined again. |
| 2 | Hosts of 1eaaa134 refuse layer format 3 | Stays, and is listed. This version adds no layer format. |
| 3, 4 | Holds were lost, and a cut-off cluster answered | Fixed by default: answers wait for the bucket unless the caller has a ticket. |
| 5 | Holds end without a fence | Stays, and is listed: each is an operator's word, or the release of a dead process's holds. |
| 6 | A retry got another result | Fixed for the agent, reboots and lost pins. The token window stays. The README has what is open. |
| 7 | Garbage outlasted the hour | Both leaks are fixed. The full scan still takes a day at full size. |
| 8 | The 50 ms has conditions | Worse for pins with no ticket, which is a known issue. |
| 9 | Not every old disk is caught | A resumed node is caught in part, which is a known issue. The others stay as assumptions. |
| 10 | Unsaved work was lost | Synced writes now survive a reboot. The README has what is open. |
| 11 | The system waits | Stays. Silence permits no deletion. |
| 12 | Programs of 1eaaa134 broke | Stays, with its steps in the changelog. |
| 13 | Old formats did not open whole | The import keeps times and held chains, and an old ID leads to its snapshot. |
| 14, 15 | Overloads, and new hosts without shard 0 | The overload with grants and the new host are fixed. The README has what is open. |
| 16, 18 | Opens in an outage, and two writers | Opens always wait for the bucket, and all documents say so. |
| 17 | What `recover` loses | The salvage guide said "nothing". It now names the holds that agents restore. |
| 19 | Merging under keep-last 3 | The format's page was stale, and is rewritten. `TestASandboxStoresAtMostTwiceWhatItsKeptCheckpointsRead` shows row 109. |
| 20 | 30 minutes in the trash | Fixed. The guide's table now has `prune` and new rules. |
| 21 | Events | Both are fixed. The guide still had the caveat about a full bucket, which is removed. |
| 22 | Quotas | The guide's seconds after a new shard or a salvage stay. Merges and uploads of deleted layers are bugs, in [the table](bugs/README.md). |
| 23 | Keep-last | It keeps N good snapshots now. It can keep more, which loses nothing. |
| 24 | A fork's labels | The guide was right, and the limit is listed. A fork displaces nothing of its original in any case. |
| 25 | `SetTrash` needs `BeginChange` | It does. Rule 10 and the comment now say so. |
| 26 | Ctrl-C leaves the outcome open | True, and now listed. |
| 27 | "The answer is no" | `CreateApiKey` has a token. The SDKs' READMEs now set `token_expired` apart. |
| 28 | A whole VM, or a refusal | An unknown state is refused. A checkpoint with no VMM of a VM that was never saved still has only its disks, as asked. |
| 29 | Reads of memory on a fenced host | They fail now. Before Linux 6.9 the limit stays. |
| 30, 31 | A cloned host, and a copy of the bucket | Both are narrowed, and what is left is a known issue. |
| 32, 33, 35 | `fsck` samples, some layers are in the clear, and `audit` forgets | True, and now listed. |
| 34 | Floods | The security guide has the limits. |
| 36 | The default number of shards | The cap is now stated everywhere. |
