package agent

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// An import's receipt is first written with the Publish that is about to be sent. A repeat that finds no
// snapshot in it sends that again, and so learns its outcome from the catalog, even after a restart (I8).

// essenceOfImport leaves out the registry's password, and what a caller works out afresh for a repeat.
// That includes the base, since the best one is then the snapshot that the first try has made.
func essenceOfImport(req *api.ImportImageRequest) *api.ImportImageRequest {
	req = proto.CloneOf(req)
	req.Image = &api.ImageSource{Source: req.Image.GetSource(), Platform: req.Image.GetPlatform()}
	req.Base = ""
	if g, err := client.ParseGrant(req.Grant); err == nil {
		req.Grant = fmt.Sprintf("%q %q", g.Namespace, g.Labels)
	}
	return req
}

func keepImport(receipts receipt.Dir, r *receipt.Receipt) error {
	if r.Token == "" {
		return nil
	}
	return receipts.Write(receipt.KeyOf(r.Token), r)
}

func noteImported(receipts receipt.Dir, r *receipt.Receipt, snapshot *api.Snapshot) {
	r.Snapshot = snapshot
	_ = keepImport(receipts, r) // otherwise a repeat sends the Publish again
}

// imported returns the snapshot that the request's token has made, or nil if it has made none and never will.
func imported(ctx context.Context, host *client.Host, receipts receipt.Dir, req *api.ImportImageRequest) (*api.Snapshot, error) {
	if err := migrateImport(receipts, req.Token); err != nil {
		return nil, fmt.Errorf("the outcome of the token %q cannot be read, so use a new token: %w", req.Token, err)
	}
	r, err := receipts.OfToken(req.Token)
	if r == nil {
		return nil, err
	}
	if !proto.Equal(r.Asked(), essenceOfImport(req)) {
		return nil, fmt.Errorf("%w: the token %q is that of another import; repeat that request as it was, or use a new token", api.TokenMismatch, req.Token)
	}
	if r.Snapshot == nil {
		reply, err := host.Client().Raw().Publish(ctx, r.Publish)
		if leavesNoSnapshot(err) {
			return nil, nil
		}
		if err != nil {
			return nil, fmt.Errorf("asking for the outcome of the token %q: %w", req.Token, err)
		}
		noteImported(receipts, r, reply.Snapshot)
	}
	snapshot, err := r.Confirm(ctx, host)
	if receipt.IsLost(err) {
		err = fmt.Errorf("%w; the token %q makes no other, so use a new token", err, req.Token)
	}
	return snapshot, err
}

// leavesNoSnapshot reports whether the catalog has refused a Publish for good. It looks the token up before any
// other check, and keeps a token's record for as long as its snapshot exists (I8).
func leavesNoSnapshot(err error) bool {
	reason, _ := api.ReasonIn(err)
	switch reason {
	case api.LayerCondemned, api.LayerNotSealed, api.NotFound, api.NotGranted, api.WrongKey, api.QuotaExceeded, api.GrantLapsed,
		api.HolderFenced, api.TokenExpired:
		return true
	}
	return false
}

// migrateImport turns the record that agents kept before package receipt into a receipt, if a token has one.
func migrateImport(receipts receipt.Dir, token string) error {
	path := receipts.Path(fmt.Sprintf("%x", sha256.Sum256([]byte(token))))
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var old struct {
		Asked   *api.ImportImageRequest
		Publish *api.PublishRequest
	}
	if err == nil {
		err = json.Unmarshal(text, &old)
	}
	if err != nil {
		return err
	}
	r, err := receipt.OfCall(token, old.Asked)
	if err != nil {
		return err
	}
	r.Publish = old.Publish
	if err := keepImport(receipts, r); err != nil {
		return err
	}
	return os.Remove(path)
}
