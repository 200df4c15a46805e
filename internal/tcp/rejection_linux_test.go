package tcp

import (
	"errors"
	"testing"
)

func TestLinuxFirewallRefusesADialWithICMP(t *testing.T) {
	for _, code := range []string{"port-unreachable", "host-prohibited", "admin-prohibited"} {
		t.Run(code, func(t *testing.T) {
			t.Parallel()
			f := newKernelFixture(t, Config{}, nil)
			f.runShell(`nft 'table ip firewall { chain input { type filter hook input priority 0; reject with icmp type ` + code + `; }; }'`)
			conn, err := f.stack.Dial(f.stack.NewDialRecord(Flow{localAddress, peerAddress}), 0)
			requireNoError(t, err)
			if _, err := conn.WaitForHandshake(newTestContext(t)); !errors.Is(err, ErrRefused) {
				t.Fatalf("WaitForHandshake returned error %v, expected ErrRefused", err)
			}
		})
	}
}
