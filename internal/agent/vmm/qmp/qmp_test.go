package qmp

import (
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
)

// Three bytes of a list can take forty once they are decoded, so a reply's length does not bound its cost.
func TestAReplyWithVeryManyValuesIsNotDecoded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "qmp")
	listener, err := net.Listen("unix", path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		requests := json.NewDecoder(conn)
		for _, values := range []int{1, 10_000, 1_300_000} {
			var request struct{ ID string }
			if requests.Decode(&request) != nil {
				return
			}
			fmt.Fprintf(conn, `{"id": %q, "return": [%s{}]}`, request.ID, strings.Repeat("{},", values-1))
		}
	}()
	m, err := Dial(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	var nodes []struct{ Driver, File string }
	if err := m.Run("query-named-block-nodes", nil, &nodes); err != nil {
		t.Fatal(err)
	}
	nodes = nil
	if err := m.Run("query-named-block-nodes", nil, &nodes); err == nil || len(nodes) > 0 {
		t.Errorf("%d nodes were decoded, with the error %v", len(nodes), err)
	}
}
