package early

import "github.com/tidemark/tidemark/lab/model"

// The model "refusal" has one AddLayers, of which copies arrive at any time. The parent's shard chooses one of
// two other shards for it, or finds its token expired. It may lose what it has not shipped. The choice is early
// and the horizon is housekeeping, so neither raises the watermark. A token that was refused must never be granted.

type refusalRows struct {
	choice  uint8 // 0, or the shard to which it has forwarded the request
	expired bool  // the horizon has passed the token
}

type refusal struct {
	rows, head refusalRows
	refusedBy  set // the shards that have refused the request, and have shipped that
	told       bool
}

func checkRefusal() model.Result {
	return model.Explore(refusal{}, refusalNext, func(refusal) bool { return true })
}

func refusalNext(s refusal, offer model.Step[refusal]) {
	do := func(enabled bool, name, violation string, change func(n *refusal)) {
		if enabled {
			n := s
			change(&n)
			offer(name, 0, false, n, violation)
		}
	}
	do(true, "ship", "", func(n *refusal) { n.head = n.rows })
	do(true, "regroup", "", func(n *refusal) { n.rows = n.head })
	do(true, "advanceHorizon", "", func(n *refusal) { n.rows.expired = true })

	choice := int(s.rows.choice)
	undecided := choice == 0 && !s.rows.expired
	do(undecided, "forwardToFirst", "", func(n *refusal) { n.rows.choice = 1 })
	do(undecided, "forwardToSecond", "", func(n *refusal) { n.rows.choice = 2 })
	do(choice != 0, "refuseThere", "", func(n *refusal) { n.refusedBy |= one(choice) })

	horizonShipped := s.head.expired || is("expiryWaitsForWatermark")
	do(choice == 0 && s.rows.expired && horizonShipped, "tellExpired", "", func(n *refusal) { n.told = true })
	choiceShipped := s.head.choice != 0 || is("forwardedRefusalIsEarly")
	do(s.refusedBy.has(choice) && choiceShipped, "tellRefused", "", func(n *refusal) { n.told = true })

	mayGrant := choice != 0 && !s.refusedBy.has(choice)
	do(mayGrant && s.told, "grantThere", "a token has two outcomes", func(*refusal) {})
}
