package job

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/wire/wiretest"
)

func TestGoldenEncodings(t *testing.T) {
	wiretest.RequireGoldenEncoding(t, "transfer", &Transfer{})
	wiretest.RequireGoldenEncoding(t, "job", &jobRecord{})
	wiretest.RequireGoldenEncoding(t, "listing", &listing{})
	wiretest.RequireGoldenEncoding(t, "version", &installedVersion{})
}
