package firecracker

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyWritebackDrivesPassFlushes(t *testing.T) {
	const writeback = `{"cache_type": "Writeback"}`
	for drives, want := range map[string]bool{
		writeback: true,
		writeback + `, {"cache_type": "Unsafe", "is_read_only": true}`: true,
		writeback + `, {"cache_type": "Unsafe"}`:                       false,
		`{}`:                                                           false,
	} {
		socket := filepath.Join(t.TempDir(), "api")
		listener, err := net.Listen("unix", socket)
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"drives": [%s]}`, drives) })}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		if passes, err := PassesFlushes(t.Context(), socket, os.Getpid()); err != nil || passes != want {
			t.Errorf("%s gave %t, %v", drives, passes, err)
		}
		if passes, err := PassesFlushes(t.Context(), socket, os.Getppid()); err == nil || passes {
			t.Errorf("another process's socket gave %t, %v", passes, err)
		}
	}
}
