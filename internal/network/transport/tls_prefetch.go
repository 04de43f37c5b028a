package transport

import (
	"crypto/tls"
	"reflect"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

// findSessionSpans returns the nonce and the keys of one direction, which is the name of a field of
// tls.Conn. It follows the handshake, and only takes addresses. It leaves out what it does not
// find, and a key update makes the result useless but harmless. See journal/request-cpu.md.
func findSessionSpans(session *tls.Conn, direction string) (spans []prefetch.Span) {
	object := reflect.ValueOf(session)
	for _, path := range [][]string{{direction, "cipher"}, {"aead"}} {
		object = object.Elem()
		for _, name := range path {
			if object.Kind() == reflect.Struct {
				object = object.FieldByName(name)
			}
		}
		if object.Kind() != reflect.Interface || object.Elem().Kind() != reflect.Pointer || object.Elem().IsNil() {
			break
		}
		object = object.Elem()
		spans = append(spans, prefetch.NewSpan(object.UnsafePointer(), object.Type().Elem().Size()))
	}
	return spans
}
