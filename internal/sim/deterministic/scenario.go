package deterministic

import (
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
)

// The destination ports of datagrams. Streams use defaultPort.
const (
	defaultPort uint16 = iota + 1
	shortLifetimePort
	liveOnlyPort
	expeditedPort
)

var portRules = []fleet.PortRule{
	{Port: shortLifetimePort, Lifetime: 8 * time.Second},
	{Port: liveOnlyPort, IsLiveOnly: true},
	{Port: expeditedPort, Priority: fleet.PriorityExpedited},
}

// scenario is what a run fixes before it starts.
type scenario struct {
	seed           *control.Seed
	groundKey      fleet.Key
	spacecraftKeys []fleet.Key
	segmentBytes   uint32
	// demotionDelay is 0 for the default, which exceeds most outages of a run.
	demotionDelay time.Duration
	stagingLead   time.Duration
	// hasEarlierSupervisor is spacecraft.CoreConfig.HasEarlierSupervisor.
	hasEarlierSupervisor bool
	// hasUnstagedStreams makes a third of the streams from the ground opt out of staging.
	hasUnstagedStreams bool
	// hasDependents lets streams from the ground wait for the delivery of earlier ones.
	hasDependents bool
	// hasStockClients keeps every third device from failing over by itself.
	hasStockClients bool
	// accessLoss is the share of messages lost between devices and gateways.
	accessLoss float64
	// losesCounters gives each start of a spacecraft a chance to find its counter lost or unusable.
	losesCounters bool
	// stepsClocks selects the faults of clocksteps.go. initialClockError is that of all wall clocks at the start.
	stepsClocks       bool
	initialClockError time.Duration
	// losesCommits replaces all faults with that of override.go.
	losesCommits bool
	// offProbability is the share of streams whose receiver is switched off at first.
	offProbability float64
	// modemStatusInterval is 0 for the default. Status messages are half of the cost of a long run.
	modemStatusInterval time.Duration

	contacts []fleet.Contact
	truth    channel.Schedule
	// realEnds has each contact's real LOS, and no entry for a pass that fails.
	realEnds map[fleet.ContactID]fleet.Time

	streamCount, datagramBurstCount, faultCount int
	maxUplinkBytes, maxDownlinkBytes            uint64
	// maxShortLifetime bounds the lifetimes that are meant to end during the run.
	maxShortLifetime time.Duration
	// targetsSpacecraft aims every node fault at a spacecraft.
	targetsSpacecraft bool
	// roamsDevices selects roamingFaultKinds, and has payloads open most streams.
	roamsDevices bool
	// delaysBackfill selects backfillFaultKinds.
	delaysBackfill bool
	// hasSaturation adds saturationFaultKinds.
	hasSaturation bool
	// hasLargeDownloads makes every download long enough for its client's gateway to fetch it.
	hasLargeDownloads bool
	// recorderLimitBytes is the setting of every recorder.
	recorderLimitBytes uint64
	// usesAllFaultKinds is false if a run draws a subset, which makes rare combinations likelier.
	usesAllFaultKinds bool
	// gapTimeout extends settleTimeout for a spacecraft whose disk has lost bytes, for which its edge waits.
	gapTimeout time.Duration
	// All traffic must have settled settleTimeout after faultDuration.
	faultDuration, settleTimeout, monitorInterval time.Duration
}

type clusterSize struct {
	gatewayCount, shardCount, stationCount, spacecraftCount int
	customerCount, engineerCount, payloadsPerSpacecraft     int
	queueLimitBytes, downlinkLimitBytes                     uint64
}

func formatName(role fleet.Role, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

func drawSmallScenario(random randomSource, seed uint64) *scenario {
	losesCommits, hasUplinkOnlyPasses := seed >= FirstOverrideSeed && seed < FirstClockSeed, seed >= FirstUplinkOnlySeed && seed < FirstOverrideSeed
	hasDependents := seed >= FirstOrderSeed && seed < FirstRoamingSeed
	size := clusterSize{
		gatewayCount: drawElement(random, 3, 3, 3, 4, 5), shardCount: random.drawInt(1, 2),
		stationCount: random.drawInt(1, 3), spacecraftCount: random.drawInt(1, 2),
		customerCount: 2, engineerCount: 3, payloadsPerSpacecraft: 2,
		queueLimitBytes: drawElement[uint64](random, 0, 0, 256<<10, 1<<20), downlinkLimitBytes: drawElement[uint64](random, 0, 0, 1<<20),
	}
	if losesCommits {
		size.gatewayCount = 3
	}
	s := &scenario{
		losesCommits: losesCommits,
		segmentBytes: drawElement[uint32](random, 64<<10, 256<<10, 1<<20), modemStatusInterval: drawElement(random, 0, 100*time.Millisecond),
		streamCount: random.drawInt(5, 50), datagramBurstCount: random.drawInt(0, 20), faultCount: drawElement(random, 0, 4, 8, 12, 16, 24, 40),
		maxUplinkBytes: 512 << 10, maxDownlinkBytes: 2 << 20, maxShortLifetime: 40 * time.Second,
		faultDuration: time.Duration(random.drawInt(30, 80)) * time.Second, monitorInterval: time.Second,
	}
	// One last pass has several times the volume of the whole workload, so it is usable for every byte.
	// It also lasts for gapTimeout.
	const lastGap, lastPassDuration = 10 * time.Second, 100 * time.Second
	s.settleTimeout, s.gapTimeout = lastGap+lastPassDuration, timeouts.NewTiming().GapTimeout
	for spacecraft := range size.spacecraftCount {
		for station := range size.stationCount {
			for start := random.drawDuration(0, 20*time.Second); start < s.faultDuration-2*time.Second; {
				end := min(start+random.drawDuration(2*time.Second, 25*time.Second), s.faultDuration)
				contact := s.addContact(station, spacecraft, start, end)
				if (hasUplinkOnlyPasses || hasDependents) && random.drawBool(0.5) {
					contact.Rates[0].DownlinkBPS = 0
				}
				s.addUnreliablePass(random, contact, 0.2)
				start = end + random.drawDuration(3*time.Second, 30*time.Second)
			}
		}
		s.addExactPass(s.addContact(random.IntN(size.stationCount), spacecraft, s.faultDuration+lastGap, s.faultDuration+s.settleTimeout+s.gapTimeout))
	}
	s.prepareSeed(random, size)
	s.demotionDelay = []time.Duration{0, time.Second, 3 * time.Second}[s.datagramBurstCount%3]
	s.stagingLead = []time.Duration{0, 5 * time.Second, 30 * time.Second, linkdriver.DefaultStagingLead, linkdriver.DefaultStagingLead}[s.streamCount%5]
	s.hasUnstagedStreams, s.hasStockClients, s.accessLoss = s.datagramBurstCount%4 == 1, s.streamCount%2 == 1, []float64{0, 0.01}[s.datagramBurstCount%2]
	if s.hasDependents = hasDependents; hasDependents {
		s.hasUnstagedStreams, s.streamCount, s.maxUplinkBytes, s.maxDownlinkBytes = true, 3*s.streamCount, 64<<10, 32<<10
		s.segmentBytes = max(s.segmentBytes, 256<<10) // The history of so many streams would fill a smaller one.
	}
	return s
}

// addContact plans a pass at the default rates. The result is valid until the next call.
func (s *scenario) addContact(station, spacecraft int, start, end time.Duration) *fleet.Contact {
	contact := fleet.Contact{
		ID:      fleet.ContactID(fmt.Sprintf("c%d", len(s.contacts))),
		Station: formatName(fleet.RoleStation, station), Spacecraft: formatName(fleet.RoleSpacecraft, spacecraft),
		Start: startTime.Add(start.Truncate(time.Millisecond)), End: startTime.Add(end.Truncate(time.Millisecond)),
	}
	contact.Rates = []fleet.RatePeriod{{Start: contact.Start, UplinkBPS: fleet.DefaultUplinkBPS, DownlinkBPS: fleet.DefaultDownlinkBPS}}
	s.contacts = append(s.contacts, contact)
	return &s.contacts[len(s.contacts)-1]
}

func buildWindow(contact *fleet.Contact, start, end fleet.Time) channel.Window {
	return channel.Window{Station: contact.Station, Spacecraft: contact.Spacecraft, Start: start, End: end}
}

// addExactPass makes a pass happen as contact describes it.
func (s *scenario) addExactPass(contact *fleet.Contact) {
	if s.realEnds == nil {
		s.realEnds, s.truth.Version = map[fleet.ContactID]fleet.Time{}, channel.ScheduleVersion
	}
	s.realEnds[contact.ID] = contact.End
	for _, rate := range contact.Rates {
		if start := max(rate.Start, contact.Start); start < contact.End {
			row := channel.Contact{Window: buildWindow(contact, start, contact.End), UplinkBPS: rate.UplinkBPS, DownlinkBPS: rate.DownlinkBPS}
			s.truth.Contacts = append(s.truth.Contacts, row)
		}
	}
}

func drawRates(random randomSource, start fleet.Time) fleet.RatePeriod {
	rates := fleet.RatePeriod{Start: start, UplinkBPS: drawLogUniform[uint64](random, 2400, 8e6), DownlinkBPS: drawLogUniform[uint64](random, 9600, 200e6)}
	if random.drawBool(0.3) {
		rates.UplinkBPS = 0
	}
	return rates
}

// addUnreliablePass gives a pass each kind of irregularity with the given probability.
func (s *scenario) addUnreliablePass(random randomSource, planned *fleet.Contact, probability float64) {
	third := (planned.End.Sub(planned.Start) / 3).Truncate(time.Millisecond)
	if random.drawBool(probability) {
		planned.Rates[0] = drawRates(random, planned.Start)
	}
	if random.drawBool(probability) {
		planned.Rates = append(planned.Rates, drawRates(random, planned.Start.Add(2*third)))
	}
	actual := *planned
	if random.drawBool(probability / 3) {
		return
	}
	if random.drawBool(probability) {
		actual.Start = actual.Start.Add(random.drawDuration(0, third))
	}
	if random.drawBool(probability) {
		actual.End = actual.End.Add(-random.drawDuration(0, third))
	}
	if random.drawBool(probability / 2) {
		actual.Rates = []fleet.RatePeriod{drawRates(random, actual.Start)}
	}
	s.addExactPass(&actual)
	s.truth.Conditions = append(s.truth.Conditions, channel.Condition{
		Window:  buildWindow(planned, actual.Start, actual.End),
		DelayMS: float64(drawLogUniform[int64](random, 2, 300)), Loss: drawElement(random, 0, 0, 0.01, 0.05, 0.3), BurstFrames: drawElement(random, 1.0, 8),
	})
	if random.drawBool(probability) {
		fadeStart := actual.Start.Add(random.drawDuration(0, third))
		fade := buildWindow(planned, fadeStart, fadeStart.Add(random.drawDuration(time.Millisecond, third)))
		s.truth.Conditions = append(s.truth.Conditions, channel.Condition{Window: fade, Loss: 1})
	}
}

// prepareSeed builds the registry. Record IDs are indexes plus 1, and engineers rotate over the customers.
func (s *scenario) prepareSeed(random randomSource, size clusterSize) {
	var records fleet.Records
	var gatewayNames []string
	for index := range size.gatewayCount {
		name := formatName(fleet.RoleGateway, index)
		gatewayNames = append(gatewayNames, name)
		records.Gateways = append(records.Gateways, fleet.Gateway{Name: name, NodeAddress: name + ":1", APIAddress: name + ":2", WireGuardAddress: name + ":3"})
	}
	records.Groups = control.BuildPlacement(gatewayNames, size.shardCount)
	for index := range size.stationCount {
		records.Stations = append(records.Stations, fleet.Station{Name: formatName(fleet.RoleStation, index)})
	}
	for index := range size.customerCount {
		records.Customers = append(records.Customers, fleet.Customer{Name: formatName("customer", index), PortRules: portRules})
	}
	for index := range size.engineerCount {
		records.Engineers = append(records.Engineers, fleet.Engineer{Name: formatName("engineer", index), Customer: fleet.CustomerID(index%size.customerCount + 1)})
		records.Devices = append(records.Devices, fleet.Device{Name: formatName("device", index), Engineer: fleet.EngineerID(index + 1), PublicKey: random.drawKey()})
	}
	s.groundKey = random.drawKey()
	for index := range size.spacecraftCount {
		s.spacecraftKeys = append(s.spacecraftKeys, random.drawKey())
		records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{
			Name: formatName(fleet.RoleSpacecraft, index), LinkPublicKey: pki.DerivePublicKey(s.spacecraftKeys[index]),
			QueueLimitBytes: size.queueLimitBytes, DownlinkLimitBytes: size.downlinkLimitBytes,
		})
		for range size.payloadsPerSpacecraft {
			payloadIndex := len(records.Payloads)
			records.Payloads = append(records.Payloads, fleet.Payload{
				Name: formatName("payload", payloadIndex), Spacecraft: fleet.SpacecraftID(index + 1), Customer: fleet.CustomerID(payloadIndex%size.customerCount + 1),
			})
		}
	}
	var err error
	if s.seed, err = control.PrepareSeed(control.Bootstrap{Records: records, Contacts: s.contacts}); err != nil {
		panic(fmt.Sprintf("invalid scenario: %v", err))
	}
}
