package update

import (
	"errors"
	"slices"
)

// This file orders the slots that can run instead of the current one. The executable and the configuration fall back separately.

// listSlots returns the current slot, and then its fallbacks. An earlier configuration may lack a payload, so those come last.
// An update that has no outcome yet is undone as a whole if possible.
func (s *Supervisor) listSlots() []Slot {
	current, other, reached := s.state.Current, s.state.Other, s.getLastReachedSlot()
	switch s.state.Phase {
	case phaseTrial: // Other has not been confirmed.
		return []Slot{current}
	case phaseConfirmed:
		return removeDuplicates(current, other, Slot{Config: other.Config})
	}
	return removeDuplicates(
		current, Slot{other.Executable, current.Config}, Slot{reached.Executable, current.Config}, Slot{Config: current.Config},
		Slot{current.Executable, reached.Config}, Slot{current.Executable, other.Config}, other, Slot{},
	)
}

// listSlotsForSilence returns the slots that might have a contact which the current one lacks. Each has its payloads,
// because the spacecraft may only have had no pass, and then keeps the slot that runs at the next one.
func (s *Supervisor) listSlotsForSilence() []Slot {
	current, other, reached := s.state.Current, s.state.Other, s.getLastReachedSlot()
	takeLinkSettings := func(earlier Slot) Slot {
		if text, isChanged := mergeLinkSettings(s.getConfigText(current), s.getConfigText(earlier)); isChanged {
			return Slot{current.Executable, text}
		}
		return current
	}
	return removeDuplicates(
		current, takeLinkSettings(reached), Slot{reached.Executable, current.Config},
		Slot{other.Executable, current.Config}, takeLinkSettings(other), Slot{Config: current.Config},
	)[1:]
}

// listReplacements returns the slots to try after failure, in order. They form a cycle, because the cause may lie outside the slot.
func (s *Supervisor) listReplacements(failure error) []Slot {
	if !errors.Is(failure, errSilence) || s.state.Phase == phaseConfirmed {
		slots := s.listSlots()
		index := slices.Index(slots, s.record.Slot)
		return slices.Concat(slots[index+1:], slots[:max(index, 0)])
	}
	// The spacecraft may have had no pass, and the ground may accept only the current slot. So that gets every second turn.
	if s.record.Slot != s.state.Current {
		return []Slot{s.state.Current}
	}
	slots := s.listSlotsForSilence()
	index := s.record.SilentFallbackCount % max(len(slots), 1)
	return slices.Concat(slots[index:], slots[:index])
}

// listRescueSlots prefers the previous executable, which was the last to carry an update. The installed one may be too old for the ground.
// Rescue mode keeps the first slot that stays up, so the configuration of the last contact comes first: an earlier one may no longer reach the modem.
func (s *Supervisor) listRescueSlots(failure error) []Slot {
	slots := s.listSlots()
	slots = append(slots[1:], slots[0])
	if s.state.Phase != phaseSettled {
		return slots
	}
	var reachedSlots []Slot
	for _, slot := range slots {
		if slot.Executable != s.state.Current.Executable || !errors.Is(failure, errSilence) {
			reachedSlots = append(reachedSlots, Slot{slot.Executable, s.getLastReachedSlot().Config})
		}
	}
	return removeDuplicates(append(reachedSlots, slots...)...)
}

// getLastReachedSlot returns the current slot unless another had the last contact.
func (s *Supervisor) getLastReachedSlot() Slot {
	if s.record.LastReached == nil {
		return s.state.Current
	}
	slot := *s.record.LastReached
	if slot.Config == s.record.Installation.ConfigText {
		slot.Config = ""
	}
	return slot
}

func (s *Supervisor) getConfigText(slot Slot) string {
	if slot.Config == "" {
		return s.record.Installation.ConfigText
	}
	return slot.Config
}

func removeDuplicates(candidates ...Slot) (slots []Slot) {
	for _, slot := range candidates {
		if !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}
