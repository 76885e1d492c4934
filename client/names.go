package client

import (
	"context"
	"errors"
	"iter"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// IsName reports whether s is a name, such as "python:latest", rather than an ID.
func IsName(s string) bool { return ids.IsName(s) }

// SetName points a name at the snapshot with the given ID, and returns the ID that it pointed to
// before. An empty snapshot removes the name. A snapshot cannot be deleted while it has a name.
func (c *Client) SetName(ctx context.Context, name, snapshot string) (previous string, err error) {
	resp, err := changeSetting(ctx, c, nil, func(token string) (*api.SetNameResponse, error) {
		return c.rpc.SetName(ctx, &api.SetNameRequest{Token: token, Name: name, Snapshot: snapshot})
	})
	return resp.GetPrevious(), err
}

// MoveName is SetName if the name points to from, and fails with
// api.NameMoved otherwise. An empty from means that the name must be new.
func (c *Client) MoveName(ctx context.Context, name, from, to string) error {
	return c.moveName(ctx, name, from, to, false)
}

func (c *Client) moveName(ctx context.Context, name, from, to string, toCopy bool) error {
	_, err := changeSetting(ctx, c, &api.BeginChangeRequest{ToCopy: toCopy}, func(token string) (*api.SetNameResponse, error) {
		return c.rpc.SetName(ctx, &api.SetNameRequest{Token: token, Name: name, Snapshot: to, Expected: &from})
	})
	return err
}

// Resolve returns the ID that a name points to. Given an ID, it returns it unchanged. It takes no
// hold, so to pin a named snapshot, pass the name itself to Host.Pin.
func (c *Client) Resolve(ctx context.Context, snapshot string) (string, error) {
	return c.resolve(ctx, snapshot, nil)
}

func (c *Client) resolve(ctx context.Context, snapshot string, cited []string) (string, error) {
	if !IsName(snapshot) {
		return snapshot, nil
	}
	resp, err := c.rpc.GetName(ctx, &api.GetNameRequest{Name: snapshot, CitedHolds: cited})
	return resp.GetSnapshot(), err
}

// Names lists the names that start with a prefix, in order. If snapshot is not
// empty, they are only those that point to that ID.
func (c *Client) Names(ctx context.Context, prefix, snapshot string) iter.Seq2[*api.Name, error] {
	return pages(func(token string) ([]*api.Name, string, error) {
		resp, err := c.rpc.ListNames(ctx, &api.ListNamesRequest{Prefix: prefix, Snapshot: snapshot, PageSize: pageSize, PageToken: token})
		return resp.GetNames(), resp.GetNextPageToken(), err
	})
}

// following makes a call on a snapshot that is given by ID or by name. If a name's snapshot turns
// out to be deleted, the name must have moved, so it resolves the name again and repeats the call.
func following[T any](ctx context.Context, c *Client, snapshot string, cited []string, call func(id string) (T, error)) (result T, err error) {
	if !IsName(snapshot) {
		return call(snapshot)
	}
	for tried := ""; ; {
		id, failure := c.resolve(ctx, snapshot, cited)
		if failure != nil {
			return result, failure
		} else if id == tried {
			return result, err // the name has not moved, so the error is real
		}
		result, err = call(id)
		if !errors.Is(err, api.SnapshotDeleted) && !errors.Is(err, api.NotFound) {
			return result, err
		}
		tried = id
	}
}
