package sdk

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Each program starts chains until they are on both shards, and prints each one's token and layer.
var spreaders = map[string]struct{ file, text string }{
	"python": {"spread.py", `from tidemark import Cluster, messages

cluster = Cluster()
holder = cluster.repository.register_host(messages.RegisterHostRequest(host="python", boot_id="1")).holder
layers = [messages.LayerSpec(kind="disk", size=1, sha256="0" * 64)]
named = set()
while len(named) < 2:
    token = cluster.token_to_spread()
    added = cluster.repository.add_layers(messages.AddLayersRequest(token=token, holder=holder, layers=layers))
    if token[14] == "8":
        named.add(token[15:18])
        print(token, added.layers[0].id)
`},
	"typescript": {"spread.js", `import { Cluster } from "tidemark";

const cluster = new Cluster();
const { holder } = await cluster.repository.registerHost({ host: "typescript", bootId: "1" });
const layers = [{ kind: "disk", size: 1, sha256: "0".repeat(64) }];
const named = new Set();
while (named.size < 2) {
  const token = await cluster.tokenToSpread();
  const added = await cluster.repository.addLayers({ token, holder, layers });
  if (token[14] === "8") {
    named.add(token.slice(15, 18));
    console.log(token, added.layers[0].id);
  }
}
`},
}

func TestLayersGoToTheShardThatTheirTokenNames(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 2})
	for name, program := range spreaders {
		t.Run(name, func(t *testing.T) {
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			used := map[ids.Shard]bool{}
			for line := range strings.Lines(run(t, l.project, []string{"TIDEMARK_NODE=" + cluster.File().URLs()[0]}, l.program("spread")...)) {
				token, layer, _ := strings.Cut(line, " ")
				named, _ := ids.ShardOfToken(token)
				if got, _ := ids.ShardOf(layer); got != named {
					t.Errorf("the token %s has made %s", token, layer)
				}
				used[named] = true
			}
			if len(used) != 2 {
				t.Errorf("the layers are on %v", used)
			}
		})
	}
}
