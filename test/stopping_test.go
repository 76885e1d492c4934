package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A call that a clean stop cuts short has an open outcome, and its caller must be able to tell.
func TestAStoppingNodeGivesNoAnswerThatLooksFinal(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	request := fmt.Sprintf(`{"token": %q, "holder": %q, "snapshot": %q}`, token(), w.host.ID(), w.publish("", 1).Id)
	transport := &http.Transport{MaxIdleConnsPerHost: 256}
	t.Cleanup(transport.CloseIdleConnections)
	plain := &http.Client{Transport: transport, Timeout: 10 * time.Second}

	for stops, deadline := 1, time.Now().Add(15*time.Second); time.Now().Before(deadline); stops++ {
		var granted atomic.Int64
		var undocumented atomic.Pointer[string]
		var callers sync.WaitGroup
		for range 128 {
			callers.Go(func() {
				for { // until the node hangs up
					reply, err := plain.Post(node.URL+"/tidemark.v1.RepositoryService/Pin", "application/json", strings.NewReader(request))
					if err != nil {
						return
					}
					body, err := io.ReadAll(reply.Body)
					reply.Body.Close()
					switch status := reply.StatusCode; {
					case status == http.StatusOK:
						granted.Add(1)
					case err == nil && status != http.StatusTooManyRequests && status < http.StatusInternalServerError:
						undocumented.Store(new(fmt.Sprint(status, " ", string(body))))
					}
				}
			})
		}
		eventually(w, "the pin has been granted and repeated", func() bool { return granted.Load() > 500 })
		node.Stop()
		callers.Wait()
		if answer := undocumented.Load(); answer != nil {
			t.Fatalf("at clean stop number %d, the retry of a pin that had been granted got the answer %s", stops, *answer)
		}
		w.restart(node)
	}
}
