// Package receipt is the agent's one record of a finished call: an open, a checkpoint, a suspension or an import.
//
// A receipt keeps the request, so that only the same request is taken for a repeat. It never says that a snapshot
// exists. That is for the catalog to say, each time, in Confirm. See journal/receipts.md.
package receipt

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A Receipt says what a call has asked for, and what it has made.
type Receipt struct {
	Token string `json:"token,omitempty"`
	// Call is the request of an open or an import.
	Call *anypb.Any `json:"call,omitempty"`
	// Publish is the request that has made the snapshot, or is about to, without its key. It is nil
	// if the snapshot is the one that was opened, or an earlier version has not kept the request.
	Publish *api.PublishRequest `json:"request,omitempty"`
	// Mode says how a checkpoint's content was made, such as with a VM or without.
	Mode string `json:"mode,omitempty"`
	// Snapshot is nil if the agent has not heard of it, as when it was deleted at once.
	Snapshot *api.Snapshot `json:"snapshot"`
	// Suspends says that a suspension has chosen the snapshot, and has ended its VM or is about to.
	Suspends bool `json:"suspends,omitempty"`
}

// OfCall returns a receipt that has a request to the agent.
func OfCall(token string, call proto.Message) (*Receipt, error) {
	packed, err := anypb.New(call)
	return &Receipt{Token: token, Call: packed}, err
}

// Asked returns the request of OfCall, or nil. The receipt may be nil too.
func (r *Receipt) Asked() proto.Message {
	if r == nil {
		return nil
	}
	call, err := r.Call.UnmarshalNew()
	if err != nil {
		return nil
	}
	return call
}

// Fingerprint returns a short text that is the same for equal requests, also in later versions.
func (r *Receipt) Fingerprint() string {
	call := r.Asked()
	text, _ := json.Marshal(call) // it has only plain values
	return KeyOf(string(proto.MessageName(call)) + string(text))
}

// SetPublish keeps a request, but not its key.
func (r *Receipt) SetPublish(publish *api.PublishRequest) {
	r.Publish = proto.CloneOf(publish)
	r.Publish.EncryptionKey = nil
}

// Wanted is what a call asks of its snapshot.
type Wanted struct {
	Namespace string            `json:"namespace,omitempty"`
	Labels    map[string]string `json:"labels,omitempty"`
	TTL       time.Duration     `json:"ttl,omitempty"`
	Mode      string            `json:"mode,omitempty"`
}

// Difference says how the receipt's snapshot differs from what is wanted, or returns "". A repeat may leave
// out the namespace and the labels. But one that leaves out the lifetime asks for a snapshot that never expires.
func (r *Receipt) Difference(w Wanted) string {
	if r.Publish == nil {
		return ""
	}
	made := Wanted{Namespace: r.Publish.Namespace, Labels: r.Publish.Labels, TTL: time.Duration(r.Publish.TtlMs) * time.Millisecond, Mode: r.Mode}
	return made.Difference(w)
}

// Difference is Receipt.Difference for what a first call has wanted.
func (w Wanted) Difference(repeat Wanted) string {
	switch {
	case repeat.Namespace != "" && repeat.Namespace != w.Namespace:
		return "another namespace"
	case len(repeat.Labels) > 0 && !maps.Equal(repeat.Labels, w.Labels):
		return "other labels"
	case w.TTL == 0 && repeat.TTL != 0:
		return "no lifetime"
	case (repeat.TTL - w.TTL).Abs() >= time.Millisecond:
		return fmt.Sprint("a lifetime of ", w.TTL)
	case w.Mode != "" && repeat.Mode != w.Mode:
		return fmt.Sprintf("the mode %q, and not %q", w.Mode, repeat.Mode)
	}
	return ""
}

// Confirm returns the receipt's snapshot as the catalog has it now. It fails with api.SnapshotDeleted if the snapshot
// is gone, and with client.ErrMissing if it cannot be restored. Any other error means that the catalog has not said.
func (r *Receipt) Confirm(ctx context.Context, host *client.Host) (*api.Snapshot, error) {
	if r.Snapshot == nil {
		return nil, fmt.Errorf("%w: its snapshot has since been deleted", api.SnapshotDeleted)
	}
	snapshot, err := r.lookUp(ctx, host)
	switch {
	case snapshot.GetDeleted(), errors.Is(err, api.SnapshotDeleted), errors.Is(err, api.NotFound), errors.Is(err, api.TokenExpired):
		// The catalog keeps a token's record for as long as its snapshot exists (I8).
		return nil, fmt.Errorf("%w: its snapshot %s has since been deleted", api.SnapshotDeleted, r.Snapshot.Id)
	case err != nil:
		return nil, fmt.Errorf("the catalog does not confirm that its snapshot %s still exists: %w", r.Snapshot.Id, err)
	case snapshot.Missing:
		return nil, fmt.Errorf("its snapshot %s cannot be restored; keep any volume of it open, and run tidemark fsck: %w", snapshot.Id, client.ErrMissing)
	}
	return snapshot, nil
}

// ConfirmFiles is Confirm, but a copy that has replaced the snapshot, as in a squash, will do.
func (r *Receipt) ConfirmFiles(ctx context.Context, host *client.Host) (*api.Snapshot, error) {
	snapshot, gone := r.Confirm(ctx, host)
	if !errors.Is(gone, api.SnapshotDeleted) || r.Publish == nil || r.Snapshot == nil || r.Snapshot.Sandbox != "" {
		return snapshot, gone
	}
	// Only the retry of the request names the copy. A catalog that has lost the snapshot in a salvage might take it for a new one.
	if _, _, err := host.Snapshot(ctx, r.Snapshot.Id); !errors.Is(err, api.SnapshotDeleted) {
		return nil, gone
	}
	resp, err := host.Client().Raw().Publish(ctx, r.Publish)
	if err != nil || resp.Snapshot.GetReplacedBy() == "" {
		return nil, gone
	}
	copied := Receipt{Snapshot: &api.Snapshot{Id: resp.Snapshot.ReplacedBy}}
	snapshot, err = copied.Confirm(ctx, host)
	if err != nil {
		return nil, gone
	}
	return snapshot, nil
}

// WillExpire reports whether time alone will delete a volume's last snapshot. A sandbox's head never expires.
func WillExpire(last *api.Snapshot) bool {
	return last.GetExpiresUnixMs() != 0 && last.GetSandbox() == ""
}

// IsLost reports whether an error of Confirm is the catalog's word that the snapshot cannot be restored.
func IsLost(err error) bool {
	return errors.Is(err, api.SnapshotDeleted) || errors.Is(err, client.ErrMissing)
}

// IsForbidden reports whether an error of Confirm says that the host may not ask about the snapshot.
func IsForbidden(err error) bool {
	reason, _ := api.ReasonIn(err)
	switch reason {
	case api.NotGranted, api.GrantLapsed, api.PermissionDenied, api.HolderFenced:
		return true
	}
	return false
}

func (r *Receipt) lookUp(ctx context.Context, host *client.Host) (*api.Snapshot, error) {
	snapshot, _, err := host.Snapshot(ctx, r.Snapshot.Id)
	if !IsForbidden(err) || r.Publish == nil {
		return snapshot, err
	}
	// Where hosts need grants, they may not look up a snapshot that none of their holds covers. But the retry
	// of a request needs no grant, and is answered from the snapshot's present row.
	resp, err := host.Client().Raw().Publish(ctx, r.Publish)
	return resp.GetSnapshot(), err
}
