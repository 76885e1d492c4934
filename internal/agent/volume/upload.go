package volume

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

// This file chooses the chain on which a checkpoint's layer lies. The caller of any function in it must
// hold the lock Volume.publishing.

// upload is step 1 of a checkpoint. It returns the new chain, which the caller must release, and its position's Omits.
func (v *Volume) upload(ctx context.Context, generation uint64, o PublishOptions) (next *chain, omits string, err error) {
	view, err := v.overlay.View(generation)
	if err != nil {
		return nil, "", err
	}
	defer view.Release()
	c, err := v.contentOf(ctx, view, o.Omit)
	if err != nil {
		return nil, "", err
	}
	c.hot = o.WorkingSet
	next, err = v.uploadContent(ctx, c, o.Last)
	return next, v.fileToKeep(c), err
}

func (v *Volume) uploadContent(ctx context.Context, c content, last bool) (*chain, error) {
	if v.base.problem() == nil {
		next, err := v.uploadOnHeldChain(ctx, c, last)
		if errors.Is(err, api.QuotaExceeded) {
			next, err = v.uploadSmaller(ctx, c, err)
		}
		if !isOutOfReach(err) {
			return next, err
		}
	}
	return v.uploadOnSurvivors(ctx, c)
}

// isOutOfReach reports whether a layer may have been refused because its parent is lost. NotGranted can mean
// that too, because a request that cites a lost hold is refused before its layer is looked up.
func isOutOfReach(err error) bool {
	return errors.Is(err, api.NotGranted) || errors.Is(err, api.NotFound) || errors.Is(err, api.LayerCondemned)
}

// uploadOnHeldChain puts the layer on the base, on a merged copy of it, or on as much of it as the content allows.
func (v *Volume) uploadOnHeldChain(ctx context.Context, c content, last bool) (*chain, error) {
	if c.usable < v.base.depth() {
		return v.uploadOnPrefix(ctx, c, c.usable, 0)
	}
	urgency := layer.Background
	if last {
		urgency = layer.Leaving
	}
	var noRoom error
	for {
		parent, err := v.chooseParent(ctx, urgency)
		if err != nil {
			return nil, errors.Join(noRoom, err)
		}
		parent.withoutLast = v.rewritesLastLayer(ctx, parent, c.view)
		next, err := v.uploadOn(ctx, parent, c)
		if parent.isShared && isOutOfReach(err) {
			v.merge.shared.Forget()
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
func (v *Volume) uploadOnSurvivors(ctx context.Context, c content) (*chain, error) {
	next, err := v.uploadOnPrefix(ctx, c, c.usable, 0)
	if err != nil {
		return nil, err
	}
	next.rescued = v.extension != nil
	return next, nil
}

// uploadSmaller is for a checkpoint that its quota has refused. Deleting snapshots frees none of the layers that the
// volume holds, so it could never be saved again. It replaces those that only it uses by one, which has its changes too.
func (v *Volume) uploadSmaller(ctx context.Context, c content, refusal error) (*chain, error) {
	if v.base.depth() == 0 {
		return nil, refusal
	}
	shared, err := v.base.sharedLayers(ctx)
	if err != nil {
		return nil, refusal
	}
	depth := min(shared, c.usable)
	replaces := v.base.storedAbove(depth)
	if replaces == 0 {
		return nil, refusal
	}
	return v.uploadOnPrefix(ctx, c, depth, replaces)
}

// uploadOnPrefix puts the layer on the base's first layers, or on fewer if the catalog has lost some. It
// includes what the others had. For replaces, see newLayer.
func (v *Volume) uploadOnPrefix(ctx context.Context, c content, depth int, replaces int64) (*chain, error) {
	v.dropMerge()
	cited, err := v.citations(ctx)
	if err != nil {
		return nil, err
	}
	prefix, err := v.m.holds.pinSurvivors(ctx, v.base, depth, cited, v.extension != nil)
	if err != nil {
		return nil, err
	}
	defer prefix.Release()
	if prefix.depth() < depth {
		v.m.log.Warn("the catalog has lost layers of a volume, so its checkpoint includes their data",
			"volume", v.name, "lost", v.base.depth()-prefix.depth())
	}
	return v.uploadOn(ctx, parent{chain: prefix, covers: prefix.depth(), replaces: replaces}, c)
}
