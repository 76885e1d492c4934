package node

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// openRepository finds out which repository the node belongs to. A directory
// remembers it, so that a node can restart while the store is down. An empty
// or damaged one learns it from the bucket.
func openRepository(ctx context.Context, c config.Node, log *slog.Logger) (*store.Layers, error) {
	buckets, err := s3.OpenAll(c.Stores)
	if err != nil {
		return nil, err
	}
	path := repositoryPath(c)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	name, _, _ := strings.Cut(string(text), " ")
	whole := repositoryFile(ids.Repository(name))
	switch string(text) {
	case whole, strings.Replace(whole, dirFormat, earlierDirFormat, 1):
		return store.NewLayers(ids.Repository(name), buckets), nil
	case strings.Replace(whole, dirFormat, "", 1):
		return nil, fmt.Errorf("dir: %s was written by a version from before the first release, whose clusters cannot be upgraded; %s", c.Dir, store.ImportAdvice)
	}
	var layers *store.Layers
	if err := askStore(ctx, log, func(ctx context.Context) (err error) {
		layers, err = store.Claim(ctx, buckets, c.Founders, shardsToFound(c))
		return err
	}); err != nil {
		return nil, err
	}
	if err := rememberStores(c); err != nil {
		return nil, err
	}
	if err := rememberShards(c, layers.FoundedShards()); err != nil {
		return nil, err
	}
	return layers, dirs.WriteFile(path, []byte(repositoryFile(layers.Cluster())))
}

// These end the file that names a directory's repository. Versions that kept no ownership records wrote neither.
const (
	dirFormat        = " format 3"
	earlierDirFormat = " format 2" // a node that is older than api.OldestNodeProtocol has last used the directory
)

func repositoryPath(c config.Node) string { return filepath.Join(c.Dir, "repository") }

// repositoryFile returns the text of the file that names a directory's repository. It has a
// checksum, so that a damaged name is not mistaken for another repository's.
func repositoryFile(r ids.Repository) string {
	return fmt.Sprintf("%s %08x%s\n", r, crc32.ChecksumIEEE([]byte(r)), dirFormat)
}

// monitorBuckets stops the node if it was started with another repository's buckets.
func (n *node) monitorBuckets(ctx context.Context) error {
	remembered, _ := os.ReadFile(storesPath(n.config)) // without the file, the stores are new to the node
	options := store.MonitorOptions{
		Health: &n.health, Log: n.log, Dir: n.config.Dir, BallastSize: int64(n.config.BallastMiB) << 20,
		CheckedBefore: string(remembered) == describeStores(n.config), DistrustsHosts: n.credential != nil,
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.layers.Monitor(ctx, options) })
	if !options.CheckedBefore {
		group.Go(func() error {
			n.rememberStoresOnceChecked(ctx)
			return nil
		})
	}
	return group.Wait()
}

func (n *node) rememberStoresOnceChecked(ctx context.Context) {
	for n.layers.Checked() != nil {
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
	if err := rememberStores(n.config); err != nil {
		n.log.Warn("could not note which stores have been checked", "error", err)
	}
}

// rememberStores notes that the configured stores have had the repository's markers.
func rememberStores(c config.Node) error {
	return dirs.WriteFile(storesPath(c), []byte(describeStores(c)))
}

// compareBuckets sets up the comparison with the other nodes' buckets. A file remembers the stores with
// which the node last passed, and is empty if it has failed since.
func (n *node) compareBuckets() *store.Comparison {
	path := filepath.Join(n.config.Dir, "shared-stores")
	present := describeStores(n.config)
	comparison := n.layers.CompareWith(n.router.BucketPeers(), &n.health)
	comparison.Remember = func(passed bool) error {
		if passed {
			return dirs.WriteFile(path, []byte(present))
		}
		return dirs.WriteFile(path, nil)
	}
	shared, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		// The directory is new or of an earlier version, or an operator vouches for the stores that it last checked.
		shared, err = os.ReadFile(storesPath(n.config))
		if err == nil {
			_ = dirs.WriteFile(path, shared) // If this fails, the next start does the same.
		}
	}
	comparison.Moved = err == nil && string(shared) != present
	return comparison
}

func storesPath(c config.Node) string { return filepath.Join(c.Dir, "stores") }

func describeStores(c config.Node) string {
	var text strings.Builder
	for _, s := range c.Stores {
		fmt.Fprintf(&text, "%q %q %q\n", s.URL, s.Bucket, s.Prefix)
	}
	return text.String()
}

// askStore repeats a question until the store gives an answer.
func askStore(ctx context.Context, log *slog.Logger, ask func(context.Context) error) error {
	for attempt := 0; ; attempt++ {
		askCtx, cancel := context.WithTimeout(ctx, 15*time.Second)
		err := ask(askCtx)
		cancel()
		if err == nil || errors.Is(err, store.ErrForeign) || errors.Is(err, s3.ErrUnfit) || errors.Is(err, s3.ErrRegion) || keyring.Fatal(err) {
			return err
		}
		if attempt%40 == 0 {
			log.Warn("waiting for the store; check [[store]] in the config, and that the bucket exists", "error", err)
		}
		if !clock.Sleep(ctx, 250*time.Millisecond) {
			return ctx.Err()
		}
	}
}
