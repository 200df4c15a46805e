package rawio

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestIPv4AddressIsTheSameAsItsMappedForm(t *testing.T) {
	mapped := Address{3: 80, 18: 0xff, 19: 0xff, 20: 192, 22: 2, 23: 1}
	binary.NativeEndian.PutUint16(mapped[:], unix.AF_INET6)
	for text, expected := range map[string]bool{"192.0.2.1:80": true, "192.0.2.1:81": false, "192.0.2.2:80": false} {
		if mapped.IsSame(encodeAddress(netip.MustParseAddrPort(text))) != expected {
			t.Errorf("IsSame for %s and [::ffff:192.0.2.1]:80 is %t, expected %t", text, !expected, expected)
		}
	}
}
