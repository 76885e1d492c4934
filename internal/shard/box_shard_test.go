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

func (s boxShard) openBox(token uint64) sandbox.Place {
	var req sandbox.OpenRequest
	req.Request = catalog.Request{Token: numberedToken(token), Holder: must(ids.ParseHolder(s.holder))}
	req.Sandbox = s.box
	var opened sandbox.Opened
	s.commit(func(tx *catalog.Tx) { opened = must(sandbox.Open(tx, req)) })
	return sandbox.Place{Sandbox: req.Sandbox, Holder: req.Holder, Generation: opened.Generation}
}
