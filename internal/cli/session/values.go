package session

import (
	"errors"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dustin/go-humanize"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// DurationValue is a positive duration flag that also accepts days, as in 3d.
type DurationValue struct{ time.Duration }

func (v *DurationValue) Type() string { return "duration" }

func (v *DurationValue) String() string {
	if v.Duration == 0 {
		return ""
	}
	return v.Duration.String()
}

func (v *DurationValue) Set(text string) (err error) {
	if number, isDays := strings.CutSuffix(text, "d"); isDays {
		dayCount, _ := strconv.ParseFloat(number, 64)
		text = strconv.FormatFloat(24*dayCount, 'f', -1, 64) + "h"
	}
	if v.Duration, err = time.ParseDuration(text); err != nil || v.Duration <= 0 {
		return errors.New("expected a positive duration such as 30s, 90m, 12h or 3d")
	}
	return nil
}

// SizeValue is a flag for a size such as 2GiB.
type SizeValue uint64

func (v *SizeValue) Type() string   { return "size" }
func (v *SizeValue) String() string { return strconv.FormatUint(uint64(*v), 10) }

func (v *SizeValue) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	// ParseBytes would read 1,5GiB as 15 GiB.
	if err != nil || byteCount == 0 || strings.Contains(text, ",") {
		return errors.New("expected a positive size such as 500MB or 1.5GiB")
	}
	*v = SizeValue(byteCount)
	return nil
}

// PriorityValue is a flag for a priority's name.
type PriorityValue string

func (v *PriorityValue) Type() string   { return "priority" }
func (v *PriorityValue) String() string { return string(*v) }

func (v *PriorityValue) Set(text string) error {
	*v = PriorityValue(text)
	return new(fleet.Priority).UnmarshalText([]byte(text))
}

func ParsePort(text string) (uint16, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 {
		return 0, NewUsageError("PORT is %q, expected 1 to 65535", text)
	}
	return uint16(port), nil
}

func ParseTargetPort(text string) (target string, port uint16, err error) {
	target, portText, err := net.SplitHostPort(text)
	if err != nil || target == "" {
		return "", 0, NewUsageError("destination is %q, expected TARGET:PORT such as sat-001:80", text)
	}
	port, err = ParsePort(portText)
	return target, port, err
}

func FormatRate(bitsPerSecond uint64) string {
	return humanize.SIWithDigits(float64(bitsPerSecond), 2, "bit/s")
}

func SelectText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// RejectEmptyFlags makes an empty value, as from an unset shell variable, a usage error. To ignore the flag would widen the command.
func RejectEmptyFlags(command *cobra.Command, names ...string) {
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range names {
			if flag := command.Flag(name); flag.Changed && flag.Value.String() == "" {
				return NewUsageError("--%s is empty, expected a value", name)
			}
		}
		return nil
	}
}

func FormatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }
