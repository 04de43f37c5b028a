package bulk

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembersOfAnArchiveHaveTheOrderOfItsDirectory(t *testing.T) {
	var namesAndContents []string
	contents := map[string]string{}
	for _, name := range []string{"b.csv", "a.csv", "a/2.csv", "a-1.csv", "a/1.csv"} {
		namesAndContents, contents[name] = append(namesAndContents, name, ""), ""
	}
	archive := strings.NewReader(buildArchive(t, namesAndContents...))
	members, err := listDataMembers(archive, archive.Size(), nil, &ImportOptions{})
	require.NoError(t, err)
	directory := writeDataSet(t, contents)
	sources, _, err := ListSources(directory, &ImportOptions{})
	require.NoError(t, err)
	require.Len(t, members, len(sources))
	for index, member := range members {
		require.Equal(t, sources[index].Name, directory+"/"+member.Name)
	}
}
