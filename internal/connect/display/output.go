package display

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/api"
)

// EscapeLine is EscapeText for a program's output. It keeps tabs, and shows bytes that are not UTF-8.
func EscapeLine(line []byte) string {
	var escaped strings.Builder
	for len(line) > 0 {
		character, byteCount := utf8.DecodeRune(line)
		switch {
		case character == utf8.RuneError && byteCount == 1:
			fmt.Fprintf(&escaped, `\x%02x`, line[0])
		case character == '\t' || strconv.IsGraphic(character):
			escaped.WriteRune(character)
		default:
			escaped.WriteString(EscapeText(string(character)))
		}
		line = line[byteCount:]
	}
	return escaped.String()
}

// EscapeJSON returns equivalent JSON without DEL, C1 controls and format characters, which encoding/json leaves in strings.
func EscapeJSON(encoded []byte) []byte {
	escaped := make([]byte, 0, len(encoded))
	for _, character := range string(encoded) {
		if character < 0x7f || strconv.IsGraphic(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped
}

// FormatRunResult returns the output, and then the outcome. Each line starts with the target, so that no output can pass for another line.
func FormatRunResult(result api.RunResult) string {
	var text strings.Builder
	target := EscapeText(result.Target)
	addOutput := func(name string, output []byte, omittedBytes int64) {
		for line := range bytes.Lines(output) {
			fmt.Fprintf(&text, "%s %s: %s\n", target, name, EscapeLine(bytes.TrimSuffix(line, []byte("\n"))))
		}
		if omittedBytes > 0 {
			fmt.Fprintf(&text, "%s: %s is truncated; %d more bytes were discarded\n", target, name, omittedBytes)
		}
	}
	stdout, stderr := result.GetOutput()
	addOutput("stdout", stdout, result.OmittedStdoutBytes)
	addOutput("stderr", stderr, result.OmittedStderrBytes)
	if result.IsEvicted {
		fmt.Fprintf(&text, "%s: the gateways no longer keep the output\n", target)
	}
	fmt.Fprintf(&text, "%s: %s\n", target, EscapeText(strings.TrimSuffix(fmt.Sprint(result.State, ", ", result.Message), ", ")))
	return text.String()
}
