package sdk

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
)

// Each program makes 50 calls at once, which give up after three seconds.
var overloadedCallers = map[string]struct{ file, text string }{
	"python": {"crowd.py", `from concurrent.futures import ThreadPoolExecutor
from tidemark import Cluster
from tidemark.errors import OverloadedError, UnavailableError

cluster = Cluster(timeout=3)
with ThreadPoolExecutor(50) as pool:
    for call in [pool.submit(cluster.get_quota, "acme") for _ in range(50)]:
        assert isinstance(call.exception(), (OverloadedError, UnavailableError)), call.exception()
`},
	"typescript": {"crowd.js", `import assert from "node:assert";
import { Cluster } from "tidemark";

const cluster = new Cluster({ timeoutMs: 3000 });
await Promise.all(Array.from({ length: 50 }, () => assert.rejects(cluster.getQuota("acme"), { reason: /overloaded|unavailable/ })));
`},
}

func TestOverloadedCallsShareOneBudgetOfRetries(t *testing.T) {
	for name, program := range overloadedCallers {
		t.Run(name, func(t *testing.T) {
			var tries atomic.Int64
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				tries.Add(1)
				_ = connect.NewErrorWriter().Write(w, r, api.Errorf(api.Overloaded, "the test says so"))
			}))
			defer node.Close()
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			began := time.Now()
			run(t, l.project, []string{"TIDEMARK_NODE=" + node.URL}, l.program("crowd")...)
			const calls, credit, earnedEachSecond = 50, 12, 2
			most := calls + credit + int64(earnedEachSecond*time.Since(began).Seconds())
			if tries.Load() <= calls || tries.Load() > most {
				t.Errorf("%d calls took %d tries, want at most %d", calls, tries.Load(), most)
			}
		})
	}
}
