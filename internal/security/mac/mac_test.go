package mac

import (
	"encoding/hex"
	"testing"
)

func TestSumIsThatOfRFC4231(t *testing.T) {
	key := NewKey([]byte("Jefe"))
	for range 2 {
		sum := key.Sum("what do ya want ", []byte("for nothing?"))
		if got := hex.EncodeToString(sum[:]); got != "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843" {
			t.Error(got)
		}
	}
}
