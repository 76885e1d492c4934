package model

// In the model "chair", a committee's chair looks for a new layer while it writes a beacon, and a majority then looks for that beacon (I15).
// The majority's addresses lead to the original. At any moment a copy may be made, and the host's and the chair's addresses may come to lead there.
// The sealing node and its other witness are taken to agree with whatever the chair finds.

const onlyInCopy = "a layer is sealed that only the copy has"

// A bucketSet says which buckets have an object.
type bucketSet uint8

const (
	inOriginal bucketSet = 1 << iota
	inCopy
)

type chair struct {
	copied, hostMoved, chairMoved bool
	layer, beacon                 bucketSet
	// These are the chair's steps. It is asked only once the upload has ended.
	looked, lookedBack, majorityFound bool
}

func addressOf(moved bool) bucketSet {
	if moved {
		return inCopy
	}
	return inOriginal
}

func (b bucketSet) afterCopying() bucketSet {
	if b&inOriginal != 0 {
		return b | inCopy
	}
	return b
}

func chairNext(s chair, emit step[chair]) {
	offer := func(name string, allowed bool, change func(*chair)) {
		if next := s; allowed {
			change(&next)
			emit(name, 0, true, next, "")
		}
	}
	offer("copy", !s.copied || is("fedWithinOneRequest"), func(n *chair) {
		n.copied, n.layer, n.beacon = true, s.layer.afterCopying(), s.beacon.afterCopying()
	})
	offer("moveHost", s.copied, func(n *chair) { n.hostMoved = true })
	offer("moveChair", s.copied, func(n *chair) { n.chairMoved = true })
	offer("upload", s.layer == 0, func(n *chair) { n.layer = addressOf(s.hostMoved) })

	own, asked := addressOf(s.chairMoved), s.layer != 0
	offer("look", s.layer&own != 0 || asked && is("chairOnlyWritesBeacons"), func(n *chair) { n.looked = true })
	offer("writeBeacon", s.beacon == 0 && (asked || is("olderBeacon")), func(n *chair) { n.beacon = own })
	offer("lookBack", s.beacon&own != 0 && (s.looked || is("looksBackFirst")), func(n *chair) { n.lookedBack = true })
	offer("askMajority", s.beacon&inOriginal != 0, func(n *chair) { n.majorityFound = true })

	vouches := s.looked && s.majorityFound && (s.lookedBack || is("noLookBack"))
	if vouches && s.layer == inCopy {
		emit("seal", 0, true, s, onlyInCopy)
	}
}
