// Package memstore is an S3 store that costs a benchmark little CPU and little memory. It checks
// signatures, checksums and conditions as a real store does. It keeps its objects in memory, and
// writes them to disk only when it is stopped, so a crash loses them.
package memstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/heap"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/config"
)

// settingsName is the file, in a local cluster's directory, that makes its stores memory stores.
const settingsName = "memory-store.json"

// Settings are what a memory store takes besides the configuration of any local store.
type Settings struct {
	// Delay is how long each request waits before anything is done with it.
	Delay time.Duration
	// Like, if set, adds the latencies and the limits of a cloud's store.
	Like Model
}

// Validate returns an error if the settings name no known model.
func (s Settings) Validate() error {
	if s.Like != "" && s.Like != S3 && s.Like != UnsplitS3 {
		return fmt.Errorf("store-like: use %s or %s", S3, UnsplitS3)
	}
	return nil
}

// WriteTime returns the median delay of a PUT.
func (s Settings) WriteTime() time.Duration {
	if s.Like == "" {
		return s.Delay
	}
	return s.Delay + writeTime
}

// Choose has tidemark-lab run memory stores for the local cluster in a directory.
func Choose(clusterDir string, s Settings) error {
	if err := s.Validate(); err != nil {
		return err
	}
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(clusterDir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(clusterDir, settingsName), text, 0o600)
}

// IsChosen reports whether Choose was called for a directory.
func IsChosen(clusterDir string) bool {
	_, err := os.Stat(filepath.Join(clusterDir, settingsName))
	return err == nil
}

// Main serves the bucket that a configuration file describes, until ctx ends.
func Main(ctx context.Context, configPath string) error {
	c, err := config.LoadLocalStore(configPath)
	if err != nil {
		return err
	}
	var settings Settings
	text, err := os.ReadFile(filepath.Join(filepath.Dir(configPath), settingsName))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &settings); err != nil {
		return fmt.Errorf("%s: %w", settingsName, err)
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	const heapBudget = 2 << 30
	go heap.Keep(ctx, heapBudget)
	go threads.Keep(ctx)
	return Serve(ctx, listener, c, settings)
}

// Serve loads the objects that c.Dir has, serves until ctx ends, and saves the objects there again.
func Serve(ctx context.Context, listener net.Listener, c config.LocalStore, settings Settings) error {
	defer listener.Close()
	b := newBucket()
	if err := b.spill.open(c.Dir); err != nil {
		return err
	}
	defer b.spill.Close()
	if err := b.load(c.Dir); err != nil {
		return err
	}
	server := newServer(b, c, settings)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(patientListener{listener}) }()
	select {
	case err := <-failed:
		return errors.Join(err, b.save(c.Dir))
	case <-ctx.Done():
	}
	patience, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = server.ShutdownWithContext(patience) // It would wait for a connection that has never been used.
	return b.save(c.Dir)
}

// A patientListener waits while the process has no free descriptor. The server would stop for good.
type patientListener struct{ net.Listener }

func (l patientListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if !errors.Is(err, syscall.EMFILE) {
			return conn, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}
