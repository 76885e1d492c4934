package regroup

// symmetric lets "regroup" merge states that differ only in the numbers of like nodes. It is off where a
// violation is expected, because the nodes in a trace would change their numbers.
var symmetric bool

func (sh regroupShape) alike(i, j int) bool {
	for _, list := range sh.lists {
		if list.has(i) != list.has(j) {
			return false
		}
	}
	return sh.dead.has(i) == sh.dead.has(j) && sh.recoverOn.has(i) == sh.recoverOn.has(j)
}

// sortNodes is right whatever the order is, since it only ever swaps like nodes.
func (sh regroupShape) sortNodes(s *regroup) {
	for i := range sh.nodes {
		for j := i + 1; j < sh.nodes; j++ {
			if sh.alike(i, j) && s.rank(j) > s.rank(i) {
				s.swap(i, j)
			}
		}
	}
}

func (s *regroup) rank(i int) uint64 {
	r := &s.nodes[i]
	rank := uint64(r.log)<<27 | uint64(r.rows)<<11 | uint64(r.term)<<3 | uint64(r.group)
	c := &s.claims[s.group]
	for _, flag := range [...]bool{r.running, r.leads, r.floor != 0, c.runs.has(i), c.awaited.has(i)} {
		rank <<= 1
		if flag {
			rank++
		}
	}
	return rank
}

func (s *regroup) swap(i, j int) {
	s.nodes[i], s.nodes[j] = s.nodes[j], s.nodes[i]
	for k := range s.nodes {
		acked := &s.nodes[k].acked
		acked[i], acked[j] = acked[j], acked[i]
	}
	for g := range s.claims {
		s.claims[g].runs.swap(i, j)
		s.claims[g].awaited.swap(i, j)
	}
	s.copiedFrom.swap(i, j)
}

func (s *set) swap(i, j int) {
	if s.has(i) != s.has(j) {
		*s ^= one(i) | one(j)
	}
}
