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

// profileNodes saves profiles of each node's CPU and allocations over the next seconds, if the run asks for profiles.
func (t *target) profileNodes(ctx context.Context, seconds int) error {
	if t.Profiles == "" {
		return nil
	}
	admin, err := client.Config{Credential: t.credential}.HTTP()
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	kinds := []struct{ path, suffix string }{{"profile", "pprof"}, {"allocs", "allocs"}}
	profiles := len(t.nodes) * len(kinds)
	return worker.Each(ctx, profiles, profiles, func(ctx context.Context, i int) error {
		node, kind := i/len(kinds), kinds[i%len(kinds)]
		profile, err := download(ctx, admin, fmt.Sprintf("%s/debug/pprof/%s?seconds=%d", t.nodes[node], kind.path, seconds))
		if err != nil {
			return fmt.Errorf("profiling %s: %w", t.nodes[node], err)
		}
		return os.WriteFile(filepath.Join(t.Profiles, fmt.Sprintf("node%d.%s", node+1, kind.suffix)), profile, 0o644)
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
