package limit

import (
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestCallsThatWaitForTheStoreLeaveMemoryForPins(t *testing.T) {
	var shared accounts
	for range 10 { // enough clients to reach the limit of all together
		account := shared.open(Caller{Rank: Client})
		for account.ReserveFor(api.RepositoryServiceAddLayersProcedure, callBytes) == nil {
		}
		for range 1000 {
			if err := account.ReserveFor(api.RepositoryServicePinProcedure, callBytes); err != nil {
				t.Fatal(err)
			}
		}
	}
}
