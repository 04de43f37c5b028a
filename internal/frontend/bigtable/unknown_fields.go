package bigtable

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// checkKnownFields refuses a request with a field of a later version of the API. Ignoring it would
// give another result than the caller expects, such as a restored table without its deletion protection.
func checkKnownFields(request proto.Message) error {
	return protorange.Range(request.ProtoReflect(), func(visited protopath.Values) error {
		message, isMessage := visited.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage || len(message.GetUnknown()) == 0 {
			return nil
		}
		number, _, _ := protowire.ConsumeTag(message.GetUnknown())
		return status.Errorf(codes.Unimplemented, "field %d of %s is unknown to this gateway; omit it from the request", number, message.Descriptor().FullName())
	})
}
