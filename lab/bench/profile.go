package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// profileNodes saves a profile of each node's CPU over the next seconds, if the run asks for profiles.
func (t *target) profileNodes(ctx context.Context, seconds int) error {
	if t.Profiles == "" {
		return nil
	}
	admin, err := client.Config{Credential: t.credential}.HTTP()
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	return worker.Each(ctx, len(t.nodes), len(t.nodes), func(ctx context.Context, i int) error {
		profile, err := download(ctx, admin, fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", t.nodes[i], seconds))
		if err != nil {
			return fmt.Errorf("profiling %s: %w", t.nodes[i], err)
		}
		return os.WriteFile(filepath.Join(t.Profiles, fmt.Sprintf("node%d.pprof", i+1)), profile, 0o644)
	})
}

func download(ctx context.Context, with *http.Client, url string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := with.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, errors.New(resp.Status)
	}
	return io.ReadAll(resp.Body)
}
