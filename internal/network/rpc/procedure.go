package rpc

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Procedure is a method whose payloads are protobuf messages.
type Procedure[Request, Response proto.Message] struct {
	Method Method
}

// Call invokes the procedure on the peer of client.
func (p Procedure[Request, Response]) Call(ctx context.Context, client *Client, request Request) (response Response, err error) {
	encoded := acquireBuffer(proto.Size(request))
	defer encoded.returnToPool()
	payload, err := proto.MarshalOptions{}.MarshalAppend(encoded.data, request)
	if err != nil {
		return response, Errorf(CodeInvalid, "encode %T: %w", request, err)
	}
	payload, err = client.Call(ctx, p.Method, payload)
	if err != nil {
		return response, err
	}
	return decodeMessage[Response](payload)
}

// Handle serves the procedure. Each call runs as an AsyncHandler.
func (p Procedure[Request, Response]) Handle(server *Server, handler func(context.Context, Request) (Response, error)) {
	server.HandleAsync(p.Method, func(ctx context.Context, payload []byte) ([]byte, error) {
		request, err := decodeMessage[Request](payload)
		if err != nil {
			return nil, Errorf(CodeInvalid, "method %d: %w", p.Method, err)
		}
		response, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return proto.Marshal(response)
	})
}

func decodeMessage[Message proto.Message](payload []byte) (message Message, err error) {
	decoded := message.ProtoReflect().Type().New().Interface().(Message)
	if err := proto.Unmarshal(payload, decoded); err != nil {
		return message, fmt.Errorf("decode %T: %w", message, err)
	}
	return decoded, nil
}
