package agent

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// nodesInterval is how long the nodes of the settings have to answer first, and how often the list is checked for changes.
const nodesInterval = time.Second

// knownNodes is what a server leaves for the next, in case all the nodes of its settings have been replaced.
type knownNodes struct {
	Given  []string `json:"given"`
	Learnt []string `json:"learnt"`
}

// rememberNodes keeps the list of the cluster's nodes in the state directory, until stop is called.
func (a *agent) rememberNodes() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		a.keepNodes(ctx, filepath.Join(a.State, "nodes.json"))
	}()
	return func() {
		cancel()
		<-done
	}
}

func (a *agent) keepNodes(ctx context.Context, path string) {
	router := a.Client.Raw()
	var stored knownNodes
	text, _ := os.ReadFile(path)
	_ = json.Unmarshal(text, &stored) // without the file there are only the settings
	given, _ := router.Nodes()
	// Other settings may be for another cluster, such as a restored one.
	if clock.Sleep(ctx, nodesInterval) && slices.Equal(given, stored.Given) {
		router.Recall(stored.Learnt)
	}
	for isLast := false; !isLast; clock.Sleep(ctx, nodesInterval) {
		isLast = ctx.Err() != nil
		_, learnt := router.Nodes()
		now, _ := json.Marshal(knownNodes{given, learnt}) // it has only strings
		if len(learnt) > 0 && !slices.Equal(now, text) && dirs.WriteFile(path, now) == nil {
			text = now
		}
	}
}
