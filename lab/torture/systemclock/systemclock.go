// Package systemclock builds a tidemark-lab program whose system clock a test can move.
//
// The setting testing.clock_file moves only the clock that the catalog reads. This
// moves time.Now itself, which also signs requests and URLs and checks certificates.
// As when a real clock is set, the monotonic clock and the timers do not move.
package systemclock

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const suffix = ".system-clock"

// Set moves the clock of the node that has this configuration file. It takes
// effect within a tenth of a second, and lasts across restarts.
func Set(config string, offset time.Duration) error {
	return os.WriteFile(config+suffix, strconv.AppendInt(nil, int64(offset.Seconds()), 10), 0o600)
}

// readsClock is the line with which time.Now begins.
const readsClock = "\tsec, nsec, mono := runtimeNow()\n"

// offsetSource is added to package time.
const offsetSource = `package time

import "sync/atomic"

var OffsetSeconds atomic.Int64
`

// followSource is added to the program.
const followSource = `package main

import (
	"os"
	"strconv"
	"time"
)

func init() {
	if len(os.Args) != 4 || os.Args[1] != "serve" {
		return
	}
	read := func() {
		text, _ := os.ReadFile(os.Args[3] + "` + suffix + `")
		if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			time.OffsetSeconds.Store(seconds)
		}
	}
	read()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			read()
		}
	}()
}
`

// Build builds the program in dir, and returns its path. It needs Go, and a working
// directory in Tidemark's source. The first build compiles every package anew.
func Build(ctx context.Context, dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	output, err := exec.CommandContext(ctx, "go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	goroot, gomod, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	timeDir := filepath.Join(goroot, "src", "time")
	mainDir := filepath.Join(filepath.Dir(gomod), "lab", "tidemark-lab")
	original, err := os.ReadFile(filepath.Join(timeDir, "time.go"))
	if err != nil {
		return "", err
	}
	if bytes.Count(original, []byte(readsClock)) != 1 {
		return "", errors.New("time.Now has changed in this version of Go; adapt package systemclock")
	}
	overlay, err := writeOverlay(dir, map[string]string{
		filepath.Join(timeDir, "time.go"):        strings.Replace(string(original), readsClock, readsClock+"\tsec += OffsetSeconds.Load()\n", 1),
		filepath.Join(timeDir, "offset.go"):      offsetSource,
		filepath.Join(mainDir, "systemclock.go"): followSource,
	})
	if err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "tidemark-lab")
	output, err = exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, mainDir).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build tidemark with a movable clock, which must be done in its source: %w\n%s", err, output)
	}
	return binary, nil
}

// writeOverlay returns the file that tells go build to use these sources, by their paths.
func writeOverlay(dir string, sources map[string]string) (string, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(dir, filepath.Base(path)+".txt")
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}
