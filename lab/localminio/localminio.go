// Package localminio runs MinIO on this machine, as one process on loopback. It is only for tests.
package localminio

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/storetest"
	"github.com/tidemark/tidemark/lab/freeport"
)

// A MinIO does not outlive this program. Its methods are for one goroutine at a time.
type MinIO struct {
	program, dir string
	account      config.Store
	server       *exec.Cmd
}

// Start makes a new MinIO in an empty directory, and returns once it is ready.
func Start(ctx context.Context, program, dir string) (*MinIO, error) {
	addresses, err := freeport.Addresses(1)
	if err != nil {
		return nil, err
	}
	m := &MinIO{program: program, dir: dir}
	m.account = config.Store{URL: "http://" + addresses[0], AccessKey: rand.Text()[:20], SecretKey: rand.Text()}
	return m, m.Restart(ctx)
}

// Restart kills the server if it runs, and starts it on the same files.
func (m *MinIO) Restart(ctx context.Context) error {
	m.Kill()
	server := exec.Command(m.program, "server", "--quiet", "--address", strings.TrimPrefix(m.account.URL, "http://"),
		"--certs-dir", filepath.Join(m.dir, "certs"), filepath.Join(m.dir, "data"))
	server.Env = []string{
		"HOME=" + m.dir, "MINIO_ROOT_USER=" + m.account.AccessKey, "MINIO_ROOT_PASSWORD=" + m.account.SecretKey,
		"MINIO_BROWSER=off", "MINIO_UPDATE=off",
	}
	server.Stderr = os.Stderr
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := server.Start(); err != nil {
		return err
	}
	m.server = server
	for !m.isReady() {
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			m.Kill()
			return fmt.Errorf("MinIO does not answer: %w", ctx.Err())
		}
	}
	return nil
}

func (m *MinIO) isReady() bool {
	probe := http.Client{Timeout: 5 * time.Second}
	resp, err := probe.Get(m.account.URL + "/minio/health/cluster")
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// NewBucket makes an empty bucket, and returns the way to reach it.
func (m *MinIO) NewBucket(ctx context.Context) (config.Store, error) {
	return storetest.NewBucket(ctx, m.account)
}

// Kill ends the server as a crash would. The directory stays.
func (m *MinIO) Kill() {
	if m.server != nil {
		_ = m.server.Process.Kill() // it may have died by itself
		_ = m.server.Wait()
		m.server = nil
	}
}
