package volumefs

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// AcceptLoss allows checkpoints of a volume again, although its files may lack what was stored in
// their mappings before an earlier mount or server ended. It first gives the volume those stores
// that the page cache still has, so that a checkpoint has what processes read. If it cannot, it accepts nothing.
//
// A call must not accept a loss that came after it began. Each loss is found by a new server, so a
// call accepts nothing if it is older than this server, or if its token has reached an earlier one.
func (fs *FS) AcceptLoss(ctx context.Context, v *volume.Volume, token string, isOlderThanServer bool) error {
	d := fs.directoryOf(v)
	if d == nil {
		return nil
	}
	server := fs.serverID
	if isOlderThanServer {
		server = "earlier"
	}
	if token != "" {
		err := fs.o.Notes.addDurably(acceptanceKey(v, token), server)
		if err != nil {
			return fmt.Errorf("recording that the loss is accepted: %w", err)
		}
		server = fs.o.Notes.get(acceptanceKey(v, token))
	}
	select {
	case d.accepting <- struct{}{}:
		defer func() { <-d.accepting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	abandoned := slices.DeleteFunc(d.allFiles(), func(f *file) bool { return !f.wasAbandoned() })
	if len(abandoned) > 0 && server != fs.serverID {
		return fmt.Errorf("the agent has restarted since this call began, and %s may lack what was stored through a shared mapping until then; "+
			"check the files, and take another checkpoint with --accept-loss and a new token", fs.pathOf(abandoned[0]))
	}
	for _, f := range abandoned {
		err := fs.rescue(ctx, f)
		if err != nil {
			return fmt.Errorf("cannot save the cached pages of %s, so no loss was accepted: %w", fs.pathOf(f), err)
		}
	}
	for _, f := range abandoned {
		fs.acceptAbandoned(f)
	}
	return nil
}

// ForgetAcceptance is for a token of AcceptLoss that has made its snapshot, and so will not come again.
func (fs *FS) ForgetAcceptance(v *volume.Volume, token string) {
	fs.o.Notes.remove(acceptanceKey(v, token))
}

// acceptanceKey is the key of a note that says which server a call of AcceptLoss has begun with.
func acceptanceKey(v *volume.Volume, token string) string {
	return fmt.Sprintf("%d.acceptance.%x", v.ID(), sha256.Sum256([]byte(token)))
}
