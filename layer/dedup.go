package layer

import "errors"

const (
	// maxRemembered is how many blocks a build remembers for finding duplicates. It limits the
	// table to about 64 MiB. Blocks after the first 8 GiB are still compared with the remembered
	// ones, but not with each other.
	maxRemembered = 2 << 20
	// maxJumps bounds the extents that duplicates and pointers add to an index. A file that
	// repeats one block would otherwise need an extent for each copy.
	maxJumps = 1 << 20
)

var errTooManyBlocks = errors.New("a layer can have at most 16 TiB of blocks")

// A blockTable numbers the distinct blocks of a new layer, and writes out their sums.
type blockTable struct {
	index   *index
	numbers *sumTable
	last    int64 // the place of the last block, as in extent.at
	jumps   int

	page  []byte // the sums that are not yet in pages
	pages []segment
}

// place returns where a block is, as in extent.at, and whether the caller must store it.
func (t *blockTable) place(b *pendingBlock, scratch *spool) (at int64, isNew bool, err error) {
	known, found := b.pointer, b.pointer != 0
	if !found {
		var number uint32
		number, found = t.numbers.find(b.sum)
		known = int64(number) * BlockSize
	}
	follows := known == t.last+BlockSize
	if found && (follows || t.jumps < maxJumps) {
		if !follows {
			t.jumps++
		}
		t.last = known
		return t.last, false, nil
	}
	if t.index.blocks == maxBlocks {
		return 0, false, errTooManyBlocks
	}
	t.last = t.index.blocks * BlockSize
	if t.index.blocks < maxRemembered {
		t.numbers.add(b.sum)
	}
	t.index.blocks++
	t.page = append(t.page, b.sum[:]...)
	if len(t.page) == sumsPerPage*sumSize {
		err = t.endPage(scratch)
	}
	return t.last, true, err
}

func (t *blockTable) endPage(scratch *spool) error {
	t.index.pageSums = append(t.index.pageSums, SumOf(t.page))
	stored, err := scratch.add(t.index.encrypt(nil, t.page))
	t.pages = append(t.pages, stored)
	t.page = t.page[:0]
	return err
}
