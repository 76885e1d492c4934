package main

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// The demo is only as good as this check, so it has to notice each way of going wrong.
func TestReplay(t *testing.T) {
	const first = "count 1 0 cafe\n"
	disk := newDisk()
	unwritten := fmt.Sprintf("disk %x  -\n", sha256.Sum256(disk))
	copy(disk[(halfBlocks+1)*blockSize:], first)
	written := fmt.Sprintf("disk %x  -\n", sha256.Sum256(disk))

	if l, err := replay([]byte("booting\n" + first + written + "count 2 a cafe\ncount 3")); err != nil || l.count != 2 || l.name != "a" || len(l.checksums) != 1 {
		t.Errorf("a sound console gave %+v and error %v", l, err)
	}
	for fault, line := range map[string]string{
		"a skipped count": "count 3 0 cafe\n",
		"a count again":   first,
		"another boot":    "count 2 0 beef\n",
		"a lost write":    unwritten,
		"an I/O error":    "dd: /dev/vda: Input/output error\n",
	} {
		if _, err := replay([]byte(first + line)); err == nil {
			t.Errorf("%s went unnoticed", fault)
		}
	}
}
