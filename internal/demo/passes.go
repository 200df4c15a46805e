package demo

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
)

const (
	passDelay = 3 * time.Second
	// minStagedBytes keeps the first station transmitting until the second one's AOS.
	minStagedBytes = 1_750_000
)

func (d *demo) schedulePass(station string) error {
	start := time.Now().Add(passDelay)
	contact := api.Contact{Station: station, Spacecraft: spacecraftName, Start: start, End: start.Add(timeout), UplinkBPS: uplinkBPS, DownlinkBPS: downlinkBPS}
	if err := d.cluster.AddContacts(d.ctx, contact); err != nil {
		return fmt.Errorf("schedule the pass over %s: %w", station, err)
	}
	d.contacts = append(d.contacts, contact)
	d.printStep("Planned a pass over %s: %d Mbit/s up, %d Mbit/s down, %g %% loss", station, uplinkBPS/1_000_000, downlinkBPS/1_000_000, 100*radioLoss)
	return nil
}

// waitForSpool polls the upload, which only the first station can hold, until condition is true.
func (d *demo) waitForSpool(description string, condition func(api.Stream, api.Spool) bool) (spool api.Spool, err error) {
	err = d.waitUntil(description, func() (bool, error) {
		d.printRouteChange()
		stream, err := d.cluster.GetOperatorClient().GetStream(d.ctx, d.streamID)
		if len(stream.Spools) > 0 {
			spool = stream.Spools[0]
		}
		return condition(stream, spool), err
	})
	return spool, err
}

func (d *demo) startFirstPass() error {
	if err := d.schedulePass(firstStation); err != nil {
		return err
	}
	spool, err := d.waitForSpool("the pass has begun and the upload is staged", func(stream api.Stream, spool api.Spool) bool {
		// Staging can finish before AOS, and a station that is cut off by then announces no route.
		hasRoute := len(d.result.Stations) > 0
		// A delivery shows that the spacecraft has the time, without which it takes no staged byte.
		return hasRoute && stream.DeliveredBytes > 0 && (spool.StagedBytes >= minStagedBytes || stream.DeliveredBytes > fileBytes/4)
	})
	if err == nil {
		d.printStep("%s holds the next %s, sealed, ahead of its radio", firstStation, humanize.Bytes(spool.StagedBytes))
	}
	return err
}

func (d *demo) cutBackhaul() error {
	if err := d.setBackhaul(fullPartition); err != nil {
		return err
	}
	d.printStep("Cut the backhaul of %s", firstStation)
	if _, err := d.waitForSpool("the gateways have lost the station", func(_ api.Stream, spool api.Spool) bool { return spool.IsCutOff }); err != nil {
		return err
	}
	return d.schedulePass(secondStation)
}

func (d *demo) verifyPassReport() error {
	list, err := d.cluster.GetOperatorClient().ListPassReports(d.ctx, client.ReportFilter{}, 2)
	if err != nil {
		return err
	}
	if len(list.Reports) == 0 || len(list.Reports[0].AutonomousPeriods) == 0 {
		return fmt.Errorf("the pass reports are %+v, expected that %s transmitted without its backhaul", list.Reports, firstStation)
	}
	for _, period := range list.Reports[0].AutonomousPeriods {
		d.result.AutonomousSeconds += period.End.Sub(period.Start).Seconds()
	}
	d.printStep("%s confirms that %s kept transmitting without its backhaul, and delivered %s in all", spacecraftName, firstStation, humanize.Bytes(list.Reports[0].UplinkBytes))
	return nil
}
