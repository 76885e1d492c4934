package early

import "github.com/tidemark/tidemark/lab/model"

// The model "stamp" has one name, and five writes that may each move it. Leaders change, and the shard
// may lose all that the bucket lacks. A read of the name must be possible in every state without the bucket. It must
// show nothing older than an earlier answer, and nothing that can still be lost. A value is the position that wrote it.

const stampPositions = 5

type stamp struct {
	moves    uint8 // a bit for each position that moved the name
	last     uint8 // the last committed position
	bucket   uint8
	known    uint8 // what the leader knows to be in the bucket
	recorded uint8 // what the replicas know: State.Shipped
	shown    uint8 // the latest value in any answer
}

func checkStamp() model.Result {
	return model.Explore(stamp{}, stampNext, func(stamp) bool { return true })
}

func (s stamp) valueAt(position uint8) uint8 {
	for position > 0 && s.moves>>position&1 == 0 {
		position--
	}
	return position
}

func stampNext(s stamp, offer model.Step[stamp]) {
	do := func(enabled bool, name string, violation string, change func(n *stamp)) {
		if enabled {
			n := s
			change(&n)
			offer(name, 0, false, n, violation)
		}
	}
	shipped := s.recorded
	if is("shippedOnlyInMemory") {
		shipped = s.known
	}
	latest := s.valueAt(s.last)
	room := s.last < stampPositions
	do(room, "otherWrite", "", func(n *stamp) { n.last++ })
	do(room && (latest <= shipped || is("movesTwice")), "setName", "", func(n *stamp) { n.last++; n.moves |= 1 << n.last })
	do(true, "headLands", "", func(n *stamp) { n.bucket = n.last })
	do(true, "headConfirmed", "", func(n *stamp) { n.known = n.bucket })
	do(true, "commitShipped", "", func(n *stamp) { n.recorded = n.known })
	do(true, "answerSetName", "", func(n *stamp) { n.shown = max(n.shown, s.valueAt(shipped)) })
	do(true, "failover", "", func(n *stamp) { n.known = n.recorded })
	do(true, "recover", "", func(n *stamp) {
		n.last, n.known, n.recorded = n.bucket, n.bucket, n.bucket
		n.moves &= 2<<n.bucket - 1
	})

	value := latest
	if latest > shipped && !is("readsLatest") {
		value = s.valueAt(latest - 1) // the row keeps one earlier value
	}
	violation := ""
	switch {
	case is("oneWatermark") && s.last > shipped, is("waitsForItsKey") && latest > shipped:
		violation = "resume waits for the bucket"
	case value < s.shown:
		violation = "stale read"
	case value > s.bucket:
		violation = "answer can be undone"
	}
	do(true, "getName", violation, func(n *stamp) { n.shown = value })
}
