package filetransfer

import (
	"errors"
	"testing"
)

func TestWindowsPathsHaveNoReservedNames(t *testing.T) {
	for remotePath, expected := range map[string]string{
		"día 1/50%.raw": "día 1/50%.raw", ".": ".", "console/.zarray": "console/.zarray",
		"12:00/a?.raw": "12%3A00/a%3F.raw", `..\a`: "..%5Ca", "a./b ": "a%2E/b%20", "aux/NUL.txt": "%61ux/%4EUL.txt",
	} {
		if actual := encodeWindowsPath(remotePath); actual != expected {
			t.Errorf("%q became %q, expected %q", remotePath, actual, expected)
		}
	}
}

func TestPathsThatDifferInCaseDoNotReplaceEachOther(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	err = errors.Join(directory.root.Mkdir("logs", 0o700), directory.root.Symlink("logs", "LOGS"))
	var guard collisionGuard
	for _, name := range []string{"logs/a", "logs/a", "LOGS/a", "logs/b"} {
		if err := guard.createFile(directory.root, name, func() error { return directory.root.WriteFile(name, []byte(name), 0o600) }); (err != nil) != (name == "LOGS/a") {
			t.Errorf("%s gave %v, expected an error only for LOGS/a", name, err)
		}
	}
	if content, _ := directory.root.ReadFile("logs/a"); err != nil || string(content) != "logs/a" {
		t.Errorf("logs/a holds %q, with error %v", content, err)
	}
}
