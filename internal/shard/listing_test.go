package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestListingsRestAndWaitOnlyForTheirOwnShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const page = 10 * time.Millisecond
		admission := NewAdmission()
		list := func(share string) {
			if err := admission.listInTurn(t.Context(), share, func() { time.Sleep(page) }); err != nil {
				t.Error(err)
			}
		}
		began := time.Now()
		var flood sync.WaitGroup
		for range 11 {
			flood.Go(func() { list("busy") })
		}
		synctest.Wait()
		list("quiet")
		if took := time.Since(began); took != page {
			t.Errorf("another tenant's page took %v", took)
		}
		flood.Wait()
		if took := time.Since(began); took < 50*page {
			t.Errorf("eleven pages of one tenant took only %v", took)
		}
	})
}
