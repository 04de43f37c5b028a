package bigtable

import (
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestIncrementInAMicrosecondTableHidesNoLaterWriteAndReplacesNoFinerVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const name, key = "projects/p/instances/i/tables/native", "k"
		native := f.OpenClient()
		require.NoError(t, native.CreateTable(t.Context(), client.TableSpec{Name: "native", Families: []client.Family{{Name: "a"}}}))
		incrementCell := func() {
			_, err := f.data.ReadModifyWriteRow(t.Context(), parseMessage[bigtablepb.ReadModifyWriteRowRequest](
				`table_name: %q row_key: %q rules { family_name: "a" column_qualifier: "q" increment_amount: 1 }`, name, key))
			require.NoError(t, err)
		}
		listValues := func() (values []string) {
			stored, err := native.Table("native").Get(t.Context(), []byte(key), nil)
			require.NoError(t, err)
			for _, cell := range stored.Cells {
				values = append(values, string(cell.Value))
			}
			return values
		}
		setCell := func(mutation *client.Mutation) {
			_, err := native.Table("native").Mutate(t.Context(), mutation)
			require.NoError(t, err)
		}
		enterNextMillisecond := func() int64 {
			start := time.Now().Truncate(time.Millisecond).Add(time.Millisecond)
			time.Sleep(time.Until(start) + 10*time.Microsecond)
			return start.UnixMicro()
		}
		incrementCell() // loads the route
		setCell(client.NewMutation([]byte(key)).DeleteRow())

		roundedTimestamp := enterNextMillisecond()
		incrementCell()
		setCell(client.NewMutation([]byte(key)).SetAt("a", "q", roundedTimestamp, []byte("00000003")))
		require.Equal(t, []string{"00000003"}, listValues())

		enterNextMillisecond()
		setCell(client.NewMutation([]byte(key)).Set("a", "q", []byte("00000005")))
		incrementCell()
		require.Equal(t, []string{"00000006", "00000005", "00000003"}, listValues())
	})
}
