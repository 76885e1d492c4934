package s3

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
)

func TestListReadsEveryStyleOfReplyAndNoPartOfOne(t *testing.T) {
	const first = `<?xml version="1.0"?>
		<!-- <Error> -->
		<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
		  <Prefix/><Delimiter /><IsTruncated>true</IsTruncated><NextContinuationToken>a&amp;b=</NextContinuationToken>
		  <Contents><Owner><ID>Key</ID></Owner><Key>a+b%2Fc</Key><Size> 7 </Size><LastModified>1970-01-01T00:00:01.5Z</LastModified></Contents>
		  <EncodingType>url</EncodingType>
		</ListBucketResult>`
	const second = `<s3:ListBucketResult><s3:Contents><s3:Key>d+&lt;<![CDATA[&]]></s3:Key></s3:Contents></s3:ListBucketResult>`
	replies := make(chan string, 2)
	s := answering(t, config.Store{}, func(w http.ResponseWriter, r *http.Request) {
		reply := <-replies
		if token := r.URL.Query().Get("continuation-token"); (token == "a&b=") != (reply == second) {
			t.Errorf("the token is %q", token)
		}
		io.WriteString(w, reply)
	})
	replies <- first
	replies <- second
	got, more, err := s.List(t.Context(), "", "")
	if want := []Object{{"a b/c", 7, 1500}, {Key: "d+<&"}}; !slices.Equal(got, want) || more || err != nil {
		t.Errorf("got %v, %v, %v", got, more, err)
	}

	wrong := []string{"<html>Welcome</html>", "<Error/>", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}
	for length := range len(first) {
		wrong = append(wrong, first[:length])
	}
	for _, reply := range wrong {
		replies <- reply
		if got, _, err := s.List(t.Context(), "", ""); err == nil {
			t.Errorf("%q was taken for the listing %v", reply, got)
		}
	}
}
