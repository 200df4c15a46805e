package dashboard_test

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRecorderIsShownWithWhatItHolds(t *testing.T) {
	cluster := startCluster(t)
	cluster.AddRecorder("pass-1", time.Now())
	tab := startBrowser(t, startLocalServer(t, cluster.NewClient(apitest.Operator)))
	tab.waitForPanelText("Queues", "at site-2, handed over in 1")
	tab.clickElement(`nav a[href="#/health"]`)
	tab.waitForPanelText("Recorders", "site-2")
	tab.waitForPanelText("Problems", "recorder_full")
}
