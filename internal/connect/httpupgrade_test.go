package connect

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
)

func TestUpgradeRequestForwardsNoBytesAfterAPersistentResponse(t *testing.T) {
	const first, next = "PUT http://sat-001/ HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: h2c\r\nContent-Length: 4\r\n\r\nbody", "PUT http://sat-002/ HTTP/1.1\r\n\r\n"
	for isPersistent, expectedSuffix := range map[bool]string{true: "body", false: "body" + next} {
		var response responseReader
		var output strings.Builder
		response.isPersistent.Store(isPersistent)
		input := bufio.NewReader(strings.NewReader(first + next))
		if err := forwardRequest(&output, requireValue(http.ReadRequest(input)), input, &response); err != nil || !strings.HasSuffix(output.String(), expectedSuffix) {
			t.Errorf("isPersistent %t gave %q and %v, expected the suffix %q", isPersistent, output.String(), err, expectedSuffix)
		}
	}
}
