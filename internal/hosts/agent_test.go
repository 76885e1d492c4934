package hosts

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
)

var suspect = Suspect{Holder: "h0-x", Host: "web; reboot", BootID: "7"}

func TestOnlyExitCodeZeroIsSuccess(t *testing.T) {
	for script, want := range map[string]string{
		`echo "$FENCE_HOST/$FENCE_BOOT_ID is off"`: "success: web; reboot/7 is off",
		`seq 100000; echo the end`:                 "100000\nthe end",
		`echo it is off; exit 1`:                   "failure: exit status 1: it is off",
		`sleep 600`:                                "failure: context deadline exceeded",
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		got := outcome(NewAgent(config.FenceAgent{Command: []string{"sh", "-c", script}})(ctx, suspect))
		cancel()
		if !strings.Contains(got, want) || len(got) > 1024 {
			t.Errorf("%s gave %q, want %q", script, got, want)
		}
	}
}

func outcome(evidence string, err error) string {
	if err != nil {
		return "failure: " + err.Error()
	}
	return "success: " + evidence
}

func TestAWebhookMustSaySo(t *testing.T) {
	for _, c := range []struct {
		status     int
		body, want string
	}{
		{200, `{"fenced": true, "evidence": "ticket 12"}`, "success: ticket 12"},
		{200, `{"fenced": false}`, "failure"},
		{200, `<html>Please log in</html>`, "failure"},
		{202, `{"fenced": true}`, "failure"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var got Suspect
			if err := json.NewDecoder(r.Body).Decode(&got); err != nil || got != suspect {
				t.Errorf("the webhook got %v, %v", got, err)
			}
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.body)
		}))
		agent := NewAgent(config.FenceAgent{Webhook: server.URL + "?key=secret"})
		if got := outcome(agent(t.Context(), suspect)); !strings.HasPrefix(got, c.want) {
			t.Errorf("%d %s gave %q", c.status, c.body, got)
		}
		server.Close()
		if got := outcome(agent(t.Context(), suspect)); !strings.HasPrefix(got, "failure") || strings.Contains(got, "secret") {
			t.Errorf("a webhook that is down gave %q", got)
		}
	}
}
