package sdk

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// These read the past, follow until they see their own deletion, begin from now, and try a bad cursor.
var eventPrograms = map[string][]string{
	"python": {"env", "PYTHONPATH=site", python, "-S", "-B", "-c", `
import tidemark

cluster = tidemark.Cluster()
pages = list(cluster.events("default"))
last = [event for page in pages for event in page.events][-1]
print(last.kind, last.snapshot.id)
for page in cluster.events("default", after=pages[-1].cursor, follow=True):
    if page.events:
        print(*(event.kind for event in page.events))
        break
    cluster.delete_snapshot(last.snapshot.id)
print(sum(len(page.events) for page in cluster.events("default", from_now=True)))
try:
    next(cluster.events("default", after="nonsense"))
except tidemark.TidemarkError as error:
    print(error.reason)
`},
	"typescript": {"node", "--input-type=module", "--eval", `
import { Cluster } from "tidemark";

const cluster = new Cluster();
let after, last;
for await (const page of cluster.events("default")) [after, last] = [page.cursor, page.events.at(-1) ?? last];
console.log(last.kind, last.snapshot.id);
for await (const page of cluster.events("default", { after, follow: true })) {
  if (page.events.length > 0) {
    console.log(...page.events.map((event) => event.kind));
    break;
  }
  await cluster.deleteSnapshot(last.snapshot.id);
}
let count = 0;
for await (const page of cluster.events("default", { fromNow: true })) count += page.events.length;
console.log(count);
await cluster.events("default", { after: "nonsense" }).next().catch((error) => console.log(error.reason));
`},
}

func TestSDKsFollowEvents(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 1})
	c, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	check(t, err)
	defer c.Close(t.Context())
	host, err := c.Register(t.Context(), "host", "boot")
	check(t, err)
	for language, program := range eventPrograms {
		draft, err := host.AddLayers(t.Context(), "", client.Bytes("disk", []byte(language)))
		check(t, err)
		snapshot, err := draft.Publish(t.Context(), "", nil)
		check(t, err)
		got := run(t, install(t, language).project, settings{nodes: cluster.File().URLs()}.environment(), program...)
		if want := fmt.Sprintf("published %s\ndeleted\n0\ninvalid_argument\n", snapshot.Id); got != want {
			t.Errorf("%s printed:\n%s", language, got)
		}
	}
}
