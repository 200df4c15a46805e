package node

import (
	"os"
	"testing"
)

func TestWitnessMustBePrivate(t *testing.T) {
	dataPath := t.TempDir()
	for _, mode := range []os.FileMode{0o600, 0o666} {
		file, err := openWitnessFile(dataPath)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = os.Remove(file.Name()) })
		if err := file.Chmod(mode); err != nil || file.Close() != nil {
			t.Fatal(err)
		}
	}
	if _, err := openWitnessFile(dataPath); err == nil {
		t.Error("openWitnessFile accepts a file with the mode 0666")
	}
}
