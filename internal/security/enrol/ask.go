package enrol

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/textfile"
	"github.com/tidemark/tidemark/internal/base/waits"
)

const maxAnswer = 1 << 20

// Ask shows the token in a file to an issuer that an authority's certificate vouches for. It repeats that
// until it has a credential, the token is refused, or ctx ends.
func Ask(ctx context.Context, issuer, authorityFile, tokenFile string) (Enrolment, error) {
	if !strings.HasPrefix(issuer, "https://") {
		return Enrolment{}, fmt.Errorf("the issuer's URL must begin with https://, and %q does not", issuer)
	}
	client, err := trusting(authorityFile)
	if err != nil {
		return Enrolment{}, err
	}
	if _, err := textfile.Read(tokenFile); err != nil {
		return Enrolment{}, err
	}
	wait := waits.For("the issuer")
	defer wait.End()
	for pause := new(backoff.Backoff); ; {
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, issuer+path, nil)
		if err != nil {
			return Enrolment{}, err
		}
		var enrolment Enrolment
		status, err := exchange(client, req, tokenFile, &enrolment)
		if err == nil || status == http.StatusForbidden {
			return enrolment, err
		}
		wait.Failed(err)
		if pause.Wait(ctx) != nil {
			return Enrolment{}, err
		}
	}
}

// trusting returns a client that accepts only the servers for which the certificates in a file vouch.
func trusting(file string) (*http.Client, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s has no certificate", file)
	}
	return &http.Client{Timeout: 2 * requestTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}, nil
}

// exchange sends a request with a token, which it reads each time because Kubernetes renews the file. It decodes the answer.
func exchange(client *http.Client, req *http.Request, tokenFile string, answer any) (status int, _ error) {
	token, err := textfile.Read(tokenFile)
	if err != nil {
		return 0, err
	}
	req.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	req.Header.Set("Content-Type", "application/json")
	resp, err := client.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
	if err != nil {
		return 0, err
	}
	if resp.StatusCode >= http.StatusMultipleChoices {
		return resp.StatusCode, fmt.Errorf("%s: %.500s", resp.Status, strings.TrimSpace(string(body)))
	}
	return resp.StatusCode, json.Unmarshal(body, answer)
}
