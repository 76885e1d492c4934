package agent

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

func TestAnEarlierRecordOfAnImportBecomesAReceipt(t *testing.T) {
	receipts := receipt.Dir(t.TempDir())
	const record = `{"asked":{"token":"once","image":{"source":"oci:/a:b"}},"publish":{"token":"t","head":"h"}}`
	if err := os.WriteFile(receipts.Path(fmt.Sprintf("%x", sha256.Sum256([]byte("once")))), []byte(record), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := migrateImport(receipts, "once"); err != nil {
		t.Fatal(err)
	}
	r, err := receipts.OfToken("once")
	asked := &api.ImportImageRequest{Token: "once", Image: &api.ImageSource{Source: "oci:/a:b"}}
	if !proto.Equal(r.Asked(), asked) || r.Publish.Head != "h" {
		t.Fatalf("the receipt is %+v, with the error %v", r, err)
	}
}
