package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// The ballast is a set of objects full of zeros, which exist only to be deleted when the bucket is
// full. Think of it as a grid. It is deleted one piece (a column) at a time, and it grows one row
// at a time, which adds one object to every piece. journal/full-bucket.md has the reasons.
const (
	ballastPrefix = s3.OwnPrefix + "ballast/"
	ballastPieces = 16
	// lastPieces is how many are kept for deletions.
	lastPieces = ballastPieces / 4
	// maxRows keeps all the ballast on one page of a listing.
	maxRows = 60
	// wholeKey marks the ballast as complete. It is deleted with the first piece, and written after
	// the last. A node that finds it missing tests for itself whether the bucket is full.
	wholeKey = ballastPrefix + "whole"
	// trialKey is written and deleted to learn whether there is room.
	trialKey = ballastPrefix + "trial"

	// secondPieceAfter is how long a bucket must have been full before the second piece may be
	// deleted. The time doubles for each later piece. So the last piece is kept until every upload
	// URL that could use up its room has expired.
	secondPieceAfter = 250 * time.Millisecond
	// overdueAfter is how long an upload may take before we suspect that the bucket's quota has
	// refused it.
	overdueAfter = 5 * time.Second
)

// A ballast is one node's view of a bucket's ballast. Nodes need not agree on
// anything: all delete the same pieces in the same order, and a second deletion
// of a piece costs nothing.
type ballast struct {
	bucket s3.Bucket
	// full begins when the store refuses a write for lack of room, and lasts
	// until the ballast is whole again.
	full fault
	// scarce says that the bucket is full, and that only lastPieces are left.
	scarce    atomic.Bool
	allowance allowance

	mu sync.Mutex
	// awaited is the size of the largest upload that was allowed and has not been seen to arrive.
	awaited      int64
	awaitedSince time.Time
}

const ballastKeyFormat = ballastPrefix + "%02d-%02d"

func ballastKey(piece, row int) string { return fmt.Sprintf(ballastKeyFormat, piece, row) }

// pieceKeys returns every key that a piece can have, so that deleting it takes no listing.
func pieceKeys(piece int) (keys []string) {
	for row := range maxRows {
		keys = append(keys, ballastKey(piece, row))
	}
	return keys
}

// headroom is how much must be free beside a ballast with rows of this size.
func headroom(rowSize int64) int64 { return min(rowSize/2, 64<<20) }

func pieceDelay(piece int) time.Duration {
	if piece == 0 {
		return 0
	}
	return secondPieceAfter << (piece - 1)
}

// isDue reports whether the bucket has been full for so long that a piece may be deleted.
func (b *ballast) isDue(piece int) bool { return b.full.after(pieceDelay(piece)) != nil }

// notice records that the bucket is full, if the error of a write says so. It returns the error
// unchanged.
func (b *ballast) notice(err error) error {
	if errors.Is(err, s3.ErrFull) {
		b.full.set(err)
	}
	return err
}

// withRoom makes a small write. While the store refuses it for lack of room, it
// deletes a piece and tries again, as far as pieceDelay allows.
func (b *ballast) withRoom(ctx context.Context, write func() error) error {
	err := b.notice(write())
	for piece := 0; piece < ballastPieces && errors.Is(err, s3.ErrFull); piece++ {
		if !b.isDue(piece) {
			break
		}
		if left := ballastPieces - 1 - piece; left <= lastPieces {
			b.scarce.Store(true)
		}
		b.allowance.noteDeleted(piece)
		// Errors are ignored, because the next write shows whether this has made room.
		b.bucket.Delete(ctx, append(pieceKeys(piece), wholeKey, trialKey))
		err = b.notice(write())
	}
	return err
}

// isWhole reports whether the ballast is complete. It takes one small read, so a node can ask
// often.
func (b *ballast) isWhole(ctx context.Context) (bool, error) {
	_, _, err := b.bucket.Read(ctx, wholeKey)
	if errors.Is(err, s3.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// rowsNeeded returns how many rows of this size the ballast should have. Concurrent uploads can
// together exceed a store's quota, so the ballast must grow with the size of uploads. It grows to
// an eighth of the size of the objects on the first page of a listing. That covers 125 uploads in a
// large repository, and never takes much room from a small one.
func (b *ballast) rowsNeeded(ctx context.Context, rowSize int64) (int, error) {
	layers, _, err := b.bucket.List(ctx, s3.LayersPrefix, "")
	var total int64
	for _, o := range layers {
		total += o.Size
	}
	return int(min(1+total/8/rowSize, maxRows)), err
}

// rowsIn returns how many rows a ballast has, or had before pieces were deleted.
func rowsIn(listed []s3.Object) (rows int) {
	for _, o := range listed {
		var piece, row int
		if _, err := fmt.Sscanf(o.Key, ballastKeyFormat, &piece, &row); err == nil {
			rows = max(rows, row+1)
		}
	}
	return min(rows, maxRows)
}

func piecesIn(listed []s3.Object) (pieces int) {
	for piece := range ballastPieces {
		if hasKey(listed, ballastKey(piece, 0)) {
			pieces++
		}
	}
	return pieces
}

// refill writes what is missing of a ballast with rows of this size. It declares the ballast whole
// only if there is room beside it, so that a bucket at its quota does not keep switching between
// accepting and refusing uploads.
func (b *ballast) refill(ctx context.Context, size int64) error {
	listed, _, err := b.bucket.List(ctx, ballastPrefix, "")
	if err != nil {
		return err
	}
	wasFull := b.full.err() != nil
	b.scarce.Store(wasFull && piecesIn(listed) <= lastPieces)
	b.allowance.renew(listed, b.isDue)
	if wasFull {
		if err := b.tryRoom(ctx, headroom(size)); err != nil {
			return err
		}
	}
	// Write the pieces in the order in which they are deleted. If the room runs out, it has then
	// gone to the pieces that can free it soonest.
	rows, err := b.rowsNeeded(ctx, size)
	if err != nil {
		return err
	}
	rows = max(rows, rowsIn(listed))
	for piece := range ballastPieces {
		for _, key := range pieceKeys(piece)[:rows] {
			if hasKey(listed, key) {
				continue
			}
			if err := b.create(ctx, key, size/ballastPieces); err != nil {
				return err
			}
		}
	}
	if !wasFull && hasKey(listed, wholeKey) {
		return nil
	}
	if err := b.tryRoom(ctx, headroom(size)); err != nil {
		return err
	}
	if err := b.create(ctx, wholeKey, 1); err != nil {
		return err
	}
	b.full.set(nil)
	b.scarce.Store(false)
	return nil
}

func hasKey(objects []s3.Object, key string) bool {
	return slices.ContainsFunc(objects, func(o s3.Object) bool { return o.Key == key })
}

// create writes one object of the ballast. It also succeeds if another node has already written it.
func (b *ballast) create(ctx context.Context, key string, size int64) error {
	err := b.notice(b.bucket.Create(ctx, key, make([]byte, size)))
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

// tryRoom returns nil if the bucket takes an object of this size. If it is full, it deletes
// wholeKey, which tells the other nodes.
func (b *ballast) tryRoom(ctx context.Context, size int64) error {
	err := b.notice(b.bucket.Create(ctx, trialKey, make([]byte, size)))
	keys := []string{trialKey}
	if errors.Is(err, s3.ErrFull) {
		keys = append(keys, wholeKey)
	}
	b.bucket.Delete(ctx, keys) // if this fails, the next trial deletes them
	return err
}

// expect records that an upload was allowed. If the store refuses that upload, only the host finds
// out, and the node's own small writes may still fit. So the node watches for uploads that do not
// arrive.
func (b *ballast) expect(size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.awaited == 0 {
		b.awaitedSince = time.Now()
	}
	b.awaited = max(b.awaited, size)
}

func (b *ballast) arrived(size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if size >= b.awaited {
		b.awaited = 0
	}
}

// takeOverdue returns the size of an upload that may have been refused, or 0.
func (b *ballast) takeOverdue() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.awaitedSince) < overdueAfter {
		return 0
	}
	size := b.awaited
	b.awaited = 0
	return size
}
