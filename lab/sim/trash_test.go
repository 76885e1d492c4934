package sim

import "testing"

func TestTrash(t *testing.T) { try(t, Trash) }
