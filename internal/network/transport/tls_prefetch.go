package transport

import (
	"crypto/tls"
	"reflect"
	"unsafe"
)

const cacheLineBytes = 64

// sessionMemory is the memory that crypto/tls reads for a record of one direction: the session, the
// nonce and the keys. With thousands of connections no cache has it, and crypto/tls would miss one
// line after another. See journal/event-loops.md.
type sessionMemory [3][]byte

// findSessionMemory follows the handshake. direction is the name of a field of tls.Conn. It leaves
// out what it does not find, and a key update makes the result useless but harmless.
func findSessionMemory(session *tls.Conn, direction string) (memory sessionMemory) {
	object := reflect.ValueOf(session)
	for index, path := range [len(memory)][]string{{direction, "cipher"}, {"aead"}, nil} {
		if object.Kind() != reflect.Pointer || object.Elem().Kind() != reflect.Struct {
			break
		}
		memory[index] = unsafe.Slice((*byte)(object.UnsafePointer()), object.Elem().Type().Size())
		object = object.Elem()
		for _, name := range path {
			if object.Kind() == reflect.Struct {
				object = object.FieldByName(name)
			}
		}
		if object.Kind() == reflect.Interface {
			object = object.Elem()
		}
	}
	return memory
}

// prefetchLines loads a byte of each line. No load depends on another, so their misses overlap. The
// result only keeps the compiler from removing them, so a concurrent write does not matter.
//
//go:norace
//go:noinline
func (m *sessionMemory) prefetchLines() (sum byte) {
	for _, object := range m {
		for offset := 0; offset < len(object); offset += cacheLineBytes {
			sum += object[offset]
		}
	}
	return sum
}
