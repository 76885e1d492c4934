package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/internal/image"
	"github.com/tidemark/tidemark/internal/image/ext4"
)

const (
	// importWorkers leaves the host's other cores to its VMs.
	importWorkers = 4
	// importsAtOnce bounds their memory.
	importsAtOnce = 3
)

// An importer makes snapshots of container images.
type importer struct {
	a       *agent
	running chan struct{} // has a value for each import
	room    importRoom
}

func checkImageSource(from *api.ImageSource) error {
	if path := image.LocalPath(from.GetSource()); path != "" && !filepath.IsAbs(path) {
		return api.Errorf(api.InvalidArgument, "give an image with an absolute path on the agent's host, like oci:/DIR:TAG, or one like docker://NAME:TAG")
	}
	return nil
}

func (im *importer) InspectImage(ctx context.Context, req *api.InspectImageRequest) (*api.InspectImageResponse, error) {
	if err := checkImageSource(req.Image); err != nil {
		return nil, err
	}
	return files.InspectImage(im.a.ImportFrom.Confine(ctx), req.Image, req.Size)
}

func (im *importer) ImportImage(ctx context.Context, req *api.ImportImageRequest) (*api.ImportImageResponse, error) {
	started := takeStart(&req.StartedUnixMs)
	if len(req.Token) > maxTokenBytes {
		return nil, api.Errorf(api.InvalidArgument, "a token has at most %d bytes", maxTokenBytes)
	}
	if req.TtlMs < 0 || req.TtlMs > api.MaxLifetime.Milliseconds() {
		return nil, api.Errorf(api.InvalidArgument, "ttl_ms: use 0 for none, or up to 200 years in milliseconds")
	}
	if err := checkImageSource(req.Image); err != nil {
		return nil, err
	}
	if err := im.a.awaitReady(ctx); err != nil {
		return nil, err
	}
	if err := im.a.checkRepository(); err != nil {
		return nil, err
	}
	unlock, err := im.awaitTurn(ctx, req)
	if err != nil {
		return nil, fmt.Errorf("waiting for another import on this host: %w", err)
	}
	defer unlock()
	var snapshot *api.Snapshot
	err = im.a.manager.WithHost(ctx, func(ctx context.Context, host *client.Host) (err error) {
		snapshot, err = im.importOnce(ctx, host, req, started)
		return err
	})
	if errors.Is(err, ext4.ErrMemory) {
		err = fmt.Errorf("%w; that is an eighth of the agent's --max-memory, so raise that, or use `tidemark import`", err)
	}
	if errors.Is(err, files.ErrScratchBudget) {
		err = fmt.Errorf("%w; that is half of what is free in the agent's state directory, so make room there, or use `tidemark import`", err)
	}
	if snapshot == nil {
		return nil, err
	}
	return &api.ImportImageResponse{Snapshot: snapshot}, nil // The client goes on with a release that has failed.
}

// awaitTurn makes a repeat wait for its original. The imports of one tenant take turns too, so that
// its slow registry leaves places for others.
func (im *importer) awaitTurn(ctx context.Context, req *api.ImportImageRequest) (end func(), _ error) {
	grant, _ := client.ParseGrant(req.Grant) // the nodes refuse a bad one
	unlockTenant, err := im.a.locks.lock(ctx, "imports for "+cmp.Or(req.Namespace, grant.Namespace))
	if err != nil {
		return nil, err
	}
	unlockToken, err := im.a.locks.lock(ctx, "import "+cmp.Or(req.Token, rand.Text()))
	if err != nil {
		unlockTenant()
		return nil, err
	}
	unlock := func() {
		unlockToken()
		unlockTenant()
	}
	defer waits.Begin("other imports").End()
	select {
	case im.running <- struct{}{}:
		return func() {
			<-im.running
			unlock()
		}, nil
	case <-ctx.Done():
		unlock()
		return nil, ctx.Err()
	}
}

// importOnce returns the snapshot that the request's token has made, or else makes one.
func (im *importer) importOnce(ctx context.Context, host *client.Host, req *api.ImportImageRequest, started time.Time) (*api.Snapshot, error) {
	a := im.a
	dir := filepath.Join(a.State, "imports")
	if err := dirs.Make(dir); err != nil {
		return nil, err
	}
	receipts := receipt.Dir(dir)
	if earlier, err := imported(ctx, host, receipts, req); earlier != nil || err != nil {
		return earlier, err
	}
	if err := a.checkLife(); err != nil {
		return nil, err
	}
	receipts.DropOld(0)
	r, err := receipt.OfCall(req.Token, essenceOfImport(req))
	if err != nil {
		return nil, err
	}
	share := im.room.begin(a.manager.Room())
	defer share.end()
	snapshot, err := files.Import(a.ImportFrom.Confine(ctx), host.WithGrant(req.Grant), files.ImportOptions{
		Image: req.Image, Size: req.Size, Memory: req.MemoryBytes, Base: req.Base,
		Namespace: req.Namespace, Labels: req.Labels, TTL: time.Duration(req.TtlMs) * time.Millisecond, Started: started,
		NoEncryption: a.NoEncryption, TempDir: dir, ListBudget: a.MemoryBytes / 8, Workers: importWorkers,
		ScratchBudget: share.alone, BeforeUnpacking: share.take, MakeRoom: a.manager.Room().Take,
		OnBadBase: func(why error) { a.Log.Warn("an import cannot use its base", "error", why) },
		BeforePublish: func(publish *api.PublishRequest) error {
			r.SetPublish(publish)
			return keepImport(receipts, r)
		},
	})
	if snapshot != nil {
		noteImported(receipts, r, snapshot)
	}
	return snapshot, err
}
