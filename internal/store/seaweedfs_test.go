//go:build seaweedfs

package store_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/storetest"
	"github.com/tidemark/tidemark/lab/freeport"
)

// The local store shares our reading of S3, so the suite also runs against a
// server that does not. `make seaweedfs` builds it.
func TestS3OnSeaweedFS(t *testing.T) {
	dir := t.TempDir()
	c := config.Store{Bucket: "tidemark", AccessKey: rand.Text(), SecretKey: rand.Text()}
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-s3", "-s3.port.iceberg=0", "-s3.port.lance=0",
		"-filer.localSocket=" + filepath.Join(dir, "filer.sock"), "-s3.localSocket=" + filepath.Join(dir, "s3.sock"),
	}
	portFlags := []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"}
	addresses, err := freeport.Addresses(len(portFlags))
	if err != nil {
		t.Fatal(err)
	}
	for i, flag := range portFlags {
		_, port, _ := strings.Cut(addresses[i], ":")
		args = append(args, fmt.Sprintf("-%s=%s", flag, port))
	}
	c.URL = "http://" + addresses[len(addresses)-1] // the last is S3's

	weed, err := filepath.Abs("../../.tools/weed")
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), weed, args...)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+c.AccessKey, "AWS_SECRET_ACCESS_KEY="+c.SecretKey)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	ended := make(chan []byte, 1)
	go func() {
		log, err := cmd.CombinedOutput()
		ended <- fmt.Append(log, err)
	}()
	t.Cleanup(func() {
		if log := <-ended; t.Failed() {
			t.Logf("the end of SeaweedFS's log:\n%s", log[max(0, len(log)-4000):])
		}
	})

	// The first upload makes the bucket.
	bucket := connect(t, c)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if err := bucket.Create(t.Context(), rand.Text(), []byte("ready")); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	storetest.Run(t, bucket)
}
