package rpc

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Procedure is a method whose payloads are protobuf messages.
type Procedure[Request, Response proto.Message] struct {
	Method Method
	// BorrowedField, if set, names a bytes field of Request that the handler must not retain.
	// It then refers to the payload, so a stream of large requests causes no garbage collections.
	BorrowedField protoreflect.Name
	// IsPoll makes a call end the context of the previous poll on its connection.
	IsPoll bool
	// Recycle, if set, receives each response of the handler once it is encoded.
	Recycle func(Request, Response)
}

// Call invokes the procedure on the peer of client.
func (p Procedure[Request, Response]) Call(ctx context.Context, client *Client, request Request) (response Response, err error) {
	encoded := acquireBuffer(proto.Size(request))
	defer encoded.returnToPool()
	payload, err := proto.MarshalOptions{}.MarshalAppend(encoded.data, request)
	if err != nil {
		return response, Errorf(CodeInvalid, "encode %T: %w", request, err)
	}
	var reply *buffer
	if err := client.awaitReply(ctx, p.Method, payload, func(payload []byte) {
		reply = acquireBuffer(len(payload))
		reply.data = append(reply.data, payload...)
	}); err != nil {
		return response, err
	}
	defer reply.returnToPool()
	return decodeMessage[Response](reply.data)
}

// Send is Call with the rules of [Client.Send]. It saves a goroutine for a long wait.
func (p Procedure[Request, Response]) Send(client *Client, request Request, onReply func(Response, error)) PendingCall {
	var none Response
	payload, err := proto.Marshal(request)
	if err != nil {
		go onReply(none, Errorf(CodeInvalid, "encode %T: %w", request, err))
		return PendingCall{}
	}
	return client.Send(p.Method, payload, func(payload []byte, err error) {
		if err != nil {
			onReply(none, err)
		} else {
			onReply(decodeMessage[Response](payload))
		}
	})
}

// Handle serves the procedure. Each call runs as an AsyncHandler.
func (p Procedure[Request, Response]) Handle(server *Server, handler func(context.Context, Request) (Response, error)) {
	serveCall := func(ctx context.Context, payload []byte, responder Responder) {
		request, err := p.decodeRequest(payload)
		if err != nil {
			responder.ReplyError(Errorf(CodeInvalid, "method %d: %w", p.Method, err))
			return
		}
		response, err := handler(ctx, request)
		if err == nil {
			err = sendResponse(responder, response)
		}
		if err != nil {
			responder.ReplyError(err)
		} else if p.Recycle != nil {
			p.Recycle(request, response)
		}
	}
	server.Handle(p.Method, func(call *Call) {
		var request Request
		if err := call.admitMessage(request.ProtoReflect().Descriptor()); err != nil {
			call.ReplyError(err)
		} else if p.IsPoll {
			call.runPoll(serveCall)
		} else {
			call.runAsync(serveCall)
		}
	})
}

func sendResponse(responder Responder, response proto.Message) error {
	encoded := acquireBuffer(proto.Size(response))
	defer encoded.returnToPool()
	payload, err := proto.MarshalOptions{}.MarshalAppend(encoded.data, response)
	if err == nil {
		responder.Reply(payload)
	}
	return err
}

func (p Procedure[Request, Response]) decodeRequest(payload []byte) (request Request, err error) {
	borrowed := request.ProtoReflect().Descriptor().Fields().ByName(p.BorrowedField)
	for start := 0; borrowed != nil; {
		number, wireType, length := protowire.ConsumeField(payload[start:])
		if length < 0 {
			break
		}
		if number == borrowed.Number() && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(payload[start:])
			value, _ := protowire.ConsumeBytes(payload[start+tagLength:])
			request, err = decodeMessage[Request](slices.Concat(payload[:start], payload[start+length:]))
			if err == nil {
				request.ProtoReflect().Set(borrowed, protoreflect.ValueOfBytes(value))
			}
			return request, err
		}
		start += length
	}
	return decodeMessage[Request](payload)
}

func decodeMessage[Message proto.Message](payload []byte) (message Message, err error) {
	decoded := message.ProtoReflect().Type().New().Interface().(Message)
	if err := proto.Unmarshal(payload, decoded); err != nil {
		return message, fmt.Errorf("decode %T: %w", message, err)
	}
	return decoded, nil
}
