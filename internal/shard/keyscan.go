package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/keyring"
)

// The scan reads one page of snapshots, and one sample, after each interval.
const (
	keyScanPage     = 100
	keyScanSample   = 10
	keyScanInterval = time.Second
)

// A keyScan looks for a snapshot whose key this node cannot unwrap, as after the loss of a
// root key. One is enough for status to say so, and fsck names them all.
type keyScan struct {
	begun bool
	after uint64 // where the next page begins
	// suspect is the serial of a snapshot that did not open, or 0. Pins and fsck set it too.
	suspect atomic.Uint64
}

// KeyScan returns the task that goes round the shard's snapshots, and unwraps their keys.
func (s SnapshotKeys) KeyScan() task.Task {
	return task.Task{Name: "look for snapshots that cannot be decrypted", Step: s.scanKeys}
}

// scanKeys stays with a suspect until that opens or is deleted, and then goes on from there,
// because the snapshots under one root key have neighbouring serials. A pass over a large shard
// takes hours, so each step also tries a random place, which soon finds the loss of a root key that was in use for long.
func (s SnapshotKeys) scanKeys(ctx context.Context) (time.Duration, error) {
	scan := s.keyScan
	view := s.Arbiter.Committed()
	random := inspect.RandomSerial(view.View, schema.Table(schema.TableSnapshot), view.State(), rand.Uint64N)
	suspect := scan.suspect.Load()
	switch {
	case suspect != 0:
		scan.after = suspect - 1
	case !scan.begun:
		scan.after = random
	}
	scan.begun = true
	page, next := inspect.StoredKeys(view.View, scan.after, keyScanPage)
	sample, _ := inspect.StoredKeys(view.View, random, keyScanSample)
	if view.Err() != nil {
		return 0, view.Err()
	}
	scan.after = next
	var found uint64
	for _, k := range slices.Concat(page, sample) {
		err := s.checkStoredKey(k)
		if keyring.MayYetOpen(err) {
			scan.after = k.Snapshot.Serial - 1 // look at it again
			break
		}
		if err != nil {
			found = k.Snapshot.Serial
			break
		}
	}
	scan.suspect.CompareAndSwap(suspect, found)
	if scan.after == 0 && found == 0 {
		return task.Idle(ctx, keyScanInterval), nil
	}
	return keyScanInterval, nil
}

// noteUndecryptable has the scan look at a snapshot next, unless it has a suspect already.
func (s SnapshotKeys) noteUndecryptable(serial uint64) { s.keyScan.suspect.CompareAndSwap(0, serial) }

// KeyProblems returns what status should say about snapshots that cannot be decrypted.
func (s SnapshotKeys) KeyProblems() []*api.Problem {
	serial := s.keyScan.suspect.Load()
	if serial == 0 {
		return nil
	}
	return []*api.Problem{{
		Kind: "undecryptable_snapshots",
		What: fmt.Sprintf("its leader cannot decrypt snapshot %v, and perhaps others, as when a root key has been lost", ids.Snapshot{Shard: s.ID, Serial: serial}),
		Advice: "keep every copy of keyring.json, from the nodes' directories and their backups, and do not add a root key; " +
			"tidemark fsck names the snapshots, and docs/how-to/encryption.md says how to get them back",
	}}
}
