package client_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestARefusedListingOfHoldsYieldsOnlyItsError(t *testing.T) {
	f, _, host := start(t)
	f.injectFirst(1, "ListHolds", func(r request) bool { return r.refuse(api.PermissionDenied) })
	var errs []error
	for _, err := range host.HoldPages(patient(t)) {
		errs = append(errs, err)
	}
	if len(errs) != 1 || !errors.Is(errs[0], api.PermissionDenied) {
		t.Fatalf("the listing yields %v", errs)
	}
}
