package layer

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/buffers"
)

// A sumsWanted asks for consecutive sums from one page of a layer.
type sumsWanted struct {
	page int64
	skip int64 // how many of the page's sums to skip
	into []Sum
}

// Sums returns the sum of each block of the extents, in their order, for 0.4% of the cost of
// reading the blocks. The last block of the file counts as padded with zeros. It gives the zero Sum
// where the chain stores no matching block: for zeros, past the file's end, and where the file was
// once cut within the block.
func (m *Image) Sums(ctx context.Context, extents []Extent) ([]Sum, error) {
	return m.sumsExcept(ctx, extents, func(int) bool { return false })
}

// sumsExcept is Sums, but also gives the zero Sum for the blocks that some layers store.
func (m *Image) sumsExcept(ctx context.Context, extents []Extent, leavesOut func(layer int) bool) ([]Sum, error) {
	var total int64
	for _, e := range extents {
		total += RoundUp(e.Length) / BlockSize
	}
	sums := make([]Sum, total)
	wanted := make([][]sumsWanted, m.chain.Depth())
	rest := sums
	for _, e := range extents {
		for p := range m.Pieces(e.Offset, RoundUp(e.Length)) {
			if p.Chunk != nil {
				wanted[p.Chunk.layer] = p.appendWanted(wanted[p.Chunk.layer], rest[(p.Offset-e.Offset)/BlockSize:])
			}
		}
		rest = rest[RoundUp(e.Length)/BlockSize:]
	}
	for i := range wanted {
		if leavesOut(i) {
			wanted[i] = nil
		}
	}
	return sums, m.chain.readAllSums(ctx, wanted)
}

// readAllSums fetches the sums that are wanted of each layer.
func (c *Chain) readAllSums(ctx context.Context, wanted [][]sumsWanted) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for i, all := range wanted {
		x := c.indexes[i]
		slices.SortFunc(all, func(a, b sumsWanted) int { return cmp.Compare(a.page, b.page) })
		for len(all) > 0 {
			n := 1
			for n < len(all) && x.pageOffset(all[n].page+1)-x.pageOffset(all[0].page) <= MaxRead {
				n++
			}
			run := all[:n]
			all = all[n:]
			group.Go(func() error { return c.readSums(ctx, x, run) })
		}
	}
	return group.Wait()
}

// appendWanted asks for the sums of a piece's blocks.
func (p Piece) appendWanted(wanted []sumsWanted, into []Sum) []sumsWanted {
	count := RoundUp(p.Length) / BlockSize
	if p.cut {
		count--
	}
	block := int64(p.Chunk.first) + p.Skip/BlockSize
	for into = into[:count]; len(into) > 0; {
		n := min(int64(len(into)), sumsPerPage-block%sumsPerPage)
		wanted = append(wanted, sumsWanted{block / sumsPerPage, block % sumsPerPage, into[:n]})
		into = into[n:]
		block += n
	}
	return wanted
}

// readSums fetches the wanted sums with one read. They must be sorted by page.
func (c *Chain) readSums(ctx context.Context, x *index, wanted []sumsWanted) error {
	start := x.pageOffset(wanted[0].page)
	size := x.pageOffset(wanted[len(wanted)-1].page+1) - start
	stored := buffers.Take(size)
	defer buffers.Recycle(stored)
	return c.readVerified(ctx, x.depth, stored, x.sumsAt+start, func() error {
		var page []byte
		for i, w := range wanted {
			if i == 0 || w.page != wanted[i-1].page {
				ciphertext := stored[x.pageOffset(w.page)-start : x.pageOffset(w.page+1)-start]
				var err error
				page, err = x.open(ciphertext, ciphertext)
				if err != nil || SumOf(page) != x.pageSums[w.page] {
					return corrupt("the sums at byte %d do not match their checksum", x.sumsAt+x.pageOffset(w.page))
				}
			}
			for n := range w.into {
				w.into[n] = Sum(page[(w.skip+int64(n))*sumSize:])
			}
		}
		return nil
	})
}
