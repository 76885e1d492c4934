package cli

import (
	"context"
	"iter"
)

// pagesAhead yields the pages of a call that changes nothing, and fetches each while the one before is used. An error ends it.
func pagesAhead[Page interface{ GetNextPageToken() string }](
	ctx context.Context, fetch func(ctx context.Context, token string) (Page, error),
) iter.Seq2[Page, error] {
	type result struct {
		page Page
		err  error
	}
	return func(yield func(Page, error) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		results := make(chan result, 1)
		get := func(token string) {
			page, err := fetch(ctx, token)
			results <- result{page, err}
		}
		go get("")
		for more := true; more; {
			got := <-results
			more = got.err == nil && got.page.GetNextPageToken() != ""
			if more {
				go get(got.page.GetNextPageToken())
			}
			if !yield(got.page, got.err) {
				return
			}
		}
	}
}
