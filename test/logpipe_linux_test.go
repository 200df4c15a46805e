package test

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

func TestNodeOutlastsTheReaderOfItsLog(t *testing.T) {
	f := startCluster(t, nil)
	reader, writer, err := os.Pipe()
	requireSuccess(t, errors.Join(err, reader.Close()))
	defer writer.Close()
	for _, node := range f.manifest.Nodes {
		if node.Name != "sat-001" {
			continue
		}
		f.applyToNodes(f.KillNode, node.Name)
		command := exec.CommandContext(f.ctx, node.Command[0], node.Command[1:]...)
		command.Stderr = writer
		requireSuccess(t, command.Start())
		t.Cleanup(func() {
			_ = command.Process.Kill()
			t.Logf("%s ended with %v", node.Name, command.Wait())
		})
	}
	f.openPass()
	f.runCLI(f.manifest.EngineerProfile, 0, []byte("request"), "send", "sat-001:7", "--wait")
}
