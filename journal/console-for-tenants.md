# Letting tenants into the console

The console was for admins, who had to import a certificate to see even its first page.

## Who decides what a tenant sees

The page could have had calls of its own, which filter by tenant. That would be a second set of access
rules to keep right. It makes the public calls instead, with the visitor's own credential, so it can show
nothing that `curl` would not. Its files are now served to anybody, because a form for a key has to come from somewhere.

| Where the key is kept | Why not |
|---|---|
| A cookie | The node would need sessions, and every call would need a defence against forged requests |
| `localStorage` | It outlives the visit on a shared machine |
| A variable | Each reload would ask for the key again |
| **`sessionStorage`** | |

A script that ran in the page could read it. Tenants choose namespaces and labels, and an admin's
browser shows them, so the page builds only text nodes, the content policy allows no inline script, and every link
begins with `#`. The browser test publishes markup, `__proto__`, a character that reverses text, a line break, 1,000 wide
letters and 200 stacked accents, and checks that nothing runs and that the layout holds.

**What failed:** the page sometimes stayed at "Connecting…". A node hangs up on a caller with no credential after each
reply, and on HTTP/2 that cut off the scripts that the browser had asked for side by side. It showed in one of the
first two runs of the test. The node now keeps the connection after one of the console's files, and the
20 s that any stranger's connection may live still bound it. A test loads the page 30 times, and fails without the change.

## Searching

The catalog has an index by label and one of names, and none by time or by substring. The search box offers
exactly what those answer without a scan: labels, the start of a name, and an ID. A listing comes shard by shard, so
"newest first" is true only of what has been fetched, and the page says so while there is more.
