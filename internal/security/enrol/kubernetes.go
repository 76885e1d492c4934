package enrol

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Audience is what a pod's token must be made out to. Kubernetes itself then refuses that token.
const Audience = "tidemark"

// Kubernetes asks an API server two questions. Its official client would add dozens of modules to every host's program.
type Kubernetes struct {
	url     string
	account string // the directory that has the token of the issuer's own service account
	http    *http.Client
}

// InCluster returns the API server of the pod in which this process runs.
func InCluster() (*Kubernetes, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" {
		return nil, errors.New("KUBERNETES_SERVICE_HOST is not set; the issuer runs only in a pod")
	}
	return connect("https://"+net.JoinHostPort(host, port), "/var/run/secrets/kubernetes.io/serviceaccount")
}

func connect(url, account string) (*Kubernetes, error) {
	client, err := trusting(filepath.Join(account, "ca.crt"))
	return &Kubernetes{url: url, account: account, http: client}, err
}

// A pod is what Kubernetes says of a token's bearer.
type pod struct{ account, name, machine string }

func (k *Kubernetes) podOf(ctx context.Context, token string) (pod, error) {
	if token == "" {
		return pod{}, fmt.Errorf("%w: it is empty", ErrRefused)
	}
	question := map[string]any{
		"apiVersion": "authentication.k8s.io/v1", "kind": "TokenReview",
		"spec": map[string]any{"token": token, "audiences": []string{Audience}},
	}
	var review struct {
		Status struct {
			Authenticated bool
			Audiences     []string
			User          struct {
				Username string
				Extra    map[string][]string
			}
		}
	}
	if err := k.ask(ctx, http.MethodPost, "/apis/authentication.k8s.io/v1/tokenreviews", question, &review); err != nil {
		return pod{}, err
	}
	// An authenticator that knows no audiences accepts a token for any, and then names none.
	if !review.Status.Authenticated || !slices.Contains(review.Status.Audiences, Audience) {
		return pod{}, fmt.Errorf("%w: Kubernetes does not accept it for the audience %q", ErrRefused, Audience)
	}
	user := review.Status.User
	account, isAccount := strings.CutPrefix(user.Username, "system:serviceaccount:")
	names, machines := user.Extra["authentication.kubernetes.io/pod-name"], user.Extra["authentication.kubernetes.io/node-name"]
	if !isAccount || len(names) != 1 || len(machines) != 1 {
		return pod{}, fmt.Errorf("%w: it is not bound to a pod on a machine, which needs Kubernetes 1.30", ErrRefused)
	}
	return pod{account, names[0], machines[0]}, nil
}

func (k *Kubernetes) zoneOf(ctx context.Context, machine string) (string, error) {
	var node struct {
		Metadata struct{ Labels map[string]string }
	}
	err := k.ask(ctx, http.MethodGet, "/api/v1/nodes/"+url.PathEscape(machine), nil, &node)
	return node.Metadata.Labels["topology.kubernetes.io/zone"], err
}

func (k *Kubernetes) ask(ctx context.Context, method, path string, question, answer any) error {
	var body bytes.Buffer
	if question != nil {
		if err := json.NewEncoder(&body).Encode(question); err != nil {
			return err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, k.url+path, &body)
	if err != nil {
		return err
	}
	if _, err := exchange(k.http, req, filepath.Join(k.account, "token"), answer); err != nil {
		return fmt.Errorf("asking Kubernetes: %w", err)
	}
	return nil
}
