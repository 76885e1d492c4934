package sdk

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// These print what a whole namespace and no snapshot would free. After each deletion, they print how much is left, live and in the trash.
var removalPrograms = map[string][]string{
	"python": {"env", "PYTHONPATH=site", python, "-S", "-B", "-c", `
import tidemark

cluster = tidemark.Cluster()
print(cluster.plan_deletion("acme").freed_bytes, cluster.plan_deletion("acme", []).freed_bytes)
for skip_trash in (False, True):
    left = cluster.delete_namespace("acme", skip_trash=skip_trash)
    print(len(left), len(list(cluster.list_snapshots("acme"))), cluster.plan_deletion("acme").snapshots)
`},
	"typescript": {"node", "--input-type=module", "--eval", `
import { Cluster } from "tidemark";

const cluster = new Cluster();
const plan = (snapshots) => cluster.planDeletion("acme", snapshots);
console.log(Number((await plan(null)).freedBytes), Number((await plan([])).freedBytes));
for (const skipTrash of [false, true]) {
  const left = await cluster.deleteNamespace("acme", { skipTrash });
  let live = 0;
  for await (const _ of cluster.listSnapshots("acme")) live++;
  console.log(left.length, live, Number((await plan(null)).snapshots));
}
`},
}

func TestSDKsDeleteANamespace(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 1})
	c, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	check(t, err)
	defer c.Close(t.Context())
	host, err := c.Register(t.Context(), "host", "boot")
	check(t, err)
	for language, program := range removalPrograms {
		draft, err := host.AddLayersIn(t.Context(), "acme", "", client.Bytes("disk", []byte("data")))
		check(t, err)
		_, err = draft.Publish(t.Context(), "acme", nil)
		check(t, err)
		check(t, draft.Release(t.Context()))
		got := run(t, install(t, language).project, settings{nodes: cluster.File().URLs()}.environment(), program...)
		if got != "4 0\n0 0 1\n0 0 0\n" {
			t.Errorf("%s printed:\n%s", language, got)
		}
	}
}
