# What one stolen host and one tenant's key could do

A reviewer who had written none of the code read the rules for grants, and then attacked a running cluster. The checks of
who may call what held. What failed were things beside them: a store's habits, a deadline, a page token, a time and the cost of a listing.

## An upload URL could read the whole bucket

We had taken a presigned PUT to allow one upload. Amazon S3 refuses any `X-Amz` header that the signature does not cover,
but Ceph 16 obeys it. With `X-Amz-Copy-Source` and `X-Amz-Acl: public-read`, a host copied another layer under its own key,
and read it with no credential. That reaches all that the nodes' user can read: layers in the clear, and the catalog's backups.
Sealing would have refused the copy, but the attack needs no seal.

| Option | Why not |
|---|---|
| Sign an empty `X-Amz-Copy-Source` | As we read Ceph, it takes any such header for a copy. Not tried. |
| List that header as signed, and do not send it | It relies on how Ceph treats a missing header, and other stores may refuse every upload. Not tried. |
| Refuse such stores | Ceph 16 is the one real store that we test on. |

We sign three more headers: a private ACL, and a copy's range and condition with values that no copy can pass. On Ceph 16 a plain
PUT ignores the last two, and a grant header conflicts with the first. Amazon's endpoints get none of them, because they need
none, and we cannot try whether they accept them. This names the headers that we know to be dangerous, so it is weaker than
Amazon's rule. A probe at the start, which tries the copy, would cover stores that we have never seen. There is none yet.

## A deadline passed for an outage

A node renews URLs on a proof when the hold's shard does not answer. It waited under the caller's deadline, so a fenced host
that sent `Connect-Timeout-Ms: 1` got new URLs from a healthy cluster, and could have done so for a week. The wait now ignores
the caller's deadline and its cancellation. The general lesson is that a caller must not be able to cause the failure that
turns a weaker check on.

## A page token is a name

A user's listing of a template's names left out other tenants' names, but not from `next_page_token`. With pages of one name,
the tokens listed them all. The guard now reads on until it has a name that the user may see, and ends the page there.
Encrypting the token would also work, but needs a key that all nodes share, for one call.

## A shared layer carried one tenant's time to another

A layer remembers the time of its latest snapshot, and [later ones come after it](snapshot-ages.md). Anybody who may read a
template may publish its head again, and can say that it follows one of their own snapshots. If that one is in the future, so is
every later fork of the template, in any namespace. A rule that keeps the last N then deletes newer snapshots in favour of those forks.

Each publish can gain a millisecond on the one below it, so a caller that publishes along a chain more than 1,000 times a second
in the right order should get ahead of the clock. In two tries on a busy machine we did not manage that, so the test uses two wrong clocks.

Now a caller who is confined to some namespaces changes a layer's time only if the layer was added in the namespace that it publishes to.
Comparing the namespaces for every caller was simpler, but admins may add layers without naming one.

## One key's listings delayed everybody's pins

A caller had four listings in progress on each node, but a page could take any time, and all nodes passed theirs to the same leader.
A thousand snapshots with the largest labels make a page of 32 MB. These are another tenant's pins and `AddLayers` in `lab/flood`, on
three nodes of two cores. The machine's load average was 50 to 80 on 32 cores, so the p99 says little, and each figure is one run of 4 s.

| Flood | p50 before, ms | p50 after | p99 before | p99 after |
|---|--:|--:|--:|--:|
| None | 3.8, 4.5 | 6.5, 5.2 | 127, 134 | 84, 85 |
| `pages`, of large labels | 280, 183 | 5.1, 10.7 | 629, 601 | 80, 88 |
| `listings`, with sizes | 81 | 5.1, 11.4 | 431 | 115, 115 |

A page now ends after 512 KiB of labels. And the shard, which is where the work is done, reads one page at a time for each tenant, and
then makes that tenant wait four times as long. A limit on the first node would have grown with the number of nodes. The price is that a
tenant's long listing, or dry run of retention, takes up to five times as long. Admins and the cluster's own retention do not wait.

The next attack found the same fault in `ListHolds`, whose pages could have 5 MB of terms, to be written as JSON by the first node. At a load
average of 40, the flood `holds` raised the p99 from 5 ms to 220 and 116. Those pages end early too, and every listing now rests on the first
node as well. The p99 was then 6 ms. A flood of 4,000 TLS handshakes a second, which nothing limits, raised it to 14 ms.

## What remains

Holds had no limit, and [now have one](bounding-holds.md). With `go run ./lab/flood -floods terms`, one host made 3,949 holds a second, each with 5 KB of terms, and none
was refused.

Pins under a grant that is only for reading count against the key that signed it, which may be every tenant's scheduler. One host
has at most 16 of that key's 256 places on a shard, but its flood can make the key count as heavy on a node that is short of CPU.
