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

// Each program prints as many grants of one snapshot as $GRANTS says.
var busySchedulers = map[string]struct{ file, text string }{
	"python": {"hot.py", `import os
from tidemark import Cluster

cluster = Cluster()
grants = [cluster.sign_grant("host", snapshot="s0-hot") for _ in range(int(os.environ["GRANTS"]))]
print(*grants)
`},
	"typescript": {"hot.js", `import { Cluster } from "tidemark";

const cluster = new Cluster();
const grants = [];
while (grants.length < Number(process.env.GRANTS)) grants.push(await cluster.signGrant({ host: "host", snapshot: "s0-hot" }));
console.log(grants.join(" "));
`},
}

func TestTheGrantsOfAHotSnapshotNameAShard(t *testing.T) {
	t.Run("it signs many", func(t *testing.T) { testHotGrants(t, "1000", `{"openShards": [291]}`) })
	t.Run("the shard says so", func(t *testing.T) { testHotGrants(t, "90", `{"openShards": [291], "hot": true}`) })
}

func testHotGrants(t *testing.T, count, everyReply string) {
	const open = 0x123
	for name, program := range busySchedulers {
		t.Run(name, func(t *testing.T) {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_, _ = w.Write([]byte(everyReply))
			}))
			defer node.Close()
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			env := []string{"GRANTS=" + count, "TIDEMARK_NODE=" + node.URL, "TIDEMARK_API_KEY=tmk1.e30." + strings.Repeat("A", 43)}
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
