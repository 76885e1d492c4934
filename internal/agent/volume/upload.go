package volume

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

// A stacker turns a volume's changes into a layer. It chooses the chain on which that lies, and merges to keep the
// chain short. It changes nothing of the volume. The caller of any of its methods must hold the lock Volume.publishing.
type stacker struct {
	v         *Volume
	placement placement // of the latest checkpoint
	merge     *merge    // the one that is running or waits to be used, or nil
}

// upload is step 1 of a checkpoint. It returns the new chain, which the caller must release, and its position's Omits.
func (s *stacker) upload(ctx context.Context, generation uint64, o PublishOptions) (next *chain, omits string, err error) {
	view, err := s.v.overlay.View(generation)
	if err != nil {
		return nil, "", err
	}
	defer view.Release()
	c, err := s.contentOf(ctx, view, o.Omit)
	if err != nil {
		return nil, "", err
	}
	c.hot = o.WorkingSet
	next, err = s.uploadContent(ctx, c, o.Last)
	return next, s.fileToKeep(c), err
}

func (s *stacker) uploadContent(ctx context.Context, c content, last bool) (*chain, error) {
	if s.v.base.problem() == nil {
		next, err := s.uploadOnHeldChain(ctx, c, last)
		if errors.Is(err, api.QuotaExceeded) {
			next, err = s.uploadSmaller(ctx, c, err)
		}
		if !isOutOfReach(err) {
			return next, err
		}
	}
	return s.uploadOnSurvivors(ctx, c)
}

// isOutOfReach reports whether a layer may have been refused because its parent is lost. NotGranted can mean
// that too, because a request that cites a lost hold is refused before its layer is looked up.
func isOutOfReach(err error) bool {
	return errors.Is(err, api.NotGranted) || errors.Is(err, api.NotFound) || errors.Is(err, api.LayerCondemned)
}

// uploadOnHeldChain puts the layer on the base, on a merged copy of it, or on as much of it as the content allows.
func (s *stacker) uploadOnHeldChain(ctx context.Context, c content, last bool) (*chain, error) {
	if c.usable < s.v.base.depth() {
		return s.uploadOnPrefix(ctx, c, c.usable, 0)
	}
	urgency := layer.Background
	if last {
		urgency = layer.Leaving
	}
	var noRoom error
	for {
		parent, err := s.chooseParent(ctx, urgency)
		if err != nil {
			return nil, errors.Join(noRoom, err)
		}
		parent.withoutLast = s.rewritesLastLayer(ctx, parent, c.view)
		next, err := s.uploadOn(ctx, parent, c)
		if parent.isShared && isOutOfReach(err) {
			s.merge.shared.Forget()
		}
		if !errors.Is(err, errNoRoomForIndex) || urgency == layer.Forced {
			return next, err
		}
		noRoom = err
		urgency = layer.Forced
	}
}

// uploadOnSurvivors is for a base whose last layers the catalog has lost in a salvage.
// The new layer lies on those that are left, and includes what the others
// had. That comes from the cache, or from the store until the operator resumes deletion.
func (s *stacker) uploadOnSurvivors(ctx context.Context, c content) (*chain, error) {
	next, err := s.uploadOnPrefix(ctx, c, c.usable, 0)
	if err != nil {
		return nil, err
	}
	next.rescued = s.v.Grant.extension != nil
	return next, nil
}

// uploadSmaller is for a checkpoint that its quota has refused. Deleting snapshots frees none of the layers that the
// volume holds, so it could never be saved again. It replaces those that only it uses by one, which has its changes too.
func (s *stacker) uploadSmaller(ctx context.Context, c content, refusal error) (*chain, error) {
	if s.v.base.depth() == 0 {
		return nil, refusal
	}
	shared, err := s.v.base.sharedLayers(ctx)
	if err != nil {
		return nil, refusal
	}
	depth := min(shared, c.usable)
	replaces := s.v.base.storedAbove(depth)
	if replaces == 0 {
		return nil, refusal
	}
	return s.uploadOnPrefix(ctx, c, depth, replaces)
}

// uploadOnPrefix puts the layer on the base's first layers, or on fewer if the catalog has lost some. It
// includes what the others had. For replaces, see newLayer.
func (s *stacker) uploadOnPrefix(ctx context.Context, c content, depth int, replaces int64) (*chain, error) {
	s.dropMerge()
	cited, err := s.v.Grant.citations(ctx)
	if err != nil {
		return nil, err
	}
	prefix, err := s.v.m.holds.pinSurvivors(ctx, s.v.base, depth, cited, s.v.Grant.extension != nil)
	if err != nil {
		return nil, err
	}
	defer prefix.Release()
	if prefix.depth() < depth {
		s.v.m.log.Warn("the catalog has lost layers of a volume, so its checkpoint includes their data",
			"volume", s.v.name, "lost", s.v.base.depth()-prefix.depth())
	}
	return s.uploadOn(ctx, parent{chain: prefix, covers: prefix.depth(), replaces: replaces}, c)
}
