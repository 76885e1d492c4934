package agent

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

const importRecordLife = 24 * time.Hour

// An importLog records, for each import's token, the Publish that it is about to send. A repeat
// sends that again, and so learns its outcome from the catalog, even after a restart (I8).
type importLog struct{ dir string }

type importRecord struct {
	Asked   *api.ImportImageRequest `json:"asked"`
	Publish *api.PublishRequest     `json:"publish"` // without its key
}

func (l importLog) path(token string) string {
	return filepath.Join(l.dir, fmt.Sprintf("%x", sha256.Sum256([]byte(token))))
}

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

func (l importLog) record(req *api.ImportImageRequest, publish *api.PublishRequest) error {
	if req.Token == "" {
		return nil
	}
	r := importRecord{Asked: essenceOfImport(req), Publish: proto.CloneOf(publish)}
	r.Publish.EncryptionKey = nil
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return dirs.WriteFile(l.path(req.Token), text)
}

// outcome returns the snapshot that the request's token has made, or nil if it has made none and never will.
func (l importLog) outcome(ctx context.Context, c *client.Client, req *api.ImportImageRequest) (*api.Snapshot, error) {
	var r importRecord
	text, err := os.ReadFile(l.path(req.Token))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		return nil, fmt.Errorf("the outcome of the token %q cannot be read, so use a new token: %w", req.Token, err)
	}
	if !proto.Equal(r.Asked, essenceOfImport(req)) {
		return nil, fmt.Errorf("%w: the token %q is that of another import; repeat that request as it was, or use a new token", api.TokenMismatch, req.Token)
	}
	reply, err := c.Raw().Publish(ctx, r.Publish)
	reason, isAnswer := api.ReasonIn(err)
	switch {
	case reply.GetSnapshot().GetDeleted():
		return nil, fmt.Errorf("%w: the token %q has made a snapshot that has since been deleted; use a new token", api.SnapshotDeleted, req.Token)
	case err == nil:
		return reply.Snapshot, nil
	case !isAnswer:
		return nil, err
	}
	switch reason {
	case api.LayerCondemned, api.LayerNotSealed, api.NotFound, api.NotGranted, api.WrongKey, api.QuotaExceeded, api.GrantLapsed:
		return nil, nil
	}
	return nil, fmt.Errorf("asking for the outcome of the token %q: %w", req.Token, err)
}

// dropOld ignores errors, since a record that stays does no harm.
func (l importLog) dropOld() {
	entries, _ := os.ReadDir(l.dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > importRecordLife {
			_ = os.Remove(filepath.Join(l.dir, entry.Name()))
		}
	}
}
