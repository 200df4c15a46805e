package plan

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestArbitraryContactsSurviveEncoding(t *testing.T) {
	for seed := range seedCount {
		expected := ContactList(slices.Concat(rowsGenerator.Example(seed), rapid.SliceOf(rapid.Make[fleet.Contact]()).Example(seed)))
		var actual ContactList
		_, err := wire.Decode(wire.Encode(expected), &actual)
		if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); err != nil || difference != "" {
			t.Fatalf("seed %d: error %v, difference %s", seed, err, difference)
		}
	}
}

func TestContactListLimitAppliesToEveryList(t *testing.T) {
	const length = maxContactListLength + 1
	oneContact, _ := ContactList{{}}.MarshalBinary()
	paddedLength := append(wire.AppendVarints([]byte{formatVersion}, length), 0)
	paddedLength[len(paddedLength)-2] |= 0x80
	for _, testCase := range []struct {
		name, expected string
		prefix         []byte
	}{
		{"contacts", "at most 500000", wire.AppendVarints([]byte{formatVersion}, length)},
		{"periods", "at most 500000", wire.AppendVarints(oneContact[:len(oneContact)-1], length)},
		{"padded length", "at most 500000", paddedLength},
		{"padded version", "format version", wire.AppendVarints([]byte{0x80 | formatVersion, 0}, length)},
	} {
		err := new(ContactList).UnmarshalBinary(slices.Concat(testCase.prefix, make([]byte, 10*length)))
		if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: error = %v, expected ErrInvalid with %q", testCase.name, err, testCase.expected)
		}
	}
}
