package sdk

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/api"
)

var barePins = map[string]struct{ file, text string }{
	"python": {"pins.py", `from tidemark import Cluster, messages

cluster = Cluster()
cluster.repository.pin(messages.PinRequest())
cluster.repository.release(messages.ReleaseRequest())
cluster.repository.pin(messages.PinRequest(ticket=b"x"))
Cluster(early_answers=True).repository.pin(messages.PinRequest())
`},
	"typescript": {"pins.js", `import { Cluster } from "tidemark";

const cluster = new Cluster();
await cluster.repository.pin({});
await cluster.repository.release({});
await cluster.repository.pin({ ticket: new Uint8Array(1) });
await new Cluster({ earlyAnswers: true }).repository.pin({});
`},
}

// The node's first reply is of group 2, and all others are of group 1. That can write to the bucket at its second try.
func TestBareCallsAreDurableAndALowerGroupMustProveItself(t *testing.T) {
	for name, program := range barePins {
		t.Run(name, func(t *testing.T) {
			var mu sync.Mutex
			var calls []string
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var req struct{ Durable bool }
				_ = json.NewDecoder(r.Body).Decode(&req)
				mu.Lock()
				defer mu.Unlock()
				calls = append(calls, fmt.Sprint(path.Base(r.URL.Path), " ", req.Durable))
				w.Header().Set(api.GroupHeader, "0:5,3:1")
				switch len(calls) {
				case 1:
					w.Header().Set(api.GroupHeader, "3:2")
				case 3:
					w.WriteHeader(http.StatusServiceUnavailable)
				}
				fmt.Fprint(w, `{"group": "1"}`)
			}))
			defer node.Close()
			l := install(t, name)
			write(t, filepath.Join(l.project, program.file), program.text)
			run(t, l.project, []string{"TIDEMARK_NODE=" + node.URL}, l.program("pins")...)
			mu.Lock()
			defer mu.Unlock()
			want := []string{"Pin true", "Release true", "ConfirmGroup false", "Release true", "ConfirmGroup false", "Release true", "Pin false", "Pin false"}
			if !slices.Equal(calls, want) {
				t.Errorf("the node got %q, want %q", calls, want)
			}
		})
	}
}
