package handover

import (
	"net/netip"
	"slices"
	"testing"
)

func TestSuccessorsAreEvenAndIndependentOfOtherCandidates(t *testing.T) {
	const deviceCount = 5000
	names, counts := []string{"gateway-1", "gateway-2", "gateway-3", "gateway-4", "gateway-5", "gateway-6"}, map[string]int{}
	for index, address := 0, netip.MustParseAddr("10.128.0.2"); index < deviceCount; index, address = index+1, address.Next() {
		successor := SelectSuccessor(address, names[0], names)
		counts[successor]++
		fewer := slices.DeleteFunc(slices.Clone(names[1:]), func(name string) bool { return name != successor && name == names[1+index%5] })
		if slices.Reverse(fewer); SelectSuccessor(address, names[0], fewer) != successor {
			t.Fatalf("%s has another successor than %s among %v", address, successor, fewer)
		}
	}
	for _, name := range names[1:] {
		if counts[name] < deviceCount/5*9/10 {
			t.Errorf("the successors are %v, expected equal counts", counts)
		}
	}
}
