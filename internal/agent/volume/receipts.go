package volume

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A receipt says that a checkpoint with a token has made a snapshot, so that the token makes no
// second one. Whether that snapshot still exists is for the catalog to say, at each repeat.
type receipt struct {
	Token string `json:"token"`
	// Snapshot is nil if it was deleted before the volume heard of it.
	Snapshot *api.Snapshot `json:"snapshot"`
	// Request is the one that made the snapshot, without its key.
	Request *api.PublishRequest `json:"request,omitempty"`
	// Mode is as in PublishOptions.
	Mode string `json:"mode,omitempty"`
}

// A receipt is dropped only when it is older than receiptLife and there are keptReceipts later
// ones, so neither quick checkpoints nor a wrong clock can end it early.
const (
	receiptLife  = 24 * time.Hour
	keptReceipts = 1024
)

// Published returns the snapshot that an earlier checkpoint with o's token has made, or nil if there
// was none. It also knows of one whose Publish was finished after its caller gave up or died.
//
// It fails with api.SnapshotDeleted if that snapshot is gone, and with api.TokenMismatch if o states
// another namespace, other labels, another lifetime or another mode than the earlier checkpoint.
func (v *Volume) Published(ctx context.Context, o PublishOptions) (*api.Snapshot, error) {
	return v.m.published(ctx, v.receiptsPath(), o, v.findSnapshot)
}

// A snapshotFinder asks the catalog for a snapshot by its ID.
type snapshotFinder func(ctx context.Context, snapshot string) (*api.Snapshot, error)

// published is Volume.Published for the receipts in a directory.
func (m *Manager) published(ctx context.Context, receipts string, o PublishOptions, find snapshotFinder) (*api.Snapshot, error) {
	r, err := findReceipt(receipts, o.Token)
	if r == nil {
		return nil, err
	}
	if difference := r.difference(o); difference != "" {
		return nil, fmt.Errorf("%w: the token %q has made a snapshot with %s; repeat that request as it was, or use a new token",
			api.TokenMismatch, o.Token, difference)
	}
	if r.Snapshot == nil {
		return nil, deletedSince(o.Token, "a snapshot")
	}
	snapshot, err := m.lookUp(ctx, r, find)
	switch {
	case snapshot.GetDeleted(), errors.Is(err, api.SnapshotDeleted), errors.Is(err, api.NotFound), errors.Is(err, api.TokenExpired):
		// The catalog keeps a token's record for as long as its snapshot exists (I8).
		return nil, deletedSince(o.Token, "the snapshot "+r.Snapshot.Id)
	case err != nil:
		return nil, fmt.Errorf("the token %q has made the snapshot %s, but the catalog does not confirm that it still exists: %w", o.Token, r.Snapshot.Id, err)
	case snapshot.Missing:
		return nil, fmt.Errorf("the token %q has made the snapshot %s; keep the volume open, and run tidemark fsck: %w", o.Token, snapshot.Id, client.ErrMissing)
	}
	return snapshot, nil
}

func deletedSince(token, snapshot string) error {
	return fmt.Errorf("%w: the token %q has made %s, which has since been deleted; to save the volume, take a checkpoint with a new token",
		api.SnapshotDeleted, token, snapshot)
}

// difference says how the receipt's snapshot differs from what the options ask for, or returns "". A repeat may leave
// out the namespace and the labels. But one that leaves out the lifetime asks for a snapshot that never expires.
func (r *receipt) difference(o PublishOptions) string {
	lifetime := time.Duration(r.Request.TtlMs) * time.Millisecond
	switch {
	case o.Namespace != "" && o.Namespace != r.Request.Namespace:
		return "another namespace"
	case len(o.Labels) > 0 && !maps.Equal(o.Labels, r.Request.Labels):
		return "other labels"
	case lifetime == 0 && o.TTL != 0:
		return "no lifetime"
	case (o.TTL - lifetime).Abs() >= time.Millisecond:
		return fmt.Sprint("a lifetime of ", lifetime)
	case r.Mode != "" && o.Mode != r.Mode:
		return fmt.Sprintf("the mode %q, and not %q", r.Mode, o.Mode)
	}
	return ""
}

// lookUp asks the catalog for a receipt's snapshot.
func (m *Manager) lookUp(ctx context.Context, r *receipt, find snapshotFinder) (*api.Snapshot, error) {
	snapshot, err := find(ctx, r.Snapshot.Id)
	forbidden := errors.Is(err, api.NotGranted) || errors.Is(err, api.GrantLapsed) || errors.Is(err, api.PermissionDenied)
	if !forbidden {
		return snapshot, err
	}
	// Where hosts need grants, they may not look up a snapshot from before a merge. But the retry
	// of a request needs no grant, and is answered from the snapshot's present row.
	resp, err := m.holds.host.Load().Client().Raw().Publish(ctx, r.Request)
	return resp.GetSnapshot(), err
}

// findSnapshot asks the catalog for a snapshot by its ID or name, and cites the volume's holds.
func (v *Volume) findSnapshot(ctx context.Context, snapshot string) (*api.Snapshot, error) {
	chains, _, _ := v.retainChains() // a volume that is broken or closed has no holds to cite
	for _, c := range chains {
		defer c.Release()
	}
	cited, err := holdsOf(ctx, chains...)
	if err != nil {
		return nil, err
	}
	found, _, err := v.m.holds.host.Load().Citing(cited...).Snapshot(ctx, snapshot)
	return found, err
}

// findReceipt returns the receipt of a token, or nil.
func findReceipt(receipts, token string) (*receipt, error) {
	if token == "" {
		return nil, nil
	}
	text, err := os.ReadFile(filepath.Join(receipts, hashedName(token)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	r := &receipt{}
	if err == nil {
		err = json.Unmarshal(text, r)
	}
	if err != nil {
		return nil, fmt.Errorf("the outcome of the token %q cannot be read, so use a new token: %w", token, err)
	}
	return r, nil
}

// hashedName returns a file's name for any text.
func hashedName(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}

func (v *Volume) receiptsPath() string {
	return filepath.Join(v.m.disk.path(volumesDir, v.id), receiptsDir)
}

// writeReceipt records the outcome of the next checkpoint, if that has a token. It syncs, because the volume's record is about
// to be synced, and would then outlast a crash of the file system without its receipt. The caller must hold the lock Volume.publishing.
func (v *Volume) writeReceipt(snapshot *api.Snapshot) error {
	token := v.record.Next.Token
	if token == "" {
		return nil
	}
	if err := v.m.disk.fault("write a receipt"); err != nil {
		return err
	}
	r := receipt{Token: token, Snapshot: snapshot, Request: proto.CloneOf(v.next.chain.draft.PublishRequest()), Mode: v.record.Next.Mode}
	r.Request.EncryptionKey = nil
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	path := filepath.Join(v.receiptsPath(), hashedName(token))
	if err := dirs.Make(filepath.Dir(path)); err != nil {
		return err
	}
	if v.receiptsWritten%keptReceipts == 0 {
		dropOldReceipts(filepath.Dir(path), time.Now())
	}
	v.receiptsWritten++
	return dirs.WriteFile(path, text)
}

// dropOldReceipts ignores errors, since a receipt that stays does no harm.
func dropOldReceipts(dir string, now time.Time) {
	entries, _ := os.ReadDir(dir)
	if len(entries) <= keptReceipts {
		return
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, file := range files[min(keptReceipts, len(files)):] {
		if now.Sub(file.ModTime()) > receiptLife {
			_ = os.Remove(filepath.Join(dir, file.Name()))
		}
	}
}
