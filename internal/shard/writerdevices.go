package shard

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file applies revocations to the devices that write to a stream that another device opened.

// SetWriterDevice implements Attachment.
func (h *Handle) SetWriterDevice(device fleet.DeviceID) {
	if device != h.info.Device {
		h.host.config.Loop.Post(func() { h.writerDevice = device })
	}
}

func (v registryView) hasCompromisedDevice(stream *custody.Stream) bool {
	return v.isCompromised(stream.Device) || slices.ContainsFunc(stream.OtherDevices, v.isCompromised)
}

// isWriterRevoked reads a writer of 0 as the stream's own device.
func (v registryView) isWriterRevoked(stream *custody.Stream, writer fleet.DeviceID) bool {
	if writer == 0 {
		return v.isStreamRevoked(stream.Spec.DeviceAddress, stream.Device, stream.Key)
	}
	device := v.getRegistry().GetDevice(writer)
	return device != nil && device.IsRevoked
}
