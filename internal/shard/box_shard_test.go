package shard

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A boxShard is an earlyShard that has a sandbox too.
type boxShard struct {
	earlyShard
	box ids.Sandbox
}

func newBoxShard(t *testing.T) boxShard {
	s := newEarlyShard(t)
	var box schema.Sandbox
	s.commit(func(tx *catalog.Tx) {
		box = must(sandbox.Create(tx, sandbox.Creation{
			Request: catalog.Request{Token: numberedToken(3)}, Name: ids.SandboxName{Namespace: "default", Own: "box"},
			Source: must(sandbox.SourceOfSnapshot(&tx.View, must(ids.ParseSnapshot(s.snapshot)))), Anchors: 1,
		}, catalog.LinkAnswer{}))
	})
	s.ship()
	return boxShard{s, box.ID}
}
