package runner

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	firstPort    = 1024
	maxPortCount = math.MaxUint16 + 1 - firstPort
	maxRuleCount = fleet.DefaultInboxPort - firstPort
)

// row is one row of traffic, and what the runner must know of it in order to end the drain.
type row struct {
	workload.Traffic
	number              int
	source, destination netip.AddrPort

	acknowledgements              atomic.Pointer[acknowledgementTracker]
	acknowledgedBytes             atomic.Int64
	deliveredBytes, receivedBytes atomic.Int64
	isClientDone                  atomic.Bool
	needsOutcome, hasOutcome      atomic.Bool
	// settled is closed by markSettled, when the row's datagram has arrived or caused an ICMP error, or its file is in the bucket.
	settled     chan struct{}
	markSettled func()
}

// getNumber returns 0 for a nil row, which stands for an observation that matches none.
func (r *row) getNumber() int {
	if r == nil {
		return 0
	}
	return r.number
}

func (r *row) getUplinkBytes() int64 { return history.GetUplinkBytes(&r.Traffic) }

func (r *row) getReplyBytes() int64 {
	if r.Kind == workload.KindPull || r.Kind == workload.KindFile {
		return r.Bytes
	}
	return 0
}

func (r *row) describeRequest() transfer {
	return transfer{row: r, direction: history.Uplink, totalBytes: r.getUplinkBytes()}
}

func (r *row) describeReply() transfer {
	return transfer{row: r, direction: history.Downlink, totalBytes: r.getReplyBytes()}
}

func (r *row) getPayloadName() string { return deploy.FormatPayloadName(r.Customer, r.Spacecraft) }

func (r *row) isDatagram() bool { return r.Kind == workload.KindDatagram }

func (r *row) isPending() bool {
	return !r.isDatagram() && (!r.isClientDone.Load() || r.needsOutcome.Load() && !r.hasOutcome.Load())
}

// rowTable holds the rows of a workload.
type rowTable struct {
	byStart                     []*row
	pullCount                   int
	hasFiles, hasExpeditedFiles bool
	byPayload                   map[string][]*row
	bySource                    atomic.Pointer[map[netip.AddrPort]*row]
}

// newRowTable gives each row a source port of its own, and a destination port
// that stands for its priority and lifetime. It adds the rules for those ports to customers.
func newRowTable(traffic []workload.Traffic, customers []fleet.Customer) (*rowTable, error) {
	table := &rowTable{byPayload: map[string][]*row{}}
	table.bySource.Store(&map[netip.AddrPort]*row{})
	rowCounts, rules := map[string]int{}, map[string][]fleet.PortRule{}
	for index, entry := range traffic {
		rule := fleet.PortRule{Lifetime: workload.ToDuration(entry.Lifetime)}
		if err := rule.Priority.UnmarshalText([]byte(entry.Priority)); err != nil {
			return nil, fmt.Errorf("traffic row %d: %w", index+1, err)
		}
		var port uint16
		if rules[entry.Customer], port = selectPort(rules[entry.Customer], rule, entry.Kind == workload.KindFile); port == 0 || rowCounts[entry.Engineer] >= maxPortCount {
			return nil, fmt.Errorf("traffic row %d has no free port: the limit is %d rows for each engineer, and %d port rules for each customer", index+1, maxPortCount, maxRuleCount)
		}
		added := &row{
			Traffic: entry, number: index + 1, settled: make(chan struct{}),
			source:      netip.AddrPortFrom(netip.Addr{}, uint16(firstPort+rowCounts[entry.Engineer])),
			destination: netip.AddrPortFrom(netip.Addr{}, port),
		}
		added.markSettled = sync.OnceFunc(func() { close(added.settled) })
		if rowCounts[entry.Engineer]++; entry.Kind == workload.KindPull {
			table.pullCount++
		}
		table.hasFiles = table.hasFiles || entry.Kind == workload.KindFile
		table.hasExpeditedFiles = table.hasExpeditedFiles || entry.Kind == workload.KindFile && entry.Priority == history.PriorityExpedited
		table.byStart = append(table.byStart, added)
		table.byPayload[added.getPayloadName()] = append(table.byPayload[added.getPayloadName()], added)
	}
	for index := range customers {
		customers[index].PortRules = rules[customers[index].Name]
	}
	slices.SortStableFunc(table.byStart, func(a, b *row) int { return cmp.Compare(a.Start, b.Start) })
	return table, nil
}

// selectPort returns the port with the priority and lifetime of expected, or 0 if none is free, and rules with any that it needs.
// Files use the agent's ports. Those share one lifetime, which is that of the customer's first file.
func selectPort(rules []fleet.PortRule, expected fleet.PortRule, isFile bool) ([]fleet.PortRule, uint16) {
	isAgentPort := func(rule fleet.PortRule) bool { return rule.Port >= fleet.DefaultInboxPort }
	if isFile && !slices.ContainsFunc(rules, isAgentPort) {
		for _, priority := range []fleet.Priority{fleet.PriorityNormal, fleet.PriorityExpedited, fleet.PriorityBulk} {
			rules = append(rules, fleet.PortRule{Port: fleet.InboxPort{Priority: priority}.Encode(), Priority: priority, Lifetime: expected.Lifetime})
		}
	}
	for _, mustBeAgentPort := range []bool{isFile, false} {
		for _, rule := range rules {
			if rule.Priority == expected.Priority && rule.Lifetime == expected.Lifetime && isAgentPort(rule) == mustBeAgentPort {
				return rules, rule.Port
			}
		}
	}
	if len(rules) >= maxRuleCount {
		return rules, 0
	}
	expected.Port = uint16(firstPort + len(rules))
	return append(rules, expected), expected.Port
}

// resolveAddresses adds to the rows' ports the addresses that the cluster allocated.
func (t *rowTable) resolveAddresses(registry *fleet.Registry) {
	deviceAddresses, bySource := map[string]netip.Addr{}, map[netip.AddrPort]*row{}
	for _, device := range registry.Devices {
		deviceAddresses[registry.GetEngineer(device.Engineer).Name] = device.Address
	}
	for _, row := range t.byStart {
		row.source = netip.AddrPortFrom(deviceAddresses[row.Engineer], row.source.Port())
		row.destination = netip.AddrPortFrom(registry.GetPayloadByName(row.getPayloadName()).Address, row.destination.Port())
		bySource[row.source] = row
	}
	t.bySource.Store(&bySource)
}

// findRow returns the row whose client has the address source, or nil.
func (t *rowTable) findRow(source netip.AddrPort) *row { return (*t.bySource.Load())[source] }
