package vmstate

import "testing"

func TestATextInUTF16IsNoSavedVM(t *testing.T) {
	for start, want := range map[string]kind{"\xff\xfea\x00\n\x00": harmless, "\xfe\xff\x00a": harmless, "\xff\xfea\x00\x00\x00": unknown, "a\x00": unknown} {
		if got := formatOf([]byte(start)).kind; got != want {
			t.Errorf("%q is of kind %d, and not %d", start, got, want)
		}
	}
}
