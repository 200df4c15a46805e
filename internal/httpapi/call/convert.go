package call

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// ConvertAll never returns nil, so that an empty list is [] in JSON.
func ConvertAll[Input, Output any](values []Input, convert func(Input) Output) []Output {
	return ConvertSelected(values, func(Input) bool { return true }, convert)
}

func ConvertSelected[Input, Output any](values []Input, isSelected func(Input) bool, convert func(Input) Output) []Output {
	converted := []Output{}
	for _, value := range values {
		if isSelected(value) {
			converted = append(converted, convert(value))
		}
	}
	return converted
}

// The names of removed records come from their tombstones, so that events never change.

func (r *Request) GetSpacecraftName(id fleet.SpacecraftID) string {
	if spacecraft := r.Registry.GetSpacecraft(id); spacecraft != nil {
		return spacecraft.Name
	}
	return r.getRemovedName(fleet.TombstoneKey{Spacecraft: id})
}

func (r *Request) getRemovedName(key fleet.TombstoneKey) string {
	removed := r.Registry.GetTombstone(key)
	if removed.Key != key {
		r.hasUnknownID = true
	}
	return removed.Name
}

func (r *Request) GetCustomerName(id fleet.CustomerID) string {
	if id == fleet.OperatorCustomer {
		return fleet.OperatorCustomerName
	} else if customer := r.Registry.GetCustomer(id); customer != nil {
		return customer.Name
	}
	name := r.getRemovedName(fleet.TombstoneKey{Customer: id})
	if name != "" && r.isCustomerNameReused(id, name) { // Webhooks select events by this name.
		return fmt.Sprintf("%s (removed customer %d)", name, id)
	}
	return name
}

// isCustomerNameReused reports whether another customer has had name since the removal of id.
func (r *Request) isCustomerNameReused(id fleet.CustomerID, name string) bool {
	if r.Registry.GetCustomerByName(name) != nil {
		return true
	}
	for _, tombstone := range slices.Backward(r.Registry.Tombstones) {
		if tombstone.Key.Customer != 0 && tombstone.Name == name {
			return tombstone.Key.Customer != id
		}
	}
	return false
}

func (r *Request) GetEngineerName(id fleet.EngineerID) string {
	if account := r.Registry.GetEngineer(id); account != nil {
		return account.Name
	}
	return r.getRemovedName(fleet.TombstoneKey{Engineer: id})
}

// getRecordedPayloadName also covers a removed payload, whose address a later spacecraft may have.
func (r *Request) getRecordedPayloadName(spacecraft fleet.SpacecraftID, address netip.Addr) string {
	removed := r.Registry.GetTombstone(fleet.TombstoneKey{Spacecraft: spacecraft, PayloadAddress: address})
	if removed.Customer != 0 && r.CanSeeCustomer(removed.Customer) {
		return removed.Name
	}
	if address.IsValid() && removed.Customer == 0 && r.Registry.GetPayloadByAddress(address) == nil {
		r.hasUnknownID = true
	}
	return r.GetPayloadName(address)
}

func (r *Request) GetPayloadName(address netip.Addr) string {
	if payload := r.Registry.GetPayloadByAddress(address); payload != nil && r.CanSeeCustomer(payload.Customer) {
		return payload.Name
	}
	return address.String()
}

// splitReason gives a delivery no reason, because programs take one for a failure.
func splitReason(reason string) (remainder string, isFINUnconfirmed bool) {
	if reason == custody.ReasonFINUnconfirmed {
		return "", true
	}
	return reason, false
}

func (r *Request) ConvertStream(info custody.StreamInfo) api.Stream {
	address := info.Spec.PayloadAddress
	stream := api.Stream{
		ID: info.ID.String(), State: api.State(info.State),
		Spacecraft: r.GetSpacecraftName(info.ID.Spacecraft),
		Payload:    r.getRecordedPayloadName(info.ID.Spacecraft, address.Addr()), PayloadAddress: address.Addr(), Port: address.Port(),
		Customer: r.GetCustomerName(info.Spec.Customer), Engineer: r.GetEngineerName(info.Engineer),
		Label: info.Label, Priority: info.Spec.Priority.String(), IsFromPayload: info.ID.IsFromSpace(), IsDetached: info.IsDetached,
		SavedBytes: info.SavedBytes, DeliveredBytes: info.DeliveredBytes, InDoubtBytes: info.InDoubtBytes,
		IsComplete: info.End == custody.EndFIN, IsAbandoned: info.IsAbandoned, IsUnstaged: info.Spec.IsUnstaged,
		ReplySavedBytes: info.ReplySavedBytes, ReplyDeliveredBytes: info.ReplyDeliveredBytes,
		IsReplyPaused: info.IsReplyPaused, IsNearStreamLimit: info.IsNearStreamLimit, DevicePort: info.Spec.DeviceAddress.Port(),
		IsReplyComplete: info.ReplyEnd == custody.EndFIN, Spools: ConvertAll(info.Spools, ConvertSpool),
		OpenedAt: r.ConvertTime(info.OpenedAt), EndedAt: r.ConvertTime(info.EndedAt), Deadline: r.ConvertTime(info.Deadline),
	}
	if stream.Reason, stream.IsFINUnconfirmed = splitReason(info.Reason); info.Dependency != 0 {
		stream.After = fleet.StreamID{Spacecraft: info.ID.Spacecraft, Number: info.Dependency}.String()
	}
	if info.IsHashed && r.mayReadStream(&info) { // The CRC of a short command reveals its content.
		stream.ContentHash = new(api.ContentHash(info.ContentHash))
	}
	if info.State == custody.StateDelivered {
		stream.EstimatedDelivery = &stream.EndedAt
	} else if info.EstimatedDelivery != 0 {
		stream.EstimatedDelivery = new(r.ConvertTime(info.EstimatedDelivery))
	}
	return stream
}

func (r *Request) ConvertEvent(event custody.Event) api.Event {
	utcOffset := r.Registry.FindUTCOffset(event.Time) // A later correction changes no event.
	convertTime := func(clusterTime fleet.Time) time.Time { return clusterTime.AddUnlessZero(utcOffset).ToTime() }
	if event.Kind == custody.EventRestored {
		return api.Event{ID: buildEventID(&event), Time: convertTime(event.Time), Kind: string(event.Kind), Reason: event.Reason, Count: event.Count}
	}
	address := event.PayloadAddress
	converted := api.Event{
		ID: buildEventID(&event), Time: convertTime(event.Time), Kind: string(event.Kind),
		Spacecraft: r.GetSpacecraftName(event.Stream.Spacecraft),
		Payload:    r.getRecordedPayloadName(event.Stream.Spacecraft, address.Addr()), PayloadAddress: address.Addr(), Port: address.Port(),
		DeviceAddress: event.DeviceAddress, IsDatagram: event.IsDatagram,
		Customer: r.GetCustomerName(event.Customer), Engineer: r.GetEngineerName(event.Engineer),
		SavedBytes: event.SavedBytes, DeliveredBytes: event.DeliveredBytes, InDoubtBytes: event.InDoubtBytes,
		RetryAt: convertTime(event.RetryAt), EstimatedDelivery: convertTime(event.EstimatedDelivery), Count: event.Count,
		JobID: event.JobID, Path: event.Path, LagSeconds: event.Lag.Seconds(), AgeSeconds: event.Age.Seconds(),
	}
	if !address.IsValid() && event.Reason == shard.ReasonForbidden { // Its spacecraft only stores the denial.
		converted.Spacecraft, converted.Payload = "", ""
	}
	if converted.Reason, converted.IsFINUnconfirmed = splitReason(event.Reason); event.Stream.Number != 0 {
		converted.StreamID = event.Stream.String()
	}
	if converted.IsPause = event.Reason == shard.ReasonOverloadPause; converted.IsPause {
		converted.Reason = shard.ReasonOverloaded
	}
	converted.IsPause = converted.IsPause || event.Kind == custody.EventRefused && event.Reason == shard.ReasonSlowCommit && !event.IsDatagram
	return converted
}

func ParsePriority(text string) (priority fleet.Priority, err error) {
	if err := priority.UnmarshalText([]byte(text)); err != nil {
		return 0, NewError(api.CodeInvalidRequest, "%v", err)
	}
	return priority, nil
}

func ParseLifetime(seconds float64) (time.Duration, error) {
	if seconds != 0 && (seconds < 0.001 || seconds > fleet.MaxLifetime.Seconds()) {
		return 0, NewError(api.CodeInvalidRequest, "lifetime_s is %g, expected 0.001 to %.0f", seconds, fleet.MaxLifetime.Seconds())
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

// ConvertTime returns the UTC of a cluster time. The API has no other times.
func (r *Request) ConvertTime(clusterTime fleet.Time) time.Time {
	return r.Registry.ConvertToUTC(clusterTime).ToTime()
}

// ParseTime returns UTC. It rejects times that do not fit a fleet.Time. The zero time gives 0.
func ParseTime(name string, value time.Time) (parsed fleet.Time, err error) {
	if value.IsZero() {
		return 0, nil
	}
	if year := value.Year(); year < 1970 || year > 2200 {
		return 0, NewError(api.CodeInvalidRequest, "%s: invalid time %q: expected RFC 3339 between the years 1970 and 2200", name, value.Format(time.RFC3339Nano))
	}
	return fleet.FromTime(value), nil
}

func ParseKey(name, text string) (key fleet.Key, err error) {
	if err := key.UnmarshalText([]byte(text)); err != nil {
		return key, NewError(api.CodeInvalidRequest, "%s: %v", name, err)
	}
	return key, nil
}

func ConvertRecorder(recorder fleet.Recorder) api.Recorder {
	recorder.Stations = append([]string{}, recorder.Stations...)
	return api.Recorder(recorder)
}

func ConvertSpool(info custody.SpoolInfo) api.Spool {
	spool := api.Spool{Station: info.Station, ContactID: string(info.Contact), StagedBytes: info.Bytes, IsCutOff: info.IsCutOff}
	if info.IsRecalling {
		spool.Recall = api.RecallPending
	}
	return spool
}

// Bind adapts a converter that needs the request to ConvertAll and ConvertSelected.
func Bind[From, To any](r *Request, convert func(*Request, From) To) func(From) To {
	return func(value From) To { return convert(r, value) }
}
