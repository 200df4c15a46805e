package connect

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// These are SIO_TCP_INFO and TCPSTATE_CLOSED of mstcpip.h.
const (
	ioctlTCPInfo   = windows.IOC_INOUT | windows.IOC_VENDOR | 39
	tcpStateClosed = 0
)

// tcpInfo has the layout of TCP_INFO_v0.
type tcpInfo struct {
	state         uint32
	_             [6]uint32
	bytesInFlight uint32
	_             uint32
	sendWindow    uint32
	_             [6]uint64
}

// readSendQueue can only tell an empty queue: no byte is in flight, and no closed window holds one back.
func readSendQueue(descriptor uintptr) (isOpen bool, unackedBytes int) {
	var version, returnedBytes uint32
	var info tcpInfo
	err := windows.WSAIoctl(windows.Handle(descriptor), ioctlTCPInfo, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
		(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &returnedBytes, nil, 0)
	if info.bytesInFlight > 0 || info.sendWindow == 0 {
		unackedBytes = unknownByteCount
	}
	return err == nil && info.state != tcpStateClosed, unackedBytes
}
