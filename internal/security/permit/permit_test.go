package permit

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPermitServesOneCredentialSomeLayersAndAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer := NewSigner()
		time.Sleep(time.Hour)
		signed := signer.Sign(Permit{Credential: "host-1", Address: "a:1", Layers: []string{"l1", "l2"}})
		time.Sleep(time.Minute)
		checker := NewChecker(signer.Key())
		if p, err := checker.Check(signed, "host-1", "l2"); err != nil || p.Address != "a:1" {
			t.Fatalf("a good permit gave %+v, %v", p, err)
		}
		want := func(what string, want error, c Checker, signed []byte, credential, layer string) {
			if _, err := c.Check(signed, credential, layer); err != want {
				t.Errorf("%s gave %v", what, err)
			}
		}
		want("another credential", ErrForeign, checker, signed, "host-2", "l1")
		want("no credential", ErrForeign, checker, signed, "", "l1")
		want("another layer", ErrForeign, checker, signed, "host-1", "l3")
		want("a changed permit", ErrInvalid, checker, bytes.Replace(signed, []byte(`"l2"`), []byte(`"l3"`), 1), "host-1", "l3")
		want("no permit", ErrInvalid, checker, nil, "host-1", "l1")
		want("another leader", ErrInvalid, NewChecker(NewSigner().Key()), signed, "host-1", "l1")
		want("no key", ErrInvalid, Checker{}, signed, "host-1", "l1")
		time.Sleep(Life)
		want("an old permit", ErrExpired, checker, signed, "host-1", "l1")
	})
}
