package fault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

func (i *Injector) emptyDisk(_ context.Context, node string) (endFunction, error) {
	if err := i.cluster.KillNode(node); err != nil {
		return nil, err
	}
	return i.newRestart(node), i.cluster.WipeNode(node)
}

func (i *Injector) getDataDirectories(name string) (current, old string) {
	node, _ := i.cluster.GetNode(name) // The name is from ListNodes.
	return node.DataDirectory, node.DataDirectory + ".old"
}

// saveOldDisk copies the data directory of a random node while it is paused,
// unless an unused copy exists.
func (i *Injector) saveOldDisk() error {
	if i.oldDisk != "" {
		return nil
	}
	i.oldDisk = i.drawNode("")
	current, old := i.getDataDirectories(i.oldDisk)
	if err := i.cluster.PauseNode(i.oldDisk); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(old, os.DirFS(current)), i.cluster.ResumeNode(i.oldDisk))
}

func (i *Injector) restoreOldDisk(_ context.Context, node string) (endFunction, error) {
	if err := i.cluster.KillNode(node); err != nil {
		return nil, err
	}
	i.oldDisk = ""
	current, old := i.getDataDirectories(node)
	return i.newRestart(node), errors.Join(os.RemoveAll(current), os.Rename(old, current))
}

// corruptFiles damages about half of a server's sorted files and log journals.
// Half of the time it also kills the server, which empties its caches.
func (i *Injector) corruptFiles(ctx context.Context, node string) (endFunction, error) {
	directory, _ := i.getDataDirectories(node)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	if err != nil {
		return nil, err
	}
	// The number of files varies between runs, so it must not advance i.random.
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	for _, path := range paths {
		if random.IntN(2) == 0 {
			if err := corruptFile(path, random); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	if i.random.IntN(2) == 0 {
		return i.killNode(ctx, node)
	}
	return func(context.Context) error { return nil }, nil
}

// corruptFile inverts one byte before the file's zeroed tail.
func corruptFile(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if content = bytes.TrimRight(content, "\x00"); err != nil || len(content) == 0 {
		return err
	}
	offset := random.IntN(len(content))
	_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
	return err
}
