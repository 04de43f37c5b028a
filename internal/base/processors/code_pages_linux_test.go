package processors

import (
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var writableArray [2 * hugePageBytes]byte

func TestCodeRangesHaveCodeAndNoVariables(t *testing.T) {
	isListed := func(address uintptr) bool {
		return slices.ContainsFunc(listCodeRanges(), func(code addressRange) bool { return code.start <= address && address < code.end })
	}
	if runtime.GOARCH == "amd64" { // Elsewhere the code, which begins with the runtime, does not start at a huge page.
		require.True(t, isListed(reflect.ValueOf(runtime.GC).Pointer()))
	}
	require.False(t, isListed(reflect.ValueOf(&writableArray[hugePageBytes]).Pointer()))
}
