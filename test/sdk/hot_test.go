package sdk

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// Each program prints a thousand grants of one snapshot.
var busySchedulers = map[string]struct{ file, text string }{
	"python": {"hot.py", `from tidemark import Cluster

cluster = Cluster()
grants = [cluster.sign_grant("host", snapshot="s0-hot") for _ in range(1000)]
print(*grants)
`},
	"typescript": {"hot.js", `import { Cluster } from "tidemark";

const cluster = new Cluster();
const grants = [];
while (grants.length < 1000) grants.push(await cluster.signGrant({ host: "host", snapshot: "s0-hot" }));
console.log(grants.join(" "));
`},
}

func TestTheGrantsOfAHotSnapshotNameAShard(t *testing.T) {
	const open = 0x123
	for name, program := range busySchedulers {
		t.Run(name, func(t *testing.T) {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_, _ = w.Write([]byte(`{"openShards": [291]}`))
			}))
			defer node.Close()
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			env := []string{"TIDEMARK_NODE=" + node.URL, "TIDEMARK_API_KEY=tmk1.e30." + strings.Repeat("A", 43)}
			grants := strings.Fields(run(t, l.project, env, l.program("hot")...))
			spread := 0
			for i, text := range grants {
				grant, err := client.ParseGrant(text)
				shard, named := ids.ShardOfToken(grant.Token)
				if err != nil || named && (i == 0 || shard != open) {
					t.Fatalf("grant %d has the token %s: %v", i, grant.Token, err)
				}
				if named {
					spread++
				}
			}
			if spread == 0 {
				t.Errorf("none of %d grants names a shard", len(grants))
			}
		})
	}
}
