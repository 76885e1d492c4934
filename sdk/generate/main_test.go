package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// stale returns the files in sdk/ that are not what the .proto files in a directory would give.
func stale(t *testing.T, protoDir string) []string {
	t.Helper()
	files, err := generate(protoDir)
	if err != nil {
		t.Fatal(err)
	}
	var paths []string
	for path, want := range files {
		got, err := os.ReadFile(filepath.Join("..", path))
		if err != nil || string(got) != want {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestSDKsMatchTheProtoFiles(t *testing.T) {
	for _, path := range stale(t, "../../api") {
		t.Errorf("sdk/%s has drifted from api/; run make generate", path)
	}
}

func TestAChangeToAProtoFileIsNoticed(t *testing.T) {
	for name, change := range map[string]struct{ from, to string }{
		"NewField":     {"message Volume {", "message Volume { string colour = 999;"},
		"RenamedField": {"int64 dirty_bytes =", "int64 unsaved_bytes ="},
		"OtherType":    {"int64 dirty_bytes =", "string dirty_bytes ="},
		"NewCall":      {"service AgentService {", "service AgentService { rpc Inspect(Volume) returns (Volume);"},
		"NewService":   {"service AgentService {", "service Other { rpc Inspect(Volume) returns (Volume); } service AgentService {"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			if err := os.CopyFS(dir, os.DirFS("../../api")); err != nil {
				t.Fatal(err)
			}
			path := filepath.Join(dir, "agent.proto")
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			changed := strings.Replace(string(text), change.from, change.to, 1)
			if err := os.WriteFile(path, []byte(changed), 0o644); err != nil {
				t.Fatal(err)
			}
			noticed := strings.Join(stale(t, dir), " ")
			if !strings.Contains(noticed, "python/") || !strings.Contains(noticed, "typescript/") {
				t.Errorf("only these files would change: %s", noticed)
			}
		})
	}
}
