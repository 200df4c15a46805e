package vfs

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestEveryCreatedDirectoryIsSynced(t *testing.T) {
	root := t.TempDir()
	var synced []string
	err := createDirectories(filepath.Join(root, "a", "b", "c"), func(path string) error {
		synced = append(synced, path)
		return syncDirectory(path)
	})
	if expected := []string{root, filepath.Join(root, "a"), filepath.Join(root, "a", "b")}; err != nil || !slices.Equal(synced, expected) {
		t.Errorf("synced %v with error %v, expected %v", synced, err, expected)
	}
}
