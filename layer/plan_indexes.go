package layer

// PlanIndexMerge says whether to merge the layers [from:] of a chain so that its indexes keep fitting in a pool.
// Each layer's version of a file takes memory however few bytes it stores, which PlanMerge does not see.
//
// Once the chain takes half of the pool, it chooses the fewest layers whose merge frees a third of that. Those may be
// shared with other snapshots, because no host could open the chain otherwise. It makes no request.
func PlanIndexMerge(chain *Chain, pool *IndexPool) (from int, ok bool) {
	cost := chain.PoolCost()
	if cost <= pool.Limit()/2 {
		return 0, false
	}
	var freed int64
	seen := map[string]bool{}
	for from = chain.Depth() - 1; from >= 0; from-- {
		for _, v := range chain.indexes[from].versions {
			if seen[v.name] {
				freed += fileCost
			}
			seen[v.name] = true
		}
		if freed += chain.hiddenIndexCost(from); freed >= cost/3 && from < chain.Depth()-1 {
			return from, true
		}
	}
	return 0, false
}

// hiddenIndexCost estimates how much of a layer's index describes blocks that later layers have replaced.
func (c *Chain) hiddenIndexCost(i int) int64 {
	x, usage := c.indexes[i], c.Usage()[i]
	ofBlocks := x.cost() + x.repeats - int64(len(x.versions))*fileCost
	return int64(float64(ofBlocks) * float64(usage.Stored-usage.Visible) / float64(usage.Stored))
}
