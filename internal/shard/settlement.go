package shard

import "github.com/tidemark/tidemark/api"

// settlement says whether the bucket has the decision with this stamp or serial.
func (s *Shard) settlement(stamp uint64) *api.Settlement {
	progress := &api.Progress{Shard: uint32(s.ID), ShippedBelow: s.Owner.ShippedBelow()}
	if stamp >= progress.ShippedBelow {
		progress.Awaits = stamp
	}
	return &api.Settlement{Progress: []*api.Progress{progress}}
}
