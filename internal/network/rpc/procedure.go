package rpc

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
)

// Procedure is a method whose payloads are protobuf messages.
type Procedure[Request, Response proto.Message] struct {
	Method Method
	// BorrowedField, if set, names a bytes field that the handler, or the callback of CallBorrowing, must not retain. It
	// then refers to the payload, also in the elements of a list, so a stream of large messages causes no garbage collections.
	BorrowedField protoreflect.Name
	// IsPoll makes a call end the context of the previous poll on its connection.
	IsPoll bool
	// Recycle, if set, receives each response of the handler once it is encoded.
	Recycle func(Request, Response)
}

// Call invokes the procedure on the peer of client.
func (p Procedure[Request, Response]) Call(ctx context.Context, client *Client, request Request) (response Response, err error) {
	p.BorrowedField = ""
	err = p.CallBorrowing(ctx, client, request, func(decoded Response) { response = decoded })
	return response, err
}

// CallBorrowing is Call that passes the response to useResponse, after which its BorrowedField is invalid.
func (p Procedure[Request, Response]) CallBorrowing(ctx context.Context, client *Client, request Request, useResponse func(Response)) error {
	encoded := acquireBuffer(proto.Size(request))
	defer encoded.returnToPool()
	payload, err := proto.MarshalOptions{}.MarshalAppend(encoded.data, request)
	if err != nil {
		return Errorf(CodeInvalid, "encode %T: %w", request, err)
	}
	var reply *buffer
	if err := client.awaitReply(ctx, p.Method, payload, func(payload []byte) {
		reply = acquireBuffer(len(payload))
		reply.data = append(reply.data, payload...)
	}); err != nil {
		return err
	}
	defer reply.returnToPool()
	defer bytesutil.Invalidate(reply.data)
	response, err := decodeMessage[Response](reply.data, p.BorrowedField)
	if err == nil {
		useResponse(response)
	}
	return err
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
			onReply(decodeMessage[Response](payload, ""))
		}
	})
}

// Handle serves the procedure. Each call runs as an AsyncHandler.
func (p Procedure[Request, Response]) Handle(server *Server, handler func(context.Context, Request) (Response, error)) {
	serveCall := func(ctx context.Context, payload []byte, responder Responder) {
		request, err := decodeMessage[Request](payload, p.BorrowedField)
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

func decodeMessage[Message proto.Message](payload []byte, borrowedField protoreflect.Name) (message Message, err error) {
	decoded := message.ProtoReflect().Type().New()
	if err := mergeMessage(decoded, payload, borrowedField); err != nil {
		return message, fmt.Errorf("decode %T: %w", message, err)
	}
	return decoded.Interface().(Message), nil
}

// mergeMessage leaves all to proto.Unmarshal but borrowedField and the elements that have it, if they have minBorrowedBytes.
func mergeMessage(message protoreflect.Message, payload []byte, borrowedField protoreflect.Name) error {
	const minBorrowedBytes = 256
	options := proto.UnmarshalOptions{Merge: true}
	for start := 0; borrowedField != "" && len(payload)-start > minBorrowedBytes; {
		number, wireType, length := protowire.ConsumeField(payload[start:])
		if length < 0 {
			break
		}
		var field protoreflect.FieldDescriptor
		if length > minBorrowedBytes && wireType == protowire.BytesType {
			field = message.Descriptor().Fields().ByNumber(number)
		}
		isElement := field != nil && field.IsList() && field.Message() != nil && field.Message().Fields().ByName(borrowedField) != nil
		if !isElement && (field == nil || field.Name() != borrowedField) {
			start += length
			continue
		}
		if err := options.Unmarshal(payload[:start], message.Interface()); err != nil {
			return err
		}
		_, _, tagLength := protowire.ConsumeTag(payload[start:])
		value, _ := protowire.ConsumeBytes(payload[start+tagLength:])
		if !isElement {
			message.Set(field, protoreflect.ValueOfBytes(slices.Clip(value)))
		} else if err := mergeMessage(message.Mutable(field).List().AppendMutable().Message(), value, borrowedField); err != nil {
			return err
		}
		payload, start = payload[start+length:], 0
	}
	return options.Unmarshal(payload, message.Interface())
}
