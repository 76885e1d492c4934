package page

import (
	"slices"
	"testing"
)

func TestCoverTakesTheFewestSpansAndSkipsNoWrite(t *testing.T) {
	for name, c := range map[string]struct {
		stored, want []Span
		gap          uint64
	}{
		"in a row":                      {stored: []Span{{8, 12}, {12, 15}, {15, 20}}, want: []Span{{8, 12}, {12, 15}, {15, 20}}},
		"a shortcut":                    {stored: []Span{{10, 12}, {12, 15}, {10, 17}, {15, 20}}, want: []Span{{10, 17}, {15, 20}}},
		"a shortcut that ends too soon": {stored: []Span{{10, 14}, {10, 15}, {15, 20}}, want: []Span{{10, 15}, {15, 20}}},
		"a gap":                         {stored: []Span{{10, 14}, {15, 20}}, gap: 15},
		"no last page":                  {stored: []Span{{10, 19}}, gap: 20},
		"no first page":                 {stored: []Span{{11, 20}}, gap: 11},
	} {
		if path, gap := Cover(c.stored, 10, 20); !slices.Equal(path, c.want) || gap != c.gap {
			t.Errorf("%s: got %v, and a gap at %d", name, path, gap)
		}
	}
}
