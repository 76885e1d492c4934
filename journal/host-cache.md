# The host's cache

## The problem

Each reader of a snapshot had its own cache in memory, of decoded chunks. In a trial, 50 forks fetched 2,077 MiB where 47 would have done,
and nothing outlived a process. A push read every index again: 236 requests at depth 60. And twenty cold resumes at once are bound by the
processor, so fetching ahead must cost little of it. [docs/internals/cache.md](../docs/internals/cache.md) is the result.

## A cache that is not trusted needs no care

Package `layer` verifies every byte anyway. So the cache keeps plain ranges of objects, knows almost nothing of the format, and takes a
failed check as a miss. That one rule covers bit rot, torn writes, power cuts and other processes, so there is no log, lock, sync or
recovery. A prefetch moves bytes from a socket to a file, and neither hashes nor decodes them.

These were weighed and not built:

| | Why not |
|---|---|
| A file for each chunk | A resume would create thousands of files, and eviction would list millions. |
| One large file with an index | It needs a lock between processes, and recovery. |
| Asking the file system for holes, in place of marks | With blocks above 4 KiB it would claim pages that we never wrote. |
| Keeping files open | Opening costs a few microseconds beside 69 for decoding, and a deleted file would keep its space. |

A push with a warm cache now reads nothing from the store, and with a cold one makes one request for each layer that has few sums.
A push has since gone back to [reading every index](bugs/known-damage-was-not-asked-about.md), because the cache may have the only copy.

## Sharing requests

Requests are shared by page, and belong to the cache, so a reader who gives up does not fail the others. A request runs on one chain's hold.
If it fails, the other chains learn nothing from that, and ask through their own. Slots are held by requests and not by waiters, or fifty forks
waiting for the same request would have used them all.

A fault that finds its page in a prefetch waits for that, which is usually sooner than a new request. If the prefetch is slow, the fault hedges its
own pages alone. The delay of 100 ms and the budget of a twentieth are guesses; no real store's stragglers were measured.

## What went wrong

- **Fifty forks once fetched 1.14 times what one did,** on a very busy machine. A reader looks at the disk and then claims what is missing. In
  between, another's request can finish and be forgotten. We had hoped that keeping the latest requests in memory would cover the gap. Now a request
  looks at the disk again once its pages are claimed, when nobody else can bring them. The worst of 80 runs on two cores was then 1.014.
- **Forks that fault on one page looked like a sequential reader,** and the read-ahead raced the fault for its own chunk. Only a read that takes a stream
  further counts now.
- **The ring of decoded disk blocks trusted a CRC** to notice that a chunk's place had been reused, or not yet written. A guest can give its blocks
  any CRC, and so could have had them served to another VM. A test showed it within a tenth of a second. The order of listing and writing now
  decides, and the CRC only watches the disk.
