package client

import (
	"context"

	"github.com/tidemark/tidemark/api"
)

// PlanDeletion says what deleting some of a namespace's snapshots would free, once they have left the trash. It takes up to api.MaxPlanned IDs.
func (c *Client) PlanDeletion(ctx context.Context, namespace string, snapshots []string) (*api.PlanDeletionResponse, error) {
	return c.rpc.PlanDeletion(ctx, &api.PlanDeletionRequest{Namespace: namespace, Snapshots: snapshots})
}

// PlanNamespaceDeletion is PlanDeletion for all that a namespace has.
func (c *Client) PlanNamespaceDeletion(ctx context.Context, namespace string) (*api.PlanDeletionResponse, error) {
	return c.rpc.PlanDeletion(ctx, &api.PlanDeletionRequest{Namespace: namespace, Everything: true})
}

// A NamespaceDeletion says how to delete a namespace. With the zero value, each deletion can be undone for 30 minutes.
type NamespaceDeletion struct {
	// SkipTrash deletes for good, and empties the trash, as far as the namespace's least time allows.
	SkipTrash bool
}

// DeleteNamespace deletes a namespace's sandboxes, and its snapshots with their names. It may be repeated. It returns how
// many it has deleted, even with an error, and what it has left, such as the sandboxes that have a writer.
func (c *Client) DeleteNamespace(ctx context.Context, namespace string, how NamespaceDeletion) (*api.DeleteNamespaceResponse, error) {
	total := &api.DeleteNamespaceResponse{}
	leftovers := pages(func(token string) ([]*api.Leftover, string, error) {
		page, err := c.rpc.DeleteNamespace(ctx, &api.DeleteNamespaceRequest{Namespace: namespace, SkipTrash: how.SkipTrash, PageToken: token})
		total.Snapshots += page.GetSnapshots()
		total.Sandboxes += page.GetSandboxes()
		return page.GetLeft(), page.GetNextPageToken(), err
	})
	for left, err := range leftovers {
		if err != nil {
			return total, err
		}
		total.Left = append(total.Left, left)
	}
	return total, nil
}
