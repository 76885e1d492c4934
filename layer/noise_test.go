package layer

import "testing"

func TestOnlyNoiseIsTakenForNoise(t *testing.T) {
	for name, c := range map[string]struct {
		change func(data []byte)
		want   bool
	}{
		"noise": {func([]byte) {}, true},
		"short repeats": {func(data []byte) {
			for i := 0; i < len(data); i += 256 {
				copy(data[i+128:i+256], data[i:])
			}
		}, false},
		"equal blocks at the end": {func(data []byte) {
			for i := len(data) - 15*BlockSize; i < len(data); i += BlockSize {
				copy(data[i:][:BlockSize], data[i-BlockSize:])
			}
		}, false},
		"seven bits in each byte": {func(data []byte) {
			for i := range data {
				data[i] &= 0x7f
			}
		}, false},
	} {
		data := noise(ChunkSize)
		c.change(data)
		if got := isNoise(data); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
