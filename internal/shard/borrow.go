package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// This file has the borrower's end of a borrowed pin; see lend.go, and catalog/borrow.go.

// A loan is the answer of a snapshot's shard, for one try of a pin.
type loan struct {
	snapshot string
	answer   *api.SandboxSource
	lent     catalog.Lent
}

var errNotLent = errors.New("the snapshot's shard has not lent it; retry with the same token")

// isBorrowed reports whether the pin is for another shard's snapshot, and its token has brought it here.
func (c *pinCall) isBorrowed() bool {
	_, namesShard := c.pin.Token.NamedShard()
	return namesShard && c.pin.Snapshot.Serial != 0 && c.pin.Snapshot.Shard != c.s.ID
}

// askAboutSource is LookUpSource, unless the node has a lease.
func (ls Links) askAboutSource(ctx context.Context, question *api.LookUpSourceRequest) (*api.SandboxSource, error) {
	if leased := ls.s.Borrower.Find(question.Source); leased != nil {
		return leased, nil
	}
	asked := time.Now()
	answer, err := lookUp(ctx, neededLookUpTimeout, ls.s.Peers.LookUpSource, question)
	ls.s.Borrower.Note(question.Source, answer, asked)
	return answer, err
}

// AskedGroup implements Asker.
func (c *pinCall) AskedGroup() (ids.Shard, uint64) {
	if c.loan == nil {
		return 0, 0
	}
	return c.pin.Snapshot.Shard, c.loan.answer.Group
}

func (ls Links) askForLoan(ctx context.Context, snapshot string, isAuthorised bool) (*loan, error) {
	answer, err := ls.askAboutSource(ctx, &api.LookUpSourceRequest{Source: snapshot, ForPin: true, Authorised: isAuthorised})
	if api.ReasonOf(err) == api.NotFound { // There is no such shard.
		answer, err = &api.SandboxSource{Refusal: uint32(schema.UnknownSnapshot)}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("asking the snapshot's shard: %v", err)
	}
	f := newForm("loan")
	l := &loan{snapshot: snapshot, answer: answer}
	l.lent.Head = schema.Base{Layer: optional(f, "layer", answer.Layer, ids.ParseLayer), Key: string(answer.WrappedKey)}
	l.lent.Popular = answer.Popular
	if answer.Refusal != 0 {
		l.lent.Refusal = schema.Refusal(answer.Refusal)
	} else if answer.Missing {
		l.lent.Refusal = schema.ErrMissing
	} else if !answer.Lent {
		l.lent.Refusal = errNotLent
	}
	return l, f.err
}

// completeLoan asks again for the first pin of a snapshot. Its shard then writes a row, which no stranger may cause.
func (c *pinCall) completeLoan(ctx context.Context, denied error) (err error) {
	if denied == nil && c.loan.lent.Refusal == errNotLent {
		c.loan, err = c.s.Links().askForLoan(ctx, c.loan.snapshot, true)
	}
	if err == nil {
		c.pin.Lent = &c.loan.lent
	}
	return err
}

// authorise does not ask about a borrowed snapshot again.
func (c *pinCall) authorise(ctx context.Context) (grants.Permit, error) {
	if c.loan == nil {
		return c.s.authorisePin(ctx, c.req, &c.pin)
	}
	return authorise(ctx, c.s, func(ctx context.Context, others grants.Catalog, req *api.PinRequest) (grants.Permit, error) {
		return c.s.Grants.Pin(ctx, loanCatalog{others, c.loan}, req)
	}, c.req)
}

type loanCatalog struct {
	grants.Catalog
	loan *loan
}

func (c loanCatalog) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	answer := c.loan.answer
	switch {
	case req.Id != c.loan.snapshot:
		return c.Catalog.LookUpAge(ctx, req)
	case c.loan.lent.Refusal == schema.UnknownSnapshot:
		return nil, Explain(schema.UnknownSnapshot)
	}
	return &api.Snapshot{Head: answer.Layer, Namespace: answer.Namespace, Deleted: answer.Refusal != 0}, nil
}

// borrowedReply is pinCall.Reply for a borrowed pin, whose first decision may have needed a link.
func (c *pinCall) borrowedReply(ctx context.Context, decided error) (proto.Message, error) {
	if err := c.s.Links().finishLinking(ctx, firm, c.Decide, decided); err != nil {
		return nil, err
	}
	if c.hold.Released {
		c.hold.Linked = c.loan.lent.Head.Layer
	}
	reply, err := c.s.pinReply(ctx, c.req, c.hold, c.chain)
	if err != nil {
		return nil, err
	}
	if !c.hold.Released {
		reply.Marks, reply.Popular, reply.Hot = c.loan.answer.Marks, true, c.loan.answer.Hot
	}
	return reply, nil
}
