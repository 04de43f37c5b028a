package client

import (
	"encoding/json"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
)

func TestConvertedSelectionHasEveryField(t *testing.T) {
	require.NoError(t, quick.CheckEqual(
		func(selection Selection) ([]byte, error) { return json.Marshal(selection) },
		func(selection Selection) ([]byte, error) { return json.Marshal(convertSelection(&selection)) }, nil))
}
