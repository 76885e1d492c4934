package server

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
)

// literal sends a string as the request's JSON.
type literal struct{ jsonCodec }

func (literal) MarshalAppend(b []byte, request any) ([]byte, error) {
	return append(b, *request.(*string)...), nil
}

func TestUnknownFieldsAreRefusedOnEveryJSONPath(t *testing.T) {
	const procedure = api.RepositoryServiceAddLayersProcedure
	node := httptest.NewUnstartedServer(validate(connect.NewUnaryHandlerSimple(procedure,
		func(context.Context, *api.AddLayersRequest) (*api.AddLayersResponse, error) {
			return &api.AddLayersResponse{}, nil
		},
		connect.WithCodec(jsonCodec{"json"}))))
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()

	for protocol, speak := range map[string]connect.ClientOption{
		"Connect": connect.WithClientOptions(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb(),
	} {
		for _, compression := range []string{"identity", "gzip"} {
			client := connect.NewClient[string, api.AddLayersResponse](node.Client(), node.URL+procedure,
				speak, connect.WithCodec(literal{jsonCodec{"json"}}), connect.WithSendCompression(compression))
			for request, complaint := range map[string]string{
				`{"parent": "l", "layers": [{"part_size": 1}, {"partSize": 1}]}`: "",
				`{"parnet": "l"}`:                      `unknown field "parnet"`,
				`{"layers": [{"kidn": "disk"}]}`:       `unknown field "kidn"`,
				strings.Repeat(" ", maxRequest) + "{}": "1 MiB",
			} {
				_, err := client.CallUnary(t.Context(), connect.NewRequest(&request))
				refused := api.ReasonOf(err) == api.InvalidArgument && strings.Contains(err.Error(), complaint)
				if complaint == "" && err != nil || complaint != "" && !refused {
					t.Errorf("%s, %s, %.40s: got %v, want %q", protocol, compression, request, err, complaint)
				}
			}
		}
	}
}
