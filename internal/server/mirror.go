package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/mirror/page"
	"github.com/tidemark/tidemark/internal/ownership"
)

const (
	// mirrorIsBehind is the lag at which status and the alert report a mirror.
	mirrorIsBehind = 5 * time.Minute
	maxMirrorText  = 2048
)

var mirrorChain = regexp.MustCompile(`^[0-9A-Za-z-]{1,64}$`)

// isMirrorName is no regular expression, because one that counts to 1,000 adds milliseconds to the start of every command.
func isMirrorName(name string) bool {
	return name != "" && utf8.RuneCountInString(name) <= 1000 && !strings.ContainsFunc(name, func(r rune) bool { return r < ' ' })
}

func (c calls) NoteMirror(ctx context.Context, req *api.NoteMirrorRequest) (*api.NoteMirrorResponse, error) {
	return via((*Local).noteMirror, (*peer).NoteMirror).on(ctx, c, req.Shard, req)
}

func (c calls) FindMirrorBase(ctx context.Context, req *api.FindMirrorBaseRequest) (*api.MirrorBase, error) {
	return via((*Local).findMirrorBase, (*peer).FindMirrorBase).on(ctx, c, req.Shard, req)
}

func (c calls) ReadMirrorPage(ctx context.Context, req *api.ReadMirrorPageRequest) (*api.MirrorPage, error) {
	return via((*Local).readMirrorPage, (*peer).ReadMirrorPage).on(ctx, c, req.Shard, req)
}

func (l *Local) noteMirror(ctx context.Context, req *api.NoteMirrorRequest) (*api.NoteMirrorResponse, error) {
	status := req.Status
	if status != nil && (!isMirrorName(status.Name) || len(status.Problem) > maxMirrorText) {
		return nil, api.Errorf(api.InvalidArgument, "status: give a name of one line, and a problem of up to %d bytes", maxMirrorText)
	}
	return ownership.Answer(ctx, l.Arbiter, l.Owner, arbiter.Background, func(tx *catalog.Tx) (*api.NoteMirrorResponse, error) {
		reply := &api.NoteMirrorResponse{
			Repository: string(l.Owner.Shipper.Archive.Repository), UnixMs: tx.Date(), Shards: uint32(tx.State.Shards), ColdStart: tx.State.Ownership.ColdStart,
		}
		if err := tx.State.Serving(); err != nil || status == nil {
			return reply, err
		}
		reply.WasKnown = tx.Has(schema.MirrorKey(status.Name))
		if req.Forget {
			registry.ForgetMirror(tx, status.Name)
			return reply, nil
		}
		return reply, explainMirrors(registry.NoteMirror(tx, status.Name, status.WholeUnixMs, status.Problem))
	})
}

func explainMirrors(err error) error {
	if errors.Is(err, registry.ErrTooManyMirrors) {
		return api.Errorf(api.InvalidArgument, "%v", err)
	}
	return err
}

// shippedLog returns a log that has all which was acknowledged before the call.
func (l *Local) shippedLog(ctx context.Context) (page.Log, error) {
	if err := l.AwaitRecord(ctx); err != nil {
		return page.Log{}, err
	}
	log := page.Log{Archive: l.Owner.Shipper.Archive, ShippedBelow: l.Owner.ShippedBelow(), Rows: l.Arbiter.Committed().View}
	var err error
	log.Head, err = l.Owner.ShippedHead()
	switch {
	case err != nil:
		return log, err
	case log.Head == nil:
		return log, schema.ErrNewEpoch
	case log.Head.Counter < log.ShippedBelow: // The mirror would show a time that it has not reached.
		return log, api.Errorf(api.Unavailable, "the shard's last head lacks some of what it has shipped")
	}
	log.Now, err = arbiter.Decide(ctx, l.Arbiter, arbiter.Background, func(tx *catalog.Tx) (int64, error) { return tx.Date(), nil })
	return log, err
}

func (l *Local) findMirrorBase(ctx context.Context, req *api.FindMirrorBaseRequest) (*api.MirrorBase, error) {
	if req.Fresh {
		if _, err := l.takeBase(ctx); err != nil {
			return nil, err
		}
	}
	log, err := l.shippedLog(ctx)
	if err != nil {
		return nil, err
	}
	return log.NewestBase(ctx)
}

func (l *Local) readMirrorPage(ctx context.Context, req *api.ReadMirrorPageRequest) (*api.MirrorPage, error) {
	if !mirrorChain.MatchString(req.Chain) || !isMirrorName(req.Mirror) {
		return nil, api.Errorf(api.InvalidArgument, "give a chain of letters and digits, and the mirror's name")
	}
	log, err := l.shippedLog(ctx)
	if err != nil {
		return nil, err
	}
	if req.Base != nil {
		return log.OfBase(ctx, req)
	}
	reply, counter, err := log.OfLog(ctx, req)
	switch {
	case err != nil:
		return nil, err
	case reply.Broken != "": // The place may be from a group that has deposed this one.
		return reply, l.Owner.Confirm(ctx)
	case reply.Arrived:
		return arbiter.Decide(ctx, l.Arbiter, arbiter.Background, func(tx *catalog.Tx) (*api.MirrorPage, error) {
			return reply, explainMirrors(registry.KeepForMirror(tx, req.Mirror, cmp.Or(counter, log.Head.Counter), req.BeforeUnixMs))
		})
	}
	return reply, nil
}

// describeMirrors adds the mirrors to shard 0's status.
func (l *Local) describeMirrors(status *api.GetCollectorResponse) {
	if l.ID != 0 {
		return
	}
	for _, m := range l.Arbiter.Committed().Mirrors() {
		lag := max(l.Collector.Clock.Wall().Sub(time.UnixMilli(cmp.Or(m.WholeAt, m.BeganAt))), 0)
		status.Mirrors = append(status.Mirrors, &api.MirrorStatus{
			Name: m.Name, WholeUnixMs: m.WholeAt, Problem: m.Problem, HeardUnixMs: m.HeardAt, LagMs: lag.Milliseconds(),
		})
		if lag < mirrorIsBehind {
			continue
		}
		what := fmt.Sprintf("the mirror %s lacks the last %v", m.Name, lag.Round(time.Second))
		if m.WholeAt == 0 {
			what = fmt.Sprintf("the mirror %s has no whole copy yet", m.Name)
		}
		advice := cmp.Or(m.Problem, "check that tidemark mirror runs and keeps up, or end it with tidemark mirror forget")
		status.Problems = append(status.Problems, &api.Problem{Kind: "mirror_behind", What: what, Advice: advice})
	}
}
