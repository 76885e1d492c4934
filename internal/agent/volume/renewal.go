package volume

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
)

// An upload can outlast a grant, so Extend must not wait for one. While a checkpoint builds and uploads its layer, it
// lends the lock Volume.publishing to Extend. That then changes only the fields of the record that no upload reads, and
// leaves its hold in Grant.renewal, because the upload may be about to cite the extension.

// lockTerms takes the lock Volume.publishing, or borrows it from an upload.
func (gr *Grant) lockTerms(ctx context.Context) (unlock func(), isLent bool, err error) {
	select {
	case gr.v.publishing <- struct{}{}:
		return gr.v.publishing.give, false, nil
	case gr.lent <- struct{}{}:
		return gr.lent.give, true, nil
	case <-ctx.Done():
		return nil, false, context.Cause(ctx)
	}
}

// adopt records a grant's hold, and takes over the caller's use of it unless that fails.
func (gr *Grant) adopt(extension *chain, isLent bool) error {
	v := gr.v
	record := v.record
	record.extendWith(extension)
	if err := v.m.disk.rewriteVolume(v.id, record); err != nil {
		return err
	}
	v.mu.Lock()
	v.record.extendWith(extension)
	place := &gr.extension
	if isLent {
		place = &gr.renewal
	}
	old := *place
	*place = extension
	v.mu.Unlock()
	if old != nil {
		old.Release()
	}
	return nil
}

func (r *volumeRecord) extendWith(extension *chain) {
	r.Extension = &extension.record
	r.Terms = extension.terms()
	r.Borrowed = false
}

// uploadThroughRenewals is upload, during which the volume may be extended. It reports whether that has happened
// after the chain got its terms, or may have.
func (p *publisher) uploadThroughRenewals(ctx context.Context, generation uint64, o PublishOptions) (next *chain, omits string, isRenewed bool, err error) {
	v := p.v
	for {
		v.Grant.lent.give()
		next, omits, err = v.stacker.upload(ctx, generation, o)
		if errors.Is(err, api.TokenExpired) { // Its request has waited through a long outage, and the next has a new token.
			next, omits, err = v.stacker.upload(ctx, generation, o)
		}
		_ = v.Grant.lent.take(context.Background()) // Extend gives it back when its own context ends
		isRenewed = p.promoteRenewal()
		if !isRenewed || !errors.Is(err, api.GrantLapsed) {
			return next, omits, isRenewed, err
		}
		if err := v.Grant.settleExtension(ctx); err != nil {
			return nil, "", true, err
		}
	}
}

// promoteRenewal makes the renewal the extension, and reports whether there was one.
func (p *publisher) promoteRenewal() bool {
	v := p.v
	if v.Grant.renewal == nil {
		return false
	}
	v.Grant.setExtension(v.Grant.renewal)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.Grant.renewal = nil
	return true
}

// citeRenewal returns the holds with which to publish a chain whose own terms may have lapsed.
func (p *publisher) citeRenewal(ctx context.Context) ([]string, error) {
	if err := p.v.Grant.settleExtension(ctx); err != nil {
		return nil, err
	}
	return p.v.Grant.citations(ctx)
}
