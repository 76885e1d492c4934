package agentclient

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
)

func TestACallThatAnAgentLacksIsNotRepeated(t *testing.T) {
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() { _ = http.Serve(listener, http.NotFoundHandler()) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = New(socket).Capture(ctx, &api.CheckpointVolumeRequest{Name: "vm", Id: 1})
	if connect.CodeOf(err) != connect.CodeUnimplemented || ctx.Err() != nil {
		t.Fatalf("the call ended with %v", err)
	}
}
