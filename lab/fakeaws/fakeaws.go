// Package fakeaws stands in for the parts of AWS that hand out and check temporary
// credentials: an instance's metadata service, STS, and the front of S3. It is for tests.
package fakeaws

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

const (
	role          = "tidemark"
	rolesPath     = "/latest/meta-data/iam/security-credentials/"
	metadataToken = "token-of-the-metadata-service"
	// WebIdentity is the only token that STS accepts.
	WebIdentity = "token-of-the-service-account"
)

// An Issuer makes sessions, and remembers them. It serves both the metadata service and STS.
type Issuer struct {
	life time.Duration

	mu       sync.Mutex
	sessions map[string]aws.Credentials // by access key
	down     bool
}

// NewIssuer returns an Issuer whose sessions last for about so long.
func NewIssuer(life time.Duration) *Issuer {
	return &Issuer{life: life, sessions: map[string]aws.Credentials{}}
}

// Issue makes a session. Its token is as long as a real one, and has the characters that need escaping.
func (i *Issuer) Issue() aws.Credentials {
	session := aws.Credentials{
		AccessKeyID: "ASIA" + rand.Text()[:16], SecretAccessKey: rand.Text(), SessionToken: strings.Repeat(rand.Text()+"+/", 40) + "==",
		CanExpire: true, Expires: time.Now().Add(i.life).Truncate(time.Second).UTC(),
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.sessions[session.AccessKeyID] = session
	return session
}

// Issued returns how many sessions there have been.
func (i *Issuer) Issued() int {
	i.mu.Lock()
	defer i.mu.Unlock()
	return len(i.sessions)
}

// SetDown makes the Issuer refuse all requests, or answer them again. Its sessions stay valid.
func (i *Issuer) SetDown(down bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.down = down
}

func (i *Issuer) session(accessKey string) (aws.Credentials, bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	session, found := i.sessions[accessKey]
	return session, found
}

const webIdentityReply = `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/">
<AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>%s</AccessKeyId><SecretAccessKey>%s</SecretAccessKey><SessionToken>%s</SessionToken><Expiration>%s</Expiration>
</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`

func (i *Issuer) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	i.mu.Lock()
	down := i.down
	i.mu.Unlock()
	switch {
	case down:
		w.WriteHeader(http.StatusForbidden)
	case req.FormValue("Action") == "AssumeRoleWithWebIdentity" && req.FormValue("WebIdentityToken") == WebIdentity:
		s := i.Issue()
		fmt.Fprintf(w, webIdentityReply, s.AccessKeyID, s.SecretAccessKey, s.SessionToken, s.Expires.Format(time.RFC3339))
	case req.Method == http.MethodPut && req.URL.Path == "/latest/api/token":
		w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "300")
		fmt.Fprint(w, metadataToken)
	case req.Header.Get("X-Aws-Ec2-Metadata-Token") != metadataToken:
		w.WriteHeader(http.StatusUnauthorized)
	case req.URL.Path == rolesPath:
		fmt.Fprint(w, role)
	case req.URL.Path == rolesPath+role:
		s := i.Issue()
		_ = json.NewEncoder(w).Encode(map[string]any{ // the client has gone
			"Code": "Success", "AccessKeyId": s.AccessKeyID, "SecretAccessKey": s.SecretAccessKey, "Token": s.SessionToken, "Expiration": s.Expires,
		})
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}
