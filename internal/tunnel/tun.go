package tunnel

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"golang.zx2c4.com/wireguard/tun"
)

const (
	// tunHeadroom precedes each packet, for the platform's own header.
	tunHeadroom = 16
	// tunWriteBatch is small because each buffer has room for 64 KiB of coalesced segments.
	tunWriteBatch = 32
)

// TUN is a Device on a kernel TUN interface.
type TUN struct {
	*port
	device  tun.Device
	workers sync.WaitGroup
}

// OpenTUN attaches to the TUN interface with the given name, creating it if
// needed, and sets its MTU. That needs CAP_NET_ADMIN. A persistent interface
// keeps its addresses and routes when the process ends.
func OpenTUN(name string) (*TUN, error) {
	device, err := tun.CreateTUN(name, MTU)
	if err != nil {
		return nil, fmt.Errorf("open TUN interface %q: %w", name, err)
	}
	t := &TUN{port: newPort(), device: device}
	t.workers.Go(t.readPackets)
	t.workers.Go(t.writePackets)
	go func() {
		for event := range device.Events() {
			slog.Debug("TUN interface changed", "name", name, "event", event)
		}
	}()
	return t, nil
}

// GetMTU implements Device.
func (t *TUN) GetMTU() int { return MTU }

// Close implements Device.
func (t *TUN) Close() error {
	t.closePort()
	err := t.device.Close()
	t.workers.Wait()
	return err
}

func (t *TUN) readPackets() {
	count := t.device.BatchSize()
	// The buffers fit any packet, because an administrator can raise the interface's MTU.
	buffers, packets, sizes := allocateTUNBuffers(count), make([][]byte, count), make([]int, count)
	for {
		count, err := t.device.Read(buffers, sizes, tunHeadroom)
		for index := range count {
			packets[index] = buffers[index][tunHeadroom : tunHeadroom+sizes[index]]
		}
		t.deliverPackets(packets[:count])
		if errors.Is(err, tun.ErrTooManySegments) {
			t.dropCount.Add(1)
		} else if err != nil {
			select {
			case <-t.closed:
			default:
				slog.Error("TUN interface is no longer readable", "error", err)
			}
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
		_, err := t.device.Write(packets, tunHeadroom)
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
