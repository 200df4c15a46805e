package tunnel

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.zx2c4.com/wireguard/tun"
)

const (
	// tunHeadroom precedes each packet, for the platform's own header.
	tunHeadroom = 16
	// tunWriteBatch is small because each buffer has room for 64 KiB of coalesced segments.
	tunWriteBatch     = 32
	tunReopenInterval = 250 * time.Millisecond
)

// TUN is a Device on a kernel TUN interface.
type TUN struct {
	*port
	name string
	// isExternal says that someone else creates the interface, and so creates it again.
	isExternal bool
	workers    sync.WaitGroup
	routesLost chan struct{}

	mutex  sync.Mutex
	device tun.Device
	// address and routes are the arguments of Configure.
	address netip.Addr
	routes  []netip.Prefix
}

// OpenTUN attaches to the TUN interface with the given name, creating it if
// needed, and sets its MTU. That needs CAP_NET_ADMIN. A persistent interface
// keeps its addresses and routes when the process ends. One that is deleted is opened again.
func OpenTUN(name string) (*TUN, error) {
	_, lookupErr := net.InterfaceByName(name)
	t := &TUN{port: newPort(), name: name, isExternal: lookupErr == nil, routesLost: make(chan struct{}, 1)}
	if err := t.createDevice(); err != nil {
		return nil, err
	}
	t.workers.Go(t.readPackets)
	t.workers.Go(t.writePackets)
	return t, nil
}

func (t *TUN) createDevice() error {
	device, err := tun.CreateTUN(t.name, MTU)
	if err != nil {
		return fmt.Errorf("open TUN interface %q: %w", t.name, err)
	}
	t.device = device
	go func() {
		for range device.Events() { // wireguard-go reports a short down state only as EventMTUUpdate.
			if t.hasLostRoutes() {
				select {
				case t.routesLost <- struct{}{}:
				default:
				}
			}
		}
	}()
	return nil
}

// hasLostRoutes is false after a deletion of the interface, and after the event that precedes Configure.
func (t *TUN) hasLostRoutes() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.routes) > 0 && isUnrouted(t.name)
}

// GetRouteLoss returns a channel that gets a value when the interface is set down, which deletes the routes of Configure.
// They are not added again, because an administrator may have moved them meanwhile.
func (t *TUN) GetRouteLoss() <-chan struct{} { return t.routesLost }

// Configure gives the interface an address, brings it up, and routes the given networks through it. It works only on Linux.
func (t *TUN) Configure(address netip.Addr, routes []netip.Prefix) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.address, t.routes = address, routes
	return configureTUN(t.device, address, routes)
}

func (t *TUN) getDevice() tun.Device {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.device
}

// waitForDevice replaces an unreadable device. It reports false if t is closed first.
func (t *TUN) waitForDevice(err error) bool {
	for loggedText := ""; err != nil; err = t.replaceDevice() {
		select {
		case <-t.closed:
			return false
		case <-time.After(tunReopenInterval):
		}
		if err.Error() != loggedText {
			loggedText = err.Error()
			slog.Error("TUN interface is not readable; trying to open it again", "name", t.name, "error", err)
		}
	}
	slog.Info("opened the TUN interface again", "name", t.name)
	return true
}

func (t *TUN) replaceDevice() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case <-t.closed:
		return net.ErrClosed
	default:
	}
	_ = t.device.Close() // It has failed already.
	if _, err := net.InterfaceByName(t.name); err != nil && t.isExternal {
		return err
	}
	if err := t.createDevice(); err != nil || !t.address.IsValid() {
		return err
	}
	return configureTUN(t.device, t.address, t.routes)
}

// GetMTU implements Device.
func (t *TUN) GetMTU() int { return MTU }

// Close implements Device.
func (t *TUN) Close() error {
	t.closePort()
	err := t.getDevice().Close()
	t.workers.Wait()
	return err
}

func (t *TUN) readPackets() {
	count := t.device.BatchSize()
	// The buffers fit any packet, because an administrator can raise the interface's MTU.
	buffers, packets, sizes := allocateTUNBuffers(count), make([][]byte, count), make([]int, count)
	for {
		count, err := t.getDevice().Read(buffers, sizes, tunHeadroom)
		for index := range count {
			packets[index] = buffers[index][tunHeadroom : tunHeadroom+sizes[index]]
		}
		t.deliverPackets(packets[:count])
		if errors.Is(err, tun.ErrTooManySegments) {
			t.dropCount.Add(1)
		} else if err != nil && !t.waitForDevice(err) {
			return
		}
	}
}

func (t *TUN) writePackets() {
	buffers := allocateTUNBuffers(tunWriteBatch)
	t.drainQueue(tunWriteBatch, func(packets [][]byte) error {
		for index, packet := range packets {
			packets[index] = append(buffers[index][:tunHeadroom], packet...)
		}
		_, err := t.getDevice().Write(packets, tunHeadroom)
		return err
	})
}

func allocateTUNBuffers(count int) [][]byte {
	buffers := make([][]byte, count)
	for index := range buffers {
		buffers[index] = make([]byte, 1<<16-1)
	}
	return buffers
}
