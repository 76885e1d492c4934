package layer

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestTheTableOfSumsEqualsAMap(t *testing.T) {
	for _, expected := range []int{0, 1, 1000, 1 << 14} {
		table := newSumTable(expected)
		want := map[Sum]uint32{}
		for number := range uint32(1 << 14) {
			sum := SumOf(fmt.Append(nil, rand.N(1<<14)))
			known, isKnown := want[sum]
			got, found := table.find(sum)
			if found != isKnown || found && got != known {
				t.Fatalf("the table has %d, %t, and should have %d, %t", got, found, known, isKnown)
			}
			table.add(sum)
			want[sum] = number
		}
	}
}
