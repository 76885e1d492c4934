package main

import (
	"testing"

	"github.com/tidemark/tidemark/internal/local/localtest"
)

// The demo checks what it shows, so it only has to run to its end.
func TestDemo(t *testing.T) {
	if err := run(t.Context(), localtest.Binary(t), 0, t.Output()); err != nil {
		t.Fatal(err)
	}
}
