// Package localtest gives tests the tidemark binary and clusters of it.
package localtest

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// Under the race detector a program sleeps for a second before it exits, and the tests run thousands of commands.
func init() { os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE")) }

// Binary returns the path of the tidemark program, built from the working
// tree, with the race detector if the test has it. Go's test cache cannot see
// this dependency, so run such tests with -count=1.
func Binary(t testing.TB) string {
	t.Helper()
	return mustBuild(t, buildProduct)
}

// LabBinary is like Binary, for tidemark-lab.
func LabBinary(t testing.TB) string {
	t.Helper()
	return mustBuild(t, buildLab)
}

// BinaryFor returns the program that can run with these arguments. That is the
// product, unless they name a configuration file that has [testing] settings.
func BinaryFor(t testing.TB, args []string) string {
	t.Helper()
	flag := slices.Index(args, "--config")
	if flag < 0 || flag == len(args)-1 {
		return Binary(t)
	}
	text, _ := os.ReadFile(args[flag+1]) // the program reports a file that it cannot read
	if bytes.Contains(text, []byte("[testing]")) {
		return LabBinary(t)
	}
	return Binary(t)
}

var (
	buildProduct = sync.OnceValues(func() (string, error) {
		if _, err := build("./cmd/tidemark-store"); err != nil {
			return "", err
		}
		return build("./cmd/tidemark")
	})
	buildLab = sync.OnceValues(func() (string, error) { return build("./lab/tidemark-lab") })
)

func mustBuild(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build builds a program. All test packages use the same output path, so that only the first has to
// link it.
func build(pkg string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	dir := filepath.Join(root, "bin", "test")
	if race {
		dir += "-race"
	}
	// A build with a planted bug gets its own binary, beside the overlay file that describes the
	// bug.
	overlay := os.Getenv("TIDEMARK_TEST_OVERLAY")
	if overlay != "" {
		dir = filepath.Dir(overlay)
	}
	lock, err := lockDir(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(dir, filepath.Base(pkg))
	cmd := exec.Command("go", "build", fmt.Sprint("-race=", race), "-buildvcs=false", "-overlay="+overlay, "-o", path, pkg)
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", pkg, err, out)
	}
	return path, nil
}

func moduleRoot() (string, error) {
	gomod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Dir(string(bytes.TrimSpace(gomod))), nil
}

// lockDir makes a directory, and waits until nobody else builds in it. Closing the file unlocks it.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

// withNoWaitAfterSalvage spares a test the wait for lost hosts, unless it has set that itself.
func withNoWaitAfterSalvage(configure func(int, *config.Node)) func(int, *config.Node) {
	return func(i int, c *config.Node) {
		if configure != nil {
			configure(i, c)
		}
		if c.Hosts.WaitAfterSalvage == 0 {
			c.Hosts.WaitAfterSalvage = time.Millisecond
		}
	}
}

// Start starts a cluster that ends with the test, filling in Binary and Dir.
// Unless NodeBinary is set, a node runs the product, or tidemark-lab if it has [testing] settings.
// The test fails if a process crashes or reports a data race.
func Start(t testing.TB, o local.Options) *local.Cluster {
	t.Helper()
	o.Binary = Binary(t)
	AwaitRoom(t)
	if o.NodeBinary == nil {
		o.Configure = withNoWaitAfterSalvage(o.Configure)
		o.NodeBinary = func(c config.Node) string {
			if c.Testing != (config.Testing{}) {
				return LabBinary(t)
			}
			return Binary(t)
		}
	}
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, err := local.Start(ctx, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
		processes := c.Processes()
		for _, p := range processes {
			checkHealth(t, p)
		}
		if t.Failed() {
			for _, p := range processes {
				t.Logf("the end of %s's log:\n%s", p.Name, p.LogTail())
			}
		}
	})
	return c
}

// Bucket starts one store and no nodes, and returns the way to reach it.
func Bucket(t testing.TB) config.Store {
	t.Helper()
	return Start(t, local.Options{StoresOnly: true}).Buckets()[0]
}

func checkHealth(t testing.TB, p *local.Process) {
	for _, crash := range p.Crashes() {
		t.Error(crash)
	}
	log, err := os.ReadFile(p.Log)
	if err != nil {
		t.Error(err)
	}
	for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: ", "recovered from a panic"} {
		if _, report, found := bytes.Cut(log, []byte(sign)); found {
			t.Errorf("%s: %s%s", p.Name, sign, report[:min(len(report), 8000)])
		}
	}
}
