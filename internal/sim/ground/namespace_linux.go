package ground

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	deviceName        = "ground"
	deviceQueueLength = 20_000
	radioDeviceName   = "radio"
	radioMTU          = 65535
	threadNamespace   = "/proc/thread-self/ns/net"
)

// RunIsolated runs command in new user and network namespaces, where it can call Start.
// It needs no privilege, and command has none on the machine.
func RunIsolated(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Setpgid: true, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	runtime.LockOSThread() // The kernel sends Pdeathsig when the forking thread exits.
	defer runtime.UnlockOSThread()
	return command.Run()
}

// namespace is a network namespace whose default route is a TUN device.
type namespace struct {
	file   *os.File
	device *os.File
}

// runAfterSwitch calls action after switchNamespace on one thread, and then restores the thread's namespace.
func runAfterSwitch(switchNamespace, action func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(threadNamespace)
	if err != nil {
		return err
	}
	defer original.Close()
	if err := switchNamespace(); err != nil {
		return fmt.Errorf("switch the network namespace: %w", err)
	}
	return errors.Join(action(), unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
}

func (n *namespace) runInside(action func() error) error {
	return runAfterSwitch(func() error { return unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET) }, action)
}

func createNamespace(address netip.Addr, isPolled bool) (created *namespace, err error) {
	err = runAfterSwitch(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() error {
		created, err = configureNamespace(address, isPolled)
		return err
	})
	return created, err
}

func configureOwnNamespace(part partIndex, isPolled bool) (*namespace, error) {
	prefix := part.getEngineerRange()
	engineers := &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
	return configureNamespace(part.getAddress(operatorOffset), isPolled, toIPNet(part.getAddress(radioOffset)), engineers)
}

func toIPNet(address netip.Addr) *net.IPNet { return netlink.NewIPNet(address.AsSlice()) }

// configureNamespace sets up the calling thread's namespace. Every address of localRanges becomes local too.
func configureNamespace(address netip.Addr, isPolled bool, localRanges ...*net.IPNet) (*namespace, error) {
	device, err := openDevice(isPolled)
	if err != nil {
		return nil, fmt.Errorf("create a TUN device: %w", err)
	}
	n := &namespace{device: device}
	n.file, err = os.Open(threadNamespace)
	loopback, link := referToLink("lo"), referToLink(deviceName)
	err = errors.Join(err, netlink.LinkSetUp(loopback), netlink.LinkSetMTU(link, mtu), netlink.LinkSetTxQLen(link, deviceQueueLength))
	// A new namespace inherits the machine's setting, under which it may not answer ARP for an address on lo.
	err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/conf/all/arp_ignore", []byte("0"), 0))
	for _, local := range append(localRanges, toIPNet(address)) {
		err = errors.Join(err, netlink.AddrAdd(loopback, &netlink.Addr{IPNet: local}))
	}
	everything := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
	if err := errors.Join(err, addRoute(deviceName, netlink.Route{Dst: everything, Src: address.AsSlice(), Congctl: "cubic"})); err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

func referToLink(name string) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: name}}
}

// addRoute brings up the interface linkName, and adds route through it.
func addRoute(linkName string, route netlink.Route) error {
	link, err := netlink.LinkByName(linkName)
	if err != nil {
		return err
	}
	route.LinkIndex, route.Scope = link.Attrs().Index, netlink.SCOPE_LINK
	if err := errors.Join(netlink.LinkSetUp(link), netlink.RouteAdd(&route)); err != nil {
		return fmt.Errorf("route %s through %s: %w", route.Dst, linkName, err)
	}
	return nil
}

// openDevice returns a device of frames, with the offloads of a network card. If isPolled, it is outside the runtime's network poller.
func openDevice(isPolled bool) (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	number, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	const tcpOffloads, udpOffloads = unix.TUN_F_CSUM | unix.TUN_F_TSO4, unix.TUN_F_USO4 | unix.TUN_F_USO6
	if err := cmp.Or(unix.IoctlIfreq(number, unix.TUNSETIFF, request), unix.IoctlSetInt(number, unix.TUNSETOFFLOAD, tcpOffloads)); err != nil {
		return nil, errors.Join(err, unix.Close(number))
	}
	_ = unix.IoctlSetInt(number, unix.TUNSETOFFLOAD, tcpOffloads|udpOffloads) // Before Linux 6.2, the kernel segments UDP itself.
	// os.NewFile registers only a non-blocking descriptor. The calls fail only for an invalid one.
	_ = unix.SetNonblock(number, !isPolled)
	device := os.NewFile(uintptr(number), deviceName)
	_ = unix.SetNonblock(number, true)
	return device, nil
}

// connectRadio joins a station to radioAddress in own by a veth pair, which the relay does not see.
func connectRadio(own, station *namespace, radioAddress, stationAddress netip.Addr) error {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU = fmt.Sprintf("radio%x", stationAddress.AsSlice()), radioMTU
	pair := netlink.NewVeth(attributes)
	pair.PeerName, pair.PeerNamespace = radioDeviceName, netlink.NsFd(station.file.Fd())
	return errors.Join(
		own.runInside(func() error {
			return errors.Join(netlink.LinkAdd(pair), addRoute(attributes.Name, netlink.Route{Dst: toIPNet(stationAddress), Src: radioAddress.AsSlice()}))
		}),
		station.runInside(func() error {
			return addRoute(radioDeviceName, netlink.Route{Dst: toIPNet(radioAddress), Src: stationAddress.AsSlice()})
		}),
	)
}

func (n *namespace) countUnreadPackets() (count int64, err error) {
	err = n.runInside(func() error {
		link, err := netlink.LinkByName(deviceName)
		if err == nil {
			count = int64(link.Attrs().Statistics.TxDropped)
		}
		return err
	})
	return count, err
}

func (n *namespace) close() {
	n.device.Close()
	n.file.Close()
}
