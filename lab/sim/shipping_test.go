package sim

import "testing"

func TestTheBucketAloneGivesEveryAnswer(t *testing.T) { tryFewer(t, Shipping, 8) }
func TestEachHistoryShipsALogOfItsOwn(t *testing.T)   { tryFewer(t, ShippingCopies, 8) }
func TestNoHistoryTrimsWhatAnotherNeeds(t *testing.T) { tryFewer(t, TrimmingCopies, 16) }
