package controlplane

import (
	"slices"
	"time"
)

// Replication copies an entry about ten times on the loop, so a large command is
// logged as paced fragments. A fragment begins with a byte of flags, which no wire.Version equals.
const (
	fragmentBytes    = 128 << 10
	fragmentInterval = 2 * time.Millisecond

	flagFragment, flagFirst, flagLast byte = 0x80, 0x01, 0x02
)

func isFragment(entry []byte) bool { return len(entry) > 0 && entry[0]&flagFragment != 0 }

// splitCommand returns the entries of a command. Those of two commands must not be interleaved, unless one has a single entry.
func splitCommand(command []byte) (entries [][]byte) {
	if len(command) <= fragmentBytes {
		return [][]byte{command}
	}
	for fragment := range slices.Chunk(command, fragmentBytes) {
		entries = append(entries, slices.Concat([]byte{flagFragment}, fragment))
	}
	entries[0][0] |= flagFirst
	entries[len(entries)-1][0] |= flagLast
	return entries
}

// collectFragments returns the parts of the command that entry completes, or nil.
// A first fragment discards those that a deposed leader left.
func (m *machine) collectFragments(entry []byte) (parts [][]byte) {
	if !isFragment(entry) {
		return [][]byte{slices.Clone(entry)}
	}
	if entry[0]&flagFirst != 0 {
		m.fragments = nil
	}
	if m.fragments = append(m.fragments, slices.Clone(entry[1:])); entry[0]&flagLast != 0 {
		parts, m.fragments = m.fragments, nil
	}
	return parts
}
