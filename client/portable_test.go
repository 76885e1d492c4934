package client_test

import (
	"os"
	"os/exec"
	"testing"
)

// Nodes and hosts need Linux, but a program that only calls them does not.
func TestTheSDKBuildsForMacOS(t *testing.T) {
	build := exec.CommandContext(t.Context(), "go", "build", "./...", "../files/...", "../layer/...")
	build.Env = append(os.Environ(), "GOOS=darwin", "GOARCH=arm64", "CGO_ENABLED=0", "GOFLAGS=")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
