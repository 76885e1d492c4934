package store

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/s3"
)

func fillUp(b *memoryBucket) {
	b.with(func() {
		b.quota = 8 * testBallast
		b.fill()
	})
}

func piecesLeft(b *memoryBucket) (count int) {
	b.with(func() {
		for piece := range ballastPieces {
			if b.objects[ballastKey(piece, 0)] != nil {
				count++
			}
		}
	})
	return count
}

func TestAFullBucketCanBeEmptied(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, first *testNode) {
		nodes := []*testNode{first}
		for range 9 {
			nodes = append(nodes, startNode(t, first.Repository(), b))
		}
		fillUp(b)
		wantError(t, "a record and a claim", errors.Join(first.advance(), first.claimSerials()), nil)
		time.Sleep(faultGrace)
		nodes = append(nodes, startNode(t, first.Repository(), b))
		time.Sleep(faultGrace)
		for range 100 {
			for _, n := range nodes {
				n.wantProblems("bucket_full")
				n.wantUsable(true)
				wantError(t, "an upload", n.allowUpload(1), s3.ErrFull)
				wantError(t, "a base", n.Log(0).Create(t.Context(), "x", []byte("x"), false), s3.ErrFull)
				wantError(t, "a record", n.advance(), nil)
			}
			time.Sleep(time.Minute)
		}
		if left := piecesLeft(b); left < ballastPieces-1 {
			t.Errorf("%d pieces are left, although one makes room for all nodes", left)
		}

		wantError(t, "a deletion", nodes[len(nodes)-1].deleteFrom(0), nil)
		time.Sleep(3 * faultGrace)
		for _, n := range nodes {
			n.wantWorking()
		}
		if left := piecesLeft(b); left != ballastPieces {
			t.Errorf("only %d pieces are back", left)
		}
	})
}

func TestBallastOutlastsUploadsInFlight(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, first *testNode) {
		second := startNode(t, first.Repository(), b)
		fillUp(b)
		b.with(func() { b.greedy = true })
		for began := time.Now(); time.Since(began) < s3.TransferLife+time.Minute; time.Sleep(time.Second) {
			wantError(t, "a record", errors.Join(first.advance(), second.advance()), s3.ErrFull)
		}
		b.with(func() { b.greedy = false })
		time.Sleep(10 * time.Minute)
		wantError(t, "a record, once all upload URLs have expired", first.advance(), nil)
	})
}

func TestBallastGrowsToCoverUploadsThatPassTheQuotaTogether(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, first *testNode) {
		const layers = 200 * testBallast
		b.with(func() { b.objects["layers/filler"] = make([]byte, layers) })
		time.Sleep(2 * probeEvery)
		first.stop()
		var whole int
		b.with(func() {
			whole = b.used() - layers
			b.quota = b.used() - 5*testBallast
		})
		if whole > layers/7 {
			t.Errorf("the ballast has grown to %d bytes", whole)
		}
		restarted := startNode(t, first.Repository(), b)
		time.Sleep(faultGrace)
		wantError(t, "a record and a deletion", errors.Join(restarted.advance(), restarted.deleteFrom(0)), nil)
		time.Sleep(3 * faultGrace)
		restarted.wantWorking()
		b.with(func() {
			if b.used() < whole-100 { // the records have changed
				t.Errorf("%d of %d bytes are back", b.used(), whole)
			}
		})
	})
}

func TestAQuotaThatOnlyUploadsMeetIsNoticed(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, first *testNode) {
		second := startNode(t, first.Repository(), b)
		b.with(func() { b.quota = b.used() + testBallast/3 })
		wantError(t, "an upload that fits, and is abandoned", first.allowUpload(testBallast/4), nil)
		time.Sleep(2 * probeEvery)
		first.wantProblems()

		wantError(t, "an upload that does not fit", first.allowUpload(testBallast), nil)
		time.Sleep(3 * faultGrace)
		first.wantProblems("bucket_full")
		second.wantProblems("bucket_full")
	})
}

func TestTheScrubDoesNotHideAFullBucket(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, n *testNode) {
		b.with(func() {
			b.objects["layers/old"] = make([]byte, testBallast)
			b.quota = b.used() + testBallast/3
		})
		wantError(t, "an upload that does not fit", n.allowUpload(testBallast), nil)
		for range 3 * faultGrace / time.Second {
			_, err := n.buckets[0].Head(t.Context(), "layers/old")
			wantError(t, "a look at an old layer", err, nil)
			time.Sleep(time.Second)
		}
		n.wantProblems("bucket_full")
	})
}

func TestLostBallastComesBackAndStopsNoUpload(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, n *testNode) {
		for _, key := range []string{ballastKey(7, 0), wholeKey} {
			b.with(func() { delete(b.objects, key) })
			for range 2 * probeEvery / time.Second {
				n.wantWorking()
				time.Sleep(time.Second)
			}
		}
		if left := piecesLeft(b); left != ballastPieces {
			t.Errorf("only %d pieces are there", left)
		}
	})
}
