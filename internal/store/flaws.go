package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// probeFlaws looks for the flaws that the client can make up for.
func (g *guard) probeFlaws(ctx context.Context) error {
	bucket, isS3 := g.client()
	if !isS3 {
		return nil
	}
	return g.writeScratch(ctx, func() error {
		if err := bucket.ProbeMissingKey(ctx, probe.Prefix+rand.Text()); err != nil && !errors.Is(err, s3.ErrReplacesMissing) {
			return err
		}
		return bucket.ProbeChecksums(ctx, probe.Prefix+rand.Text())
	})
}

// verdictPath is a file that exists while the bucket is known to ignore conditions. The few races
// of a node's start would often miss what an earlier run has seen.
func (m *monitor) verdictPath() string {
	return filepath.Join(m.Dir, fmt.Sprint("unfit-store-", m.index+1))
}

// recallVerdict makes the bucket unfit if an earlier run left it so, until a thorough probe has acquitted it.
func (m *monitor) recallVerdict() {
	if _, err := os.Stat(m.verdictPath()); m.Dir != "" && !errors.Is(err, fs.ErrNotExist) {
		m.verdictKept = true
		m.unfit.set(fmt.Errorf("%w: it ignored a write's condition before this node started", s3.ErrUnfit))
	}
}

// keepVerdict brings that file up to date. The next poll repeats a failed attempt.
func (m *monitor) keepVerdict(ignoresConditions bool) {
	if m.Dir == "" || ignoresConditions == m.verdictKept {
		return
	}
	var err error
	if ignoresConditions {
		err = dirs.WriteFile(m.verdictPath(), nil)
	} else {
		err = dirs.Remove(m.verdictPath())
	}
	if err != nil {
		m.Log.Warn("could not note whether a store ignores conditions", "store", m.index+1, "error", err)
		return
	}
	m.verdictKept = ignoresConditions
}
