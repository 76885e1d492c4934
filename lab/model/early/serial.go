package early

import "github.com/tidemark/tidemark/lab/model"

// The model "serial" has one early pin, and a shard that regroups twice. Its counter measures what is shipped, so each
// record takes a serial. A new group writes records before it enters its block. The holder must get its lost hold back,
// and once it is told that the hold is settled, no regrouping may lose it.

const (
	serialBlock = 8
	serialMost  = 5 // how many serials of a block are used
)

type serialRows struct {
	counter  uint8
	gaps     uint32 // a bit for each serial
	coldAt   uint8  // 0, or the counter at the cold start, until the group enters its block
	held     bool
	restored uint8 // the counter when a receipt last brought the hold back
}

type serial struct {
	rows, head    serialRows
	groups, block uint8
	granted       uint8 // the hold's serial
	settled       bool
}

func checkSerial() model.Result {
	r := serialRows{counter: 1}
	return model.Explore(serial{rows: r, head: r}, serialNext, func(serial) bool { return true })
}

func (s serial) violation() string {
	if s.settled && !s.rows.held {
		return "lost hold"
	}
	serves := s.rows.coldAt == 0
	if lost := s.granted != 0 && !s.rows.held; serves && lost && s.rows.gaps>>s.granted&1 == 0 {
		return "receipt refused"
	}
	return ""
}

func serialNext(s serial, offer model.Step[serial]) {
	do := func(enabled bool, name string, change func(n *serial, r *serialRows)) {
		if enabled {
			n := s
			change(&n, &n.rows)
			offer(name, 0, false, n, n.violation())
		}
	}
	serves := s.rows.coldAt == 0
	room := s.rows.counter%serialBlock < serialMost
	do(room, "ship", func(n *serial, r *serialRows) {
		r.counter++
		n.head = *r
	})
	do(serves && room && s.granted == 0, "pinEarly", func(n *serial, r *serialRows) {
		n.granted = r.counter
		r.held = true
		r.counter++
	})
	do(s.groups < 2, "regroup", func(n *serial, r *serialRows) {
		n.groups++
		*r = n.head
		if r.coldAt == 0 {
			r.coldAt = r.counter
		}
	})
	do(!serves && s.head == s.rows, "enterBlock", func(n *serial, r *serialRows) {
		from := r.coldAt
		if is("gapBeginsAtTheClaim") {
			from = r.counter
		}
		n.block++
		r.counter = n.block * serialBlock
		r.gaps |= 1<<r.counter - 1<<from
		r.coldAt = 0
	})
	do(serves && s.granted != 0 && !s.rows.held, "presentReceipt", func(_ *serial, r *serialRows) {
		r.held = true
		r.restored = r.counter
	})
	stamp := max(s.granted, s.rows.restored)
	if is("restoredHoldSettlesBySerial") {
		stamp = s.granted
	}
	do(serves && s.rows.held && stamp < s.head.counter, "tellSettled", func(n *serial, _ *serialRows) { n.settled = true })
}
